"""Trades on a local cluster while breaking it, then checks what its clients saw against each promise."""

import argparse
import asyncio
import gc
import itertools
import random
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from . import faults, record
from .clients import Venue
from .cluster import ROOT, Cluster, ClusterError
from .controls import halt_now_and_then
from .cursors import CursorTrials
from .market import MarketTrial
from .record import Record, Trouble
from .rivals import RivalTrials
from .verdict import judge, print_verdict
from .workload import Workload


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="audit/run", description=__doc__)
    option = parser.add_argument
    kinds = faults.KINDS + faults.ON_REQUEST
    option("--seed", type=int, default=random.randrange(10**6), help="picks the faults; default: a fresh one")
    option("--seconds", type=int, help="start no fault after this long; default: do every kind once")
    option("--background", type=int, default=0, metavar="RATE", help="actions a second from 'halyard load'")
    option("--only", default=",".join(faults.KINDS), metavar="KIND,...", help="of: " + ", ".join(kinds))
    option("--pipeline", action="store_true", help="five sessions also send an order every few milliseconds")
    option("--no-trials", action="store_true", help="end without the trials of rivals, order types and cursors")
    option("--shards", type=int, default=4)
    option("--base-port", type=int, default=27000)
    option("--keep", action="store_true", help="keep the record and the logs of a run that passes")
    option("--check", type=Path, metavar="RECORD", help="only check the record of an earlier run")
    arguments = parser.parse_args()
    arguments.only = arguments.only.split(",")
    if unknown := set(arguments.only) - set(kinds):
        parser.error(f"no such fault: {', '.join(sorted(unknown))}")
    if arguments.background < 0 or arguments.shards < 1 or (arguments.seconds is not None and arguments.seconds < 1):
        parser.error("--seconds and --shards must be positive, and --background not negative")
    if "kill-in-backfill" in arguments.only and not arguments.background:
        parser.error("kill-in-backfill needs --background, to make a long history")
    if arguments.check and not arguments.check.is_file():
        parser.error(f"no such record: {arguments.check}")
    return arguments


async def break_things(arguments: argparse.Namespace, cluster: Cluster, log: Record) -> None:
    if arguments.background:
        # It is stopped when the faults are over. Its own length only matters if the audit is killed.
        length = (arguments.seconds or 60 * len(arguments.only)) + 300
        await cluster.start_background(arguments.background, length, arguments.seed)
    await asyncio.sleep(6 if arguments.background else 2)
    start, breaker = log.now(), faults.Faults(cluster, log, arguments.seed)
    planned = faults.plan(arguments.seed, arguments.only)
    try:
        for fault in itertools.islice(planned, None if arguments.seconds else len(arguments.only)):
            if arguments.seconds and log.now() - start > arguments.seconds:
                break
            await breaker.inflict(*fault)
            await asyncio.sleep(1)
    except ClusterError as error:
        log.add(Trouble(str(error)))  # here, so that the background load is still stopped
    if arguments.background:
        print("background:", await cluster.finish_background())


async def exercise(arguments: argparse.Namespace, cluster: Cluster, log: Record) -> None:
    scope = await cluster.create(arguments.base_port, arguments.shards)
    log.add(scope)
    gateways, feed_nodes = await cluster.addresses("gateway"), await cluster.addresses("feed")
    venue = Venue(scope, cluster.key, gateways, feed_nodes, log, random.Random(arguments.seed))
    async with asyncio.TaskGroup() as tasks:
        workload = Workload(venue, tasks.create_task)
        if arguments.pipeline:
            tasks.create_task(workload.pipeline())
        calm = asyncio.Event()
        halts = tasks.create_task(halt_now_and_then(venue, cluster, calm))
        try:
            await break_things(arguments, cluster, log)
        except ClusterError as error:
            log.add(Trouble(str(error)))
        calm.set()
        await halts
        print(f"{log.now():6.1f} s  resubmitting every ID and replaying the streams", flush=True)
        await workload.finish()
        workload.stop()
    if not arguments.no_trials:
        await run_trials(venue, cluster)


async def run_trials(venue: Venue, cluster: Cluster) -> None:
    log = venue.record
    try:
        await RivalTrials(venue).run()
        heard = await MarketTrial(venue, cluster).run()
        print(f"{log.now():6.1f} s  order types and auctions gave the reports foretold: {heard}", flush=True)
    except ClusterError as error:
        log.add(Trouble(str(error)))
    print(f"{log.now():6.1f} s  trying cursors, before and after a resume that loses an order", flush=True)
    try:
        await CursorTrials(venue, cluster).run()
    except ClusterError as error:
        log.add(Trouble(str(error)))


async def audit(arguments: argparse.Namespace, folder: Path, log: Record) -> None:
    cluster = Cluster(folder)
    work = asyncio.create_task(exercise(arguments, cluster, log))
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        asyncio.get_running_loop().add_signal_handler(number, work.cancel)
    try:
        await work
    finally:
        await cluster.destroy()


def main() -> int:
    arguments = parse_arguments()
    gc.disable()  # The record only grows, and a full collection would look like a late answer.
    if arguments.check:
        return 0 if print_verdict(*judge(record.load(arguments.check))) else 1
    (ROOT / "run").mkdir(exist_ok=True)
    folder, log = Path(tempfile.mkdtemp(prefix="audit-", dir=ROOT / "run")), Record()
    print(f"Seed {arguments.seed}. Starting a cluster in {folder}", flush=True)
    ended = False
    try:
        asyncio.run(audit(arguments, folder, log))
        ended = True
    except (ClusterError, asyncio.CancelledError) as error:
        print(f"audit: {str(error) or 'interrupted'}", file=sys.stderr)
    finally:
        record.save(log.entries, folder / "record.jsonl")  # first, so that it outlives a check that is interrupted
        print(f"The record and the logs are in {folder}", flush=True)
    passed = ended and print_verdict(*judge(log.entries))
    if ended and arguments.no_trials:
        print("The trials were left out, so this says nothing of rivals, order types, auctions or refused cursors.")
    if passed and not arguments.keep:
        shutil.rmtree(folder)
        print("They have been deleted, since the run passed.")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
