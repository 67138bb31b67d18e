"""Checks that the firm's stream of orders and its pages of fills tell the acked history, with no gap or repeat."""

from bisect import bisect_right
from collections.abc import Iterator

from .check_matching import Replay
from .evidence import Evidence, Promise, Violations
from .record import FILLS_READER, ORDERS_READER, PastCut, PastEnd, PastEvent
from .wire import Fill, key_of


def _due(evidence: Evidence, shard: int) -> Iterator[PastEvent]:
    replay = Replay(evidence)
    for action in evidence.shards[shard]:
        yield PastEvent(shard, evidence.session_of(key_of(action.ack)), action.ack._replace(fill_count=0))
        for fill in replay.step(action):
            yield PastEvent(shard, evidence.session_of((fill.account, fill.instrument, fill.client_id)), fill)


def _position(event: PastEvent) -> int:
    return int(event.report[0])


def _is_one_trade(*events: PastEvent) -> bool:
    one, other = (event.report for event in events)
    if not (isinstance(one, Fill) and isinstance(other, Fill)):
        return False
    return (one.position, one.fill_index) == (other.position, other.fill_index)


def _follow(evidence: Evidence, reader: str, dues: dict[int, list[PastEvent]]) -> Iterator[str]:
    """It ends at the first wrong event, since all later ones would be out of step."""
    counts = dict.fromkeys(dues, 0)
    overrides = [start for subject, start, _ in evidence.spans("fault") if subject.startswith("resume")]
    for entry in (entry for entry in evidence.entries if entry.client == reader):
        if isinstance(told := entry.message, PastEvent):
            events, at = dues[told.shard], counts[told.shard]
            if events[at + 1:at + 2] == [told] and _is_one_trade(*events[at:at + 2]):  # Either side may come first.
                events[at:at + 2] = events[at + 1], events[at]
            if events[at:at + 1] != [told]:
                yield f"{entry} should be {events[at:at + 1] or 'nothing'}"
                return
            counts[told.shard] += 1
        elif isinstance(told, PastCut):
            if not any(start < entry.time for start in overrides):
                yield f"{entry} came though no operator had cut the history"
            counts[told.shard] = min(counts[told.shard], bisect_right(dues[told.shard], told.position, key=_position))
        elif isinstance(told, PastEnd):
            for shard, events in dues.items():
                floor = evidence.acked_before(shard, evidence.asked_at(entry))
                if counts[shard] < bisect_right(events, floor, key=_position):
                    yield f"{entry} lacks {events[counts[shard]]}, which was acked before its request"


def histories_are_whole(evidence: Evidence) -> Violations:
    """Only a record with an ending knows every action."""
    if evidence.spans("ending"):
        orders = {shard: list(_due(evidence, shard)) for shard in evidence.shards}
        fills = {shard: [e for e in events if isinstance(e.report, Fill)] for shard, events in orders.items()}
        for reader, dues in ((ORDERS_READER, orders), (FILLS_READER, fills)):
            yield from ((Promise.HISTORY, text) for text in _follow(evidence, reader, dues))


CHECKS = (histories_are_whole,)
