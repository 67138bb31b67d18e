package halyard.gateway.orders;

import halyard.events.EventReader;
import halyard.gateway.reports.Reader;
import halyard.gateway.reports.Streams;
import halyard.gateway.uplink.RepeatedGroup;
import halyard.orders.ActionKind;
import halyard.runtime.Loop;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Answers a shard's attempts whose IDs have been sequenced, from the live stream or from a replica's repeat. An event has
 * the tag of the attempt that made it, so every other attempt with its ID is a repeat. A plain ack is of the ring's first
 * record, concerns no other attempt, and goes with its session's live reports.
 */
final class Acks {
    private final Loop loop;
    private final int shard;
    private final CoreOrders core;
    private final Dispatch dispatch;
    private final Attempts attempts;
    private final AttemptRing ring;
    private final Streams streams;
    private final IntPredicate isConnected;

    /** The numbers of attempts that get a copy of the group now being read. */
    private final LongArrayList awaitingCopy = new LongArrayList();

    private final RepeatedGroup copy = new RepeatedGroup();

    /** The ring's record that the live stream's event is of, while its reports go. Otherwise 0. */
    private long record;

    private boolean hasAnsweredRecord;

    Acks(Loop loop, CoreOrders core, Dispatch dispatch, Streams streams, IntPredicate isConnected) {
        this.loop = loop;
        this.core = core;
        this.dispatch = dispatch;
        this.streams = streams;
        this.isConnected = isConnected;
        shard = dispatch.shard;
        attempts = dispatch.attempts;
        ring = attempts.ring;
    }

    void beforeReports(EventReader event, DirectBuffer buffer, int start) {
        if (ring.beginsWith(buffer, start) && (attempts.areAllPlain() || !attempts.hasAttemptsAt(event.action, 1))) {
            record = ring.first();
        }
    }

    /** A report is the whole answer to the attempt that made its action, and to no other. */
    void report(Sender sender, EventReader event) {
        if (!ring.has(record)) {
            reportAny(sender, event);
        } else if (sender.equals(ring.sender(record))) {
            hasAnsweredRecord = true;
            sender.listener.onAnswer(ring.request(record), event, ring.ids(record));
        } else {
            sender.listener.onEarlierAck(event);
        }
    }

    /** Hears each step, fill and cut of the live stream, which lies in the buffer from {@code start}. */
    void onEvent(EventReader event, DirectBuffer buffer, int start) {
        if (hasAnsweredRecord && ring.has(record) && ring.sender(record).isPlain()) {
            forgetRecord(event);
        } else if (event.beginsAnswer() && isConnected.test(event.action.session)) {
            settle(event);
        }
        record = 0;
        hasAnsweredRecord = false;
        if (!awaitingCopy.isEmpty()) {
            addToCopy(event, buffer, start);
        }
    }

    /** The copy would not be whole, so its attempts get the replica's repeat, as if all of the group had been left out. */
    void onFillsOmitted() {
        awaitingCopy.clear();
    }

    void onRepeat(long number, RepeatedGroup group) {
        Attempt attempt = attempts.find(number);
        if (attempt != null) {
            // A cancel's second sending may be answered before the stream shows its first.
            EventReader event = group.first();
            attempt.owner().onSuccession(shard, group.holder); // It may be ahead of the stream.
            group.isOriginal = event.position > streams.position() && attempt.made(event.action);
            answer(attempt, group);
        }
    }

    void onLateAck(EventReader event) {
        Attempt maker = attempts.makerOfEarlier(event.action);
        if (maker != null
                && maker.state == Attempt.State.SEQUENCED
                && maker.owner().isOpen()
                && maker.owner().reports().of(shard).hasJustSent(event)) {
            forgetAcked(maker);
        }
    }

    private void forgetRecord(EventReader event) {

        Sender sender = ring.sender(record);
        if (!attempts.areAllPlain() && event.action.kind != ActionKind.CANCEL) {
            sender.onPassing(shard, ring.turn(record)); // Otherwise there is nothing to have passed.
        }
        sender.onOwnAction(shard, event.action);
        sender.meters.onAck(loop.recentNanoTime() - ring.receivedNs(record));
        ring.remove(record);
    }

    private void reportAny(Sender sender, EventReader event) {
        boolean isNew = event.position > streams.position();
        Attempt maker = isNew ? attempts.makerOf(event.action) : attempts.makerOfEarlier(event.action);
        if (maker != null && sender.equals(maker.sender) && (isNew || maker.state == Attempt.State.SEQUENCED)) {
            sender.listener.onAnswer(maker.request, event, IdTexts.NONE);
        } else {
            sender.listener.onEarlierAck(event);
        }
    }

    /** Its connection's own report answers the attempt that made it, if that is coming soon. Any others get a copy. */
    private void settle(EventReader event) {
        Attempt maker = attempts.makerOf(event.action);
        noteOwnAction(maker, event);
        for (Attempt attempt = attempts.firstAt(event.action), next; attempt != null; attempt = next) {
            next = attempts.nextAt(attempt, event.action);
            Sender owner = attempt.owner();
            Reader reports = owner.reports().of(shard);
            if (event.action.kind != ActionKind.CANCEL) {
                owner.onPassing(shard, attempt.turn);
            }
            if (!owner.isOpen()) {
                dispatch.forget(attempt);
            } else if (attempt.equals(maker) && reports.hasJustSent(event)) {
                forgetAcked(attempt);
            } else if (attempt.equals(maker) && streams.reportsSoon(reports, event)) {
                leaveToReport(attempt);
            } else {
                awaitingCopy.addLong(attempt.number);
                copy.begin(event.position, event.epoch, event.timeMicros);
            }
        }
    }

    private void noteOwnAction(@Nullable Attempt maker, EventReader event) {
        if (maker != null) {
            maker.owner().reports().recipient.onOwnRequest(shard, maker.turn, event.position);
            maker.owner().onOwnAction(shard, event.action);
        }
    }

    /** A report that is not yet sent may slip out of the gateway's memory, so the attempt keeps its time limit. */
    private void leaveToReport(Attempt attempt) {
        dispatch.backlog.remove(attempt);
        attempts.renumber(attempt);
        attempt.state = Attempt.State.SEQUENCED;
        attempt.doubtfulEpoch = 0;
    }

    private void addToCopy(EventReader event, DirectBuffer buffer, int start) {
        if (copy.append(buffer, start, (event.endsAnswer ? event.endOfEvent() : event.offset()) - start)) {
            for (int i = 0; i < awaitingCopy.size(); i++) {
                Attempt attempt = attempts.find(awaitingCopy.getLong(i));
                if (attempt != null) {
                    copy.isOriginal = attempt.made(event.action);
                    answer(attempt, copy);
                }
            }
            awaitingCopy.clear();
        }
    }

    private void answer(Attempt attempt, RepeatedGroup group) {
        core.rates.endLoan(attempt, !group.isOriginal);
        if (attempt.owner().takesAnswers()) {
            core.repeats.send(attempt, group, attempt.owner().reports().of(shard));
        }
        forgetAcked(attempt);
    }

    private void forgetAcked(Attempt attempt) {
        attempt.owner().meters.onAck(loop.recentNanoTime() - attempt.receivedNs);
        dispatch.forget(attempt);
    }
}
