"""The faults. Each is undone before the next, and none may lose an acked action."""

import asyncio
import contextlib
import random
import shutil
from collections.abc import AsyncIterator, Iterator, Sequence
from typing import Any

from .cluster import Cluster, run_command
from .record import Record, Span, Trouble
from .wire import SITES

KINDS = (
    "kill-site", "kill-engine", "kill-gateway", "kill-all", "pause-site", "pause-engine", "isolate", "cut",
    "one-way-cut", "empty-disk", "old-disk", "old-disk-alone", "two-empty-disks", "resume", "overload",
    "stop-engine", "long-cut", "crash-without-site", "empty-disk-without-site", "old-disk-without-site",
)
ON_REQUEST = ("handover", "kill-in-backfill")
_SITES_NAMED = {
    "handover": 0, "kill-all": 0, "overload": 0, "cut": 2, "one-way-cut": 2, "two-empty-disks": 2, "resume": 2,
    "kill-in-backfill": 0, "crash-without-site": 2, "empty-disk-without-site": 2, "old-disk-without-site": 2,
}
_LONG_CUT_S = 25  # At 100,000 actions a second, the hot shard's gateways then miss over a million entries.


def _is_backfilling(replica: Any) -> bool:
    return "counts as a copy" in (replica["note"] or "")


def _has_caught_up(replica: Any) -> bool:
    return replica["phase"] in ("primary", "backup", "seeking") or _is_backfilling(replica)


def plan(seed: int, kinds: Sequence[str]) -> Iterator[tuple[str, str, str]]:
    """Every kind once before any comes again, each with a site and another. A kind takes the sites in turn."""
    chance = random.Random(seed)
    turns = {kind: chance.randrange(2) for kind in kinds}  # North and South first: they hold the primaries
    while True:
        for kind in chance.sample(kinds, len(kinds)):
            site = SITES[turns[kind] % 3]
            turns[kind] += 1
            yield kind, site, chance.choice([other for other in SITES if other != site])


