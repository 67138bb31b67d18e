package halyard.gateway.core.orders;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.gateway.core.Context;
import halyard.gateway.core.Shard;
import halyard.gateway.core.session.Session;
import halyard.gateway.core.streams.Streams;
import halyard.gateway.core.uplink.RepeatedGroup;
import halyard.gateway.core.uplink.ReplicaLink;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Answers a shard's attempts whose IDs have been sequenced, from the live stream or from a replica's repeat. */
public final class Acks {
    private static final long NO_ATTEMPT = -1;

    /** In place of an epoch: sequenced, so no takeover ends it, but its session has yet to be sent the ack. */
    private static final int AWAITING_REPORT = Integer.MAX_VALUE;
    /** The same, but the primary has yet to say whether it was this attempt that it appended. */
    private static final int AWAITING_WORD = Integer.MAX_VALUE - 1;

    private final Context context;
    private final Shard parts;
    private final int shard;
    private final Int2ObjectHashMap<Session> sessions;
    private final Dispatch dispatch;
    private final AttemptTable table;
    private final SessionOrderQueue sessionOrderQueue;
    private final ConnectionFence connectionFence;
    /** The numbers of attempts that get a copy of the group now being read. */
    private final LongArrayList awaitingCopy = new LongArrayList();

    /** The copies for attempts that await the primary's word, by their numbers. That word seldom comes behind the stream. */
    private final Map<Long, RepeatedGroup> awaitingWord = new LinkedHashMap<>();

    private final RepeatedGroup copy = new RepeatedGroup();
    /** The one of them that was sequenced, if any. */
    private long original;

    public Acks(Context context, Shard parts, Dispatch dispatch, Int2ObjectHashMap<Session> sessions) {
        this.context = context;
        this.parts = parts;
        shard = parts.index;
        sessionOrderQueue = parts.sessionOrderQueue;
        connectionFence = parts.connectionFence;
        this.dispatch = dispatch;
        table = dispatch.table;
        this.sessions = sessions;
    }

    public void onRepeat(long number, RepeatedGroup group) {
        Attempt attempt = table.find(number);
        if (attempt != null) {
            group.isOriginal = attempt.doubtfulEpoch != 0 && claimAsOriginal(attempt, group.first());
            answer(attempt, group);
        }
    }

    public void onAppended(long number) {
        Attempt attempt = table.find(number);
        if (attempt != null) {
            attempt.wordFrom = null;
            answerOnWord(attempt, true);
        }
    }

    /** Returns whether the stream had shown the attempt's ID, which was then another's use of it. */
    public boolean onReject(long number) {
        Attempt attempt = table.find(number);
        return attempt != null && answerOnWord(attempt, false);
    }

    /** Where the word was lost with its link, the attempt is by far the likeliest cause of what the stream showed. */
    public void work() {
        if (!awaitingWord.isEmpty()) {
            awaitingWord.entrySet().removeIf(waiting -> {
                Attempt attempt = table.find(waiting.getKey());
                if (attempt != null && !needsWord(attempt)) {
                    waiting.getValue().isOriginal = true;
                    answer(attempt, waiting.getValue());
                }
                return table.find(waiting.getKey()) == null;
            });
        }
    }

    /** Hears each action and fill of the live stream, which lies in the buffer from {@code start}. */
    public void onEvent(EventReader event, DirectBuffer buffer, int start, Streams streams) {
        if (event.kind == EventKind.ACTION) {
            Session session = sessions.get(event.action.session);
            boolean awaited = session != null && settle(session, event, streams);
            if (!awaited && event.action.kind != ActionKind.CANCEL) {
                noteForeign(session, event.action);
            }
        }
        if (!awaitingCopy.isEmpty() && copy.append(buffer, start, event.offset() - start)) {
            for (int i = 0; i < awaitingCopy.size(); i++) {
                Attempt attempt = table.find(awaitingCopy.getLong(i));
                if (attempt != null && attempt.epoch == AWAITING_WORD) {
                    awaitingWord.put(attempt.number, copy.copy());
                } else if (attempt != null) {
                    copy.isOriginal = attempt.number == original;
                    answer(attempt, copy);
                }
            }
            awaitingCopy.clear();
        }
    }

    /** Whether the report that is about to be sent is all the answer that one of its connection's attempts will get. */
    public boolean isAnswer(Session session, EventReader event) {
        boolean isLive = event.position > parts.streams.position();
        for (Attempt attempt = table.candidatesFor(event.action);
                attempt != null;
                attempt = table.candidateAfter(attempt)) {
            if (attempt.isFor(event.action)
                    && session.equals(attempt.session)
                    && (attempt.epoch == AWAITING_REPORT
                            || (isLive && mayHaveCaused(attempt, event) && !needsWord(attempt)))) {
                return true;
            }
        }
        return false;
    }

