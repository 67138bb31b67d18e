"""Checks that a stream from now leaves out nothing sent after its answer, and has nothing acked before its request."""

from bisect import bisect_left
from functools import cache
from itertools import accumulate

from .evidence import Evidence, Promise, Violations
from .record import FreshStart
from .wire import key_of


def now_is_between_request_and_answer(evidence: Evidence) -> Violations:
    @cache
    def sent_by(shard: int, session: int) -> tuple[list[int], list[float]]:
        """The stream's positions, and when the latest of the actions up to each was first sent."""
        acks = [action.ack for action in evidence.shards[shard] if not session or session in action.sessions]
        firsts = (sent[0].sent.time if (sent := evidence.attempts.get(key_of(ack))) else 0.0 for ack in acks)
        return [ack.position for ack in acks], list(accumulate(firsts, max))

    for entry, start in evidence.each(FreshStart):
        if start.position <= (floor := evidence.acked_before(start.shard, start.asked)):
            yield Promise.STARTED, f"{entry} is not after {floor}, which was acked before the request"
        positions, sent = sent_by(start.shard, start.session)
        if (skipped := bisect_left(positions, start.position)) and sent[skipped - 1] > start.granted:
            yield Promise.STARTED, f"{entry} skips {positions[skipped - 1]}, which follows one sent after the answer"


CHECKS = (now_is_between_request_and_answer,)
