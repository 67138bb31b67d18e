"""A local cluster, driven only through ./halyard and the files that docs/commands.md describes."""

import asyncio
import contextlib
import hashlib
import json
import os
import secrets
import shutil
import signal
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .decimals import LOT, TICK_CENTS, symbol_of
from .dialect import Gateway
from .record import Flood, Scope

ROOT = Path(__file__).resolve().parent.parent
_INSTRUMENTS = 2400
_ACCOUNTS = 1_800_000
_COMMAND_LIMIT_S = 600
_WAIT_LIMIT_S = 120


class ClusterError(Exception):
    """A command failed, or the cluster is not as it should be."""


async def run_command(*words: str | Path) -> str:
    # In a session of its own, so that Ctrl-C reaches only the audit, which then cleans up in order.
    process = await asyncio.create_subprocess_exec(
        *words, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.PIPE, start_new_session=True
    )
    shown = " ".join(map(str, words))
    try:
        async with asyncio.timeout(_COMMAND_LIMIT_S):
            output, errors = await process.communicate()
    except TimeoutError:
        raise ClusterError(f"'{shown}' took over {_COMMAND_LIMIT_S} s") from None
    finally:
        if process.returncode is None:
            process.terminate()
            await process.wait()
    if process.returncode:
        raise ClusterError(f"'{shown}' exited with {process.returncode}: {errors.decode().strip()}")
    return output.decode()


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder / "cluster"
        self.key = secrets.token_hex(24)
        self._background_folder = folder / "background"
        self._background: asyncio.subprocess.Process | None = None

    async def halyard(self, command: str, *words: str) -> str:
        return await run_command(ROOT / "halyard", *command.split(), "--dir", self.folder, *words)

    async def status(self) -> Any:
        return json.loads(await self.halyard("status", "--json"))

    async def replicas(self) -> list[Any]:
        return [replica for shard in (await self.status())["shards"] for replica in shard["replicas"]]

    def data(self, site: str) -> Path:
        return self.folder / "data" / f"{site}-engine"

    async def create(self, base_port: int, shards: int) -> Scope:
        """Starts the default venue, plus a firm and two instruments a shard that are the audit's alone."""
        await self.halyard("up", "--base-port", str(base_port), "--shards", str(shards))
        # The background load gets the venue file as it was, so it never hears of them.
        self._background_folder.mkdir()
        for name in ("venue.toml", "keys.properties", "links.json"):
            shutil.copy(self.folder / name, self._background_folder)
        first = _INSTRUMENTS + 1
        scope = Scope(shards, tuple(range(first, first + 2 * shards)), _ACCOUNTS + 1, _ACCOUNTS + 12)
        with (self.folder / "venue.toml").open("a") as venue:
            venue.write(
                f'\n[[instrument]]\nid = {first}\nsymbol = "{symbol_of(first)}"\n'
                f'count = {len(scope.instruments) + 1}\ntick = "0.{TICK_CENTS:02}"\nlot = "{LOT}"\n'
                f'\n[[firm]]\nid = 1000\nname = "audit"\n'
                f"first_account = {scope.first_account}\nlast_account = {scope.last_account}\n"
                f'key_digests = ["{hashlib.sha256(self.key.encode()).hexdigest()}"]\n'
            )
        await run_command(ROOT / "halyard", "venue", "apply", self.folder / "venue.toml")
        return scope

    async def nodes(self) -> list[Any]:
        status = await self.status()
        return [*status["nodes"], *status["feeds"]]

    async def addresses(self, kind: str) -> list[Gateway]:
        """Of the gateways or the feed nodes."""
        found = []
        for node in await self.nodes():
            if node["kind"] == kind:
                host, port = node["address"].split(":")
                http_port, fix_port = (int((node[service] or "0").rpartition(":")[2]) for service in ("http", "fix"))
                found.append(Gateway(node["name"], node["site"], host, int(port), http_port, fix_port))
        return found

    async def terminate(self, name: str) -> None:
        """Stops a node as systemd would, and waits until it has gone."""
        async def pid() -> Any:
            return next(node["pid"] for node in await self.nodes() if node["name"] == name)

        deadline = asyncio.get_running_loop().time() + _WAIT_LIMIT_S
        os.kill(await pid(), signal.SIGTERM)
        while await pid():
            if asyncio.get_running_loop().time() > deadline:
                raise ClusterError(f"{name} still runs {_WAIT_LIMIT_S} s after SIGTERM")

    async def require_running(self, *but: str) -> None:
        """Fails if a node has exited that is not one of these nodes or in one of these sites."""
        for node in await self.nodes():
            if node["pid"] is None and node["name"] not in but and node["site"] not in but:
                raise ClusterError(f"{node['name']} exited by itself")

    async def await_healthy(self) -> None:
        """Waits until each shard has a primary and two backups. Only two minutes without progress end the wait."""
        clock = asyncio.get_running_loop()
        best, since = -1, clock.time()
        while True:
            shards = (await self.status())["shards"]
            unwell = [r for shard in shards for r in shard["replicas"] if r["phase"] not in ("primary", "backup")]
            if not unwell and all(shard["primary"] for shard in shards):
                return
            if (progress := sum(replica["position"] or 0 for replica in unwell)) > best:
                best, since = progress, clock.time()
            elif clock.time() - since > 120:
                raise ClusterError(f"the cluster did not recover: {unwell or shards}")

    async def start_halted(self) -> None:
        """Starts whatever has stopped, when the shards can't recover, and waits until every replica answers."""
        with contextlib.suppress(ClusterError):  # it starts the engines, then rightly says that they don't serve
            await self.halyard("up", "--patience", "4")
        # That may give up before an engine has opened its folder, and a halt proves nothing until it has.
        await self.await_replicas("answer", lambda replica: replica["phase"] != "unreachable")
        await self.require_running()

    async def await_replicas(self, what: str, is_ready: Callable[[Any], object], *away: str) -> None:
        """It leaves out the replicas of the sites that are away, and lets those sites and nodes be stopped."""
        deadline = asyncio.get_running_loop().time() + _WAIT_LIMIT_S
        while late := [r for r in await self.replicas() if r["site"] not in away and not is_ready(r)]:
            await self.require_running(*away)
            if asyncio.get_running_loop().time() > deadline:
                raise ClusterError(f"replicas did not {what} in {_WAIT_LIMIT_S} s: {late}")

    def has_trimmed_journals(self, site: str) -> bool:
        return not any(self.data(site).glob("shard-*/journal/segment-000000000000"))

    async def resume(self, without: str) -> None:
        """Overrides the halt of every shard."""
        for shard in range(len((await self.status())["shards"])):
            await self.halyard("resume", f"--shard={shard}", f"--without={without}", "--accept-loss")

    async def flood(self, seed: int) -> Flood:
        """Offers far more than the venue can take, on the background's instruments, and sends nothing twice."""
        path = self._background_folder / f"flood-{seed}.json"
        try:
            await run_command(
                ROOT / "halyard", "load", "--dir", self._background_folder, "--profile", "spike", "--rate=3000000",
                "--seconds=4", f"--seed={seed}", "--no-retry", "--quiet", "--report", path,
            )
        except ClusterError:
            if not path.exists():  # otherwise it only left rows in doubt, as it may without retries
                raise
        report = json.loads(path.read_text())
        if report["acked"] == 0 or report["invalid"] or report["faulty_streams"]:
            raise ClusterError(f"the flood's clients failed; see background/{path.name}")
        return Flood(report["offered"], report["rejected_by_cause"].get("overload", 0))

    async def start_background(self, rate: int, seconds: int, seed: int) -> None:
        with (self._background_folder / "load.log").open("w") as log:
            self._background = await asyncio.create_subprocess_exec(
                ROOT / "halyard", "load", "--dir", self._background_folder, "--profile", "spike", f"--rate={rate}",
                f"--seconds={seconds}", f"--seed={seed}", "--patience=120",
                "--report", self._background_folder / "report.json",
                stdout=log, stderr=log, start_new_session=True,
            )

    async def finish_background(self) -> str:
        """Lets the load settle what it sent, and sums up its report."""
        assert self._background
        if self._background.returncode is None:
            self._background.send_signal(signal.SIGINT)
        try:
            async with asyncio.timeout(_COMMAND_LIMIT_S):
                await self._background.wait()
            report = json.loads((self._background_folder / "report.json").read_text())
        except OSError:
            raise ClusterError("the background load wrote no report; see background/load.log") from None
        names = (
            "seconds", "offered", "acked", "rejected", "abandoned", "unresolved", "invalid", "faulty_streams", "ended",
        )
        summary = ", ".join(f"{name} {report[name]}" for name in names)
        if report["acked"] == 0 or report["unresolved"] or report["invalid"] or report["faulty_streams"]:
            raise ClusterError(f"the background load failed: {summary}")
        return summary

    async def destroy(self) -> None:
        """Stops every process and deletes the data. The logs stay."""
        if self._background and self._background.returncode is None:
            self._background.kill()
            await self._background.wait()
        if (self.folder / "venue.toml").exists():
            await self.halyard("down")
            shutil.rmtree(self.folder / "data", ignore_errors=True)
