package halyard.gateway.orders;

import halyard.events.EventReader;
import halyard.gateway.base.Context;
import halyard.gateway.reports.Reader;
import halyard.gateway.reports.Streams;
import halyard.gateway.session.Session;
import halyard.gateway.session.Shard;
import halyard.gateway.uplink.RepeatedGroup;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Answers a shard's attempts whose IDs have been sequenced, from the live stream or from a replica's repeat. An event has
 * the tag of the attempt that made it, so every other attempt with its ID is a repeat.
 */
public final class Acks {

    private final Context context;
    private final Shard parts;
    private final int shard;
    private final IntPredicate sessions;
    private final Dispatch dispatch;
    private final AttemptTable table;
    /** The numbers of attempts that get a copy of the group now being read. */
    private final LongArrayList awaitingCopy = new LongArrayList();

    private final RepeatedGroup copy = new RepeatedGroup();

    public Acks(Context context, Shard parts, Dispatch dispatch, IntPredicate sessions) {
        this.context = context;
        this.parts = parts;
        shard = parts.index;
        this.dispatch = dispatch;
        table = dispatch.table;
        this.sessions = sessions;
    }

    public void onRepeat(long number, RepeatedGroup group) {
        Attempt attempt = table.find(number);
        if (attempt != null) {
            // A cancel's second sending may be answered before the stream shows its first.
            EventReader event = group.first();
            attempt.owner().tenure.onSuccession(shard, group.holder); // It may be ahead of the stream.
            group.isOriginal = event.position > parts.streams.position() && attempt.made(event.action);
            answer(attempt, group);
        }
    }

    /** Hears each step, fill and cut of the live stream, which lies in the buffer from {@code start}. */
    public void onEvent(EventReader event, DirectBuffer buffer, int start, Streams streams) {
        if (event.beginsAnswer() && sessions.test(event.action.session)) {
            settle(event, streams);
        }
        if (!awaitingCopy.isEmpty()
                && copy.append(buffer, start, (event.endsAnswer ? event.endOfEvent() : event.offset()) - start)) {
            for (int i = 0; i < awaitingCopy.size(); i++) {
                Attempt attempt = table.find(awaitingCopy.getLong(i));
                if (attempt != null) {
                    copy.isOriginal = attempt.made(event.action);
                    answer(attempt, copy);
                }
            }
            awaitingCopy.clear();
        }
    }

    /** Sends a session's report of an action. It is the whole answer to the attempt that made it, and to no other. */
    public void report(Session session, EventReader event) {
        Attempt maker = table.makerOf(event.action);
        boolean isAnswer = maker != null
                && session.equals(maker.session)
                && (maker.state == Attempt.State.SEQUENCED || event.position > parts.streams.position());
        if (maker != null && isAnswer) {
            session.client.onAnswer(maker.request, event);
        } else {
            session.client.onEarlierAck(event);
        }
    }

    /** A session that was behind has been sent this action's ack. */
    public void onLateAck(EventReader event) {
        Attempt maker = table.makerOf(event.action);
        if (maker != null
                && maker.state == Attempt.State.SEQUENCED
                && maker.owner().isOpen()
                && maker.owner().reports(shard).hasJustSent(event)) {
            forgetAcked(maker);
        }
    }

    private void answer(Attempt attempt, RepeatedGroup group) {
        context.rates().endLoan(attempt, !group.isOriginal);
        attempt.owner().repeat(shard, attempt, group);
        forgetAcked(attempt);
    }

    /** Its connection's own report answers the attempt that made it, if that is coming soon. Any others get a copy. */
    private void settle(EventReader event, Streams streams) {
        Attempt maker = table.makerOf(event.action);
        noteStart(maker, event);
        if (maker != null && event.action.sender != Action.UNNAMED) {
            maker.owner().tenure.onOwnAction(shard, event.action);
        }
        for (Attempt attempt = table.firstAt(event.action), next; attempt != null; attempt = next) {
            next = table.nextAt(attempt, event.action);
            Session owner = attempt.owner();
            Reader reports = owner.reports(shard);
            if (event.action.kind != ActionKind.CANCEL) {
                owner.onPassing(shard, attempt.turn);
            }
            if (!owner.isOpen()) {
                dispatch.forget(attempt);
            } else if (attempt.equals(maker) && (reports.hasJustSent(event) || streams.reportsSoon(reports, event))) {
                leaveToReport(attempt, reports.hasJustSent(event));
            } else {
                awaitCopy(attempt, event);
            }
        }
    }

    private void noteStart(@Nullable Attempt maker, EventReader event) {
        if (maker != null) {
            maker.owner().reports.recipient.onOwnRequest(shard, maker.turn, event.position);
        }
    }

    private void awaitCopy(Attempt attempt, EventReader event) {
        awaitingCopy.addLong(attempt.number);
        copy.begin(event.position, event.epoch, event.timeMicros);
    }

    /** A report that is not yet sent may slip out of the gateway's memory, so the attempt keeps its time limit. */
    private void leaveToReport(Attempt attempt, boolean sent) {
        if (sent) {
            forgetAcked(attempt);
        } else {
            dispatch.backlog.remove(attempt);
            table.renumber(attempt);
            attempt.state = Attempt.State.SEQUENCED;
            attempt.doubtfulEpoch = 0;
        }
    }

    private void forgetAcked(Attempt attempt) {
        attempt.owner().caller.meters.onAck(context.loop().recentNanoTime() - attempt.receivedNs);
        dispatch.forget(attempt);
    }
}