class Faults:
    def __init__(self, cluster: Cluster, record: Record, seed: int) -> None:
        self._cluster, self._record, self._chance = cluster, record, random.Random(seed)

    async def inflict(self, kind: str, site: str, other: str) -> None:
        subject = " ".join((kind, site, other)[:1 + _SITES_NAMED.get(kind, 1)])
        print(f"{self._record.now():6.1f} s  {subject}", flush=True)
        engine = f"{site}-engine"
        with self._span("fault", subject):
            match kind:
                case "kill-site":
                    await self._restart(site, site)
                case "kill-engine":
                    await self._restart(engine, site)
                case "stop-engine":
                    await self._cluster.terminate(engine)
                    await self._start_again(engine, site)
                case "kill-gateway":
                    await self._restart(f"{site}-gateway-1", "")
                case "kill-all":
                    await self._kill_all()
                case "pause-site" | "pause-engine":
                    async with self._paused(site if kind == "pause-site" else engine):
                        await asyncio.sleep(self._chance.choice((0, 1, 3)))
                case "isolate":
                    await self._cut("isolate", site)
                case "long-cut":
                    await self._cut("isolate", site, longer_s=_LONG_CUT_S)
                case "cut":
                    await self._cut("cut", site, other)
                case "one-way-cut":
                    await self._cut("cut", site, other, "--one-way")
                case "empty-disk":
                    await self._restart(site, site, lose_disk=True)
                case "old-disk":
                    await self._copy_disk(site)
                    await self._restart(engine, site, lose_disk=True)
                case "old-disk-alone":
                    await self._old_disk_alone(site, other)
                case "crash-without-site":
                    await self._restart_without(site, other, lose_disk=False)
                case "empty-disk-without-site":
                    await self._restart_without(site, other, lose_disk=True)
                case "old-disk-without-site":
                    await self._copy_disk(site)
                    await self._restart_without(site, other, lose_disk=True)
                case "two-empty-disks":
                    await self._two_empty_disks(site, other)
                case "resume":
                    await self._resume(site, other)
                case "handover":
                    await self._hand_round(site, other)
                case "kill-in-backfill":
                    await self._kill_in_backfill(site if site != "west" else other)
                case "overload":
                    with self._span("flood", ""):
                        self._record.add(await self._cluster.flood(self._chance.randrange(10**6, 10**9)))
            await self._cluster.require_running()
            await self._cluster.await_healthy()

    @contextlib.contextmanager
    def _span(self, kind: str, subject: str) -> Iterator[None]:
        start = self._record.now()
        try:
            yield
        finally:
            self._record.add(Span(kind, subject, start))

    @contextlib.asynccontextmanager
    async def _paused(self, subject: str) -> AsyncIterator[None]:
        with self._span("paused", subject):
            await self._fault("pause", subject)
            yield
            await self._fault("resume", subject)

    async def _fault(self, *words: str) -> None:
        await self._cluster.halyard("fault", *words)

    async def _cut(self, *words: str, longer_s: float = 0) -> None:
        await self._fault(*words)
        await asyncio.sleep(self._chance.uniform(2.5, 4) + longer_s)
        await self._fault("heal")

    async def _restart(self, subject: str, engine_site: str, lose_disk: bool = False) -> None:
        await self._fault("kill", subject)
        await self._start_again(subject, engine_site, lose_disk)

    async def _start_again(self, subject: str, engine_site: str, lose_disk: bool = False) -> None:
        with self._span("down", engine_site):
            await asyncio.gather(asyncio.sleep(2.5), self._cluster.require_running(subject))
            if lose_disk:
                await self._lose_disk(engine_site)
        await self._cluster.halyard("up")

    async def _restart_without(self, site: str, away: str, lose_disk: bool) -> None:
        """The shards may wait only until the engine has caught up, and must then trade without the site that's away."""
        cluster, loss = self._cluster, self._chance.choice(("kill", "isolate"))
        await self._fault(loss, away)
        await cluster.await_replicas("pledge", lambda replica: replica["pledged_to"], away)
        with self._span("outage", ""):
            await self._fault("kill", f"{site}-engine")
            with self._span("down", site):
                if lose_disk:
                    await self._lose_disk(site)
            start = asyncio.create_task(cluster.halyard("up", f"--without={away}"))  # It may return much later.
            await cluster.await_replicas("catch up", _has_caught_up, away, f"{site}-engine")
        await asyncio.gather(start, asyncio.sleep(3))  # longer than a shard may go without an ack
        await self._fault("heal")
        await cluster.halyard("up")

    async def _hand_round(self, site: str, other: str) -> None:
        """Every site leads every shard, and then they go home."""
        (third,) = set(SITES) - {site, other}
        for leader in (site, other, third):
            await self._cluster.halyard("handover", f"--to={leader}")
            await self._cluster.await_healthy()
        for shard in range(len((await self._cluster.status())["shards"])):
            await self._cluster.halyard("handover", f"--shard={shard}", f"--to={SITES[shard % 2]}")

    async def _kill_in_backfill(self, site: str) -> None:
        """Empties West, which is the slowest to fetch, and kills a site as soon as West claims to count as a copy."""
        cluster = self._cluster
        await cluster.await_replicas("trim their journals", lambda r: cluster.has_trimmed_journals(r["site"]))
        await self._fault("kill", "west-engine")
        with self._span("down", "west"):
            await self._lose_disk("west")
        await cluster.halyard("up", f"--without={site}")  # It runs already; this only keeps 'up' from waiting.
        await cluster.await_replicas("count", lambda r: r["phase"] in ("primary", "backup") or _is_backfilling(r))
        await asyncio.gather(self._restart(site, site), self._require_backfill(site))

    async def _require_backfill(self, killed: str) -> None:
        await asyncio.sleep(1)
        notes = [replica["note"] for replica in await self._cluster.replicas() if _is_backfilling(replica)]
        print(f"          after the kill of {killed}: {notes}", flush=True)
        if not notes:
            self._record.add(Trouble(f"West had all of its older events too soon for the kill of {killed} to test it"))

    async def _kill_all(self) -> None:
        with self._span("outage", ""):
            await asyncio.gather(*(self._fault("kill", f"{site}-engine") for site in SITES))
            await self._cluster.halyard("up")
            await self._cluster.await_healthy()

    async def _copy_disk(self, site: str) -> None:
        """Copies a frozen engine's folder, then lets the copy grow old."""
        data = self._cluster.data(site)
        async with self._paused(f"{site}-engine"):
            await run_command("cp", "-a", "--sparse=always", data, data.with_suffix(".old"))
        await self._cluster.await_healthy()
        await asyncio.sleep(1)

    async def _lose_disk(self, site: str) -> None:
        """Leaves the old copy if there is one, and otherwise nothing."""
        data = self._cluster.data(site)
        await asyncio.to_thread(shutil.rmtree, data)
        if data.with_suffix(".old").exists():
            data.with_suffix(".old").rename(data)

    async def _old_disk_alone(self, site: str, other: str) -> None:
        """Leaves a rolled-back replica with only a stale one for company. If it votes, acked actions are lost."""
        stale = "west" if site != "west" else other
        (witness,) = set(SITES) - {site, stale}
        await self._copy_disk(site)
        await self._fault("isolate", stale)
        await asyncio.sleep(2.5)
        with self._span("outage", ""):
            await self._fault("kill", f"{site}-engine")
            await self._lose_disk(site)
            async with self._paused(witness):
                await self._fault("heal")
                await self._fault("isolate", witness)
            await self._cluster.require_running(f"{site}-engine")
            with self._span("halt", site):
                await self._cluster.start_halted()
                await asyncio.sleep(2)
            await self._fault("heal")
            await self._cluster.await_healthy()

    async def _two_empty_disks(self, site: str, other: str) -> None:
        """The used disk may lack what the other two confirmed, so the shards must wait until one is restored."""
        data = self._cluster.data(site)
        with self._span("outage", ""):
            await asyncio.gather(*(self._fault("kill", f"{each}-engine") for each in (site, other)))
            data.rename(data.with_suffix(".old"))
            await self._lose_disk(other)
            with self._span("halt", f"{site} and {other}"):
                await self._cluster.start_halted()
                await asyncio.sleep(2)
                await self._fault("kill", f"{site}-engine")
            await self._lose_disk(site)
            await self._cluster.halyard("up")
            await self._cluster.await_healthy()

    async def _resume(self, site: str, other: str) -> None:
        """Cuts one site's power while another is away, and overrides the halt. Two intact disks lose nothing."""
        with self._span("outage", ""):
            await self._fault("isolate", site)
            await self._fault("kill", other)
            with self._span("halt", other):
                await self._cluster.start_halted()
                await self._fault("kill", f"{site}-engine")
            await self._fault("heal")
            await self._cluster.resume(without=site)
            await self._lose_disk(site)
            await self._cluster.halyard("up")
            await self._cluster.await_healthy()