    /** A session that was behind has been sent this action's ack. */
    public void onLateAck(Action action) {
        for (Attempt attempt = table.candidatesFor(action); attempt != null; attempt = table.candidateAfter(attempt)) {
            if (attempt.epoch == AWAITING_REPORT
                    && attempt.isFor(action)
                    && attempt.owner().isOpen()) {
                forgetAcked(attempt);
                return;
            }
        }
    }

    private void answer(Attempt attempt, RepeatedGroup group) {
        attempt.owner().repeat(attempt, group);
        forgetAcked(attempt);
    }

    /** The stream doesn't say whose attempt it shows. Of a cancel that was sent twice, nor would a repeat. */
    private static boolean needsWord(Attempt attempt) {
        ReplicaLink link = attempt.wordFrom;
        return link != null
                && link.generation == attempt.wordGeneration
                && link.isHeard()
                && attempt.doubtfulEpoch == 0
                && attempt.owner().client.heedsEarlier();
    }

    /** Returns false if it wasn't waiting for that. */
    private boolean answerOnWord(Attempt attempt, boolean isOriginal) {
        RepeatedGroup group = attempt.epoch == AWAITING_WORD ? awaitingWord.remove(attempt.number) : null;
        if (group != null) {
            group.isOriginal = isOriginal;
            answer(attempt, group);
        }
        return group != null;
    }

    /** A cancel's second sending may be answered before the stream shows its first. Returns whether that is the case. */
    private boolean claimAsOriginal(Attempt cancel, EventReader event) {
        if (!cancel.isFor(event.action)
                || event.position <= parts.streams.position()
                || !mayHaveCaused(cancel, event)) {
            return false;
        }
        for (Attempt twin = table.candidatesFor(cancel.action); twin != null; twin = table.candidateAfter(twin)) {
            if (twin.isFor(cancel.action)) {
                twin.sentAfter = Attempt.NOT_SEQUENCED;
            }
        }
        return true;
    }

    private static boolean mayHaveCaused(Attempt attempt, EventReader event) {
        return event.position > attempt.sentAfter && event.epoch <= attempt.epoch;
    }

    private void noteForeign(@Nullable Session session, Action action) {
        if (session != null) {
            connectionFence.onForeignAction(session);
        }
        if (sessionOrderQueue.hasMassCancel(action.session) && !table.isCrowded(action, table.hashOf(action), 1)) {
            sessionOrderQueue.forEachMassCanceller(action.session, connectionFence::onForeignAction);
        }
    }

    /** The session's own report answers one attempt that may have caused it, if it is coming soon. Any others get a copy. Returns whether there were any. */
    private boolean settle(Session session, EventReader event, Streams streams) {
        boolean awaited = false;
        original = NO_ATTEMPT;
        boolean reportIsAnswer = streams.sentLiveAck() || streams.reportsSoon(session.reports(shard), event);
        boolean copyIsOriginal = !reportIsAnswer;
        for (Attempt attempt = table.candidatesFor(event.action), next; attempt != null; attempt = next) {
            next = table.candidateAfter(attempt);
            if (!attempt.isFor(event.action)) {
                continue;
            }
            awaited = true;
            if (event.action.kind != ActionKind.CANCEL) {
                attempt.owner().onPassing(shard, attempt.turn);
            }
            if (!attempt.owner().isOpen()) {
                dispatch.forget(attempt);
            } else if (mayHaveCaused(attempt, event) && needsWord(attempt)) {
                attempt.epoch = AWAITING_WORD;
                awaitCopy(attempt, event);
            } else if (reportIsAnswer && mayHaveCaused(attempt, event)) {
                reportIsAnswer = false;
                leaveToReport(attempt, streams.sentLiveAck());
            } else {
                if (copyIsOriginal && mayHaveCaused(attempt, event)) {
                    original = attempt.number; // The oldest comes last.
                }
                awaitCopy(attempt, event);
            }
        }
        return awaited;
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
            attempt.epoch = AWAITING_REPORT;
            attempt.doubtfulEpoch = 0;
        }
    }

    private void forgetAcked(Attempt attempt) {
        context.meters().onAck(context.loop().recentNanoTime() - attempt.receivedNs);
        dispatch.forget(attempt);
    }
}
