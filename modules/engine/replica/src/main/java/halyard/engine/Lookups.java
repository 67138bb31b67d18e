package halyard.engine;

import halyard.book.Books;
import halyard.history.History;
import halyard.history.IdState;
import halyard.history.StoredAction;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ByteReader;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import java.util.ArrayDeque;
import java.util.function.IntFunction;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Answers the sequencer's {@link Question}s from the books and the history. An attempt whose ID was sequenced before gets
 * its first outcome straight from here. Only final events are used.
 */
final class Lookups {
    private static final int GROUP = Books.PREFETCH_GROUP;
    private static final int RETRIES_A_TURN = 256;
    private static final int MAX_READING = 128;
    private static final int MAX_AWAITING_SWEEP = 1024;
    private static final int SHORT_REPEAT_BYTES = 256;

    private final History history;
    private final ShardMatcher matcher;
    private final SequencerView sequencer;
    private final IntFunction<@Nullable Replies> repliesByLink;
    private final ArrayDeque<Question> spare = new ArrayDeque<>();
    private final Question[] group = new Question[GROUP];
    private final Action[] cancels = new Action[GROUP];
    private final ArrayDeque<Question> awaitingMatch = new ArrayDeque<>();
    private final ArrayDeque<Question> awaitingSweep = new ArrayDeque<>();
    /** Tried again whenever the history has news. The rest of those that need the disk wait for a place here. */
    private final ArrayDeque<Question> reading = new ArrayDeque<>();

    private final ArrayDeque<Question> awaitingDisk = new ArrayDeque<>();
    private final ArrayDeque<Question> ready = new ArrayDeque<>();
    private final StoredAction stored = new StoredAction();
    private final ByteReader in = new ByteReader();
    private int grouped;
    private long seen;
    private long ended;
    private long seenProgress;
    private long seenSweepChanges;

    Lookups(MatcherParts parts, IntFunction<@Nullable Replies> repliesByLink) {
        history = parts.history();
        matcher = parts.matcher();
        sequencer = parts.sequencer();
        this.repliesByLink = repliesByLink;
    }

    long seen() {
        return seen;
    }

    long ended() {
        return ended;
    }

    /** It may not be looked at until {@link #work}. */
    void take(DirectBuffer message) {
        Question question = spare.isEmpty() ? new Question() : spare.removeLast();
        question.read(in.wrap(message, 0, message.capacity()));
        seen++;
        if (question.awaitedOffset > 0) {
            awaitingMatch.addLast(question);
        } else {
            addToGroup(question);
        }
    }

    /** Stops waiting for batches that may never be final. */
    void onEpochEnded() {
        ready.addAll(awaitingMatch);
        awaitingMatch.clear();
    }

    /** Returns whether more could be answered at once. */
    boolean work() {
        while (!awaitingMatch.isEmpty() && awaitingMatch.getFirst().awaitedOffset <= matcher.offset()) {
            ready.addLast(awaitingMatch.removeFirst());
        }
        if (!awaitingSweep.isEmpty()
                && seenSweepChanges != matcher.state().sweeps.changes()) {
            ready.addAll(awaitingSweep);
            awaitingSweep.clear();
        }
        seenSweepChanges = matcher.state().sweeps.changes();
        if (seenProgress != history.progress()) {
            seenProgress = history.progress();
            for (int left = reading.size(); left > 0; left--) {
                tryAgain(reading.removeFirst());
            }
        }
        int budget = RETRIES_A_TURN;
        while (budget > 0 && reading.size() < MAX_READING && !awaitingDisk.isEmpty()) {
            budget--;
            tryAgain(awaitingDisk.removeFirst());
        }
        while (budget > 0 && !ready.isEmpty()) {
            budget--;
            addToGroup(ready.removeFirst());
        }
        answerGroup();
        return budget == 0;
    }

    private void tryAgain(Question question) {
        if (!settle(question)) {
            reading.addLast(question);
        }
    }

    private void addToGroup(Question question) {
        group[grouped++] = question;
        if (grouped == GROUP) {
            answerGroup();
        }
    }

    private void answerGroup() {
        int cancelCount = 0;
        for (int i = 0; i < grouped; i++) {
            Action action = group[i].action;
            history.prefetch(action.account, action.instrument, action.clientId);
            if (action.kind == ActionKind.CANCEL && group[i].ticket != Question.NO_TICKET) {
                cancels[cancelCount++] = action;
            }
        }
        if (cancelCount > 0) {
            matcher.state().books.prefetch(cancels, cancelCount);
        }
        for (int i = 0; i < grouped; i++) {
            if (!settle(group[i])) {
                awaitingDisk.addLast(group[i]);
            }
        }
        grouped = 0;
    }

    /** Returns false if it must wait for the disk. */
    private boolean settle(Question question) {
        Action action = question.action;
        // A mass cancel has its outcome only once its sweep has ended.
        if (MassCancel.isStandIn(action) && matcher.state().sweeps.has(action)) {
            releaseTicket(question);
            if (awaitingSweep.size() < MAX_AWAITING_SWEEP) {
                awaitingSweep.addLast(question);
                return true;
            }
            return reject(question, RejectCause.OVERLOAD);
        }
        IdState own = history.lookUp(action.account, action.instrument, action.clientId);
        if (own == IdState.SEQUENCED) {
            releaseTicket(question);
            return repeat(question);
        }
        if (question.ticket == Question.NO_TICKET) {
            return own != IdState.PENDING && reject(question, question.missCause);
        }
        IdState ref = action.dependsOnRef() ? lookUpRef(action) : IdState.SEQUENCED;
        if (own == IdState.PENDING || ref == IdState.PENDING) {
            return false;
        }
        sequencer.answer(question.ticket, own, ref);
        return end(question);
    }

    private IdState lookUpRef(Action cancel) {
        return matcher.state().books.isOpen(cancel.account, cancel.instrument, cancel.refId)
                ? IdState.SEQUENCED
                : history.lookUp(cancel.account, cancel.instrument, cancel.refId);
    }

    /** Tells the sequencer that the attempt is a repeat, and so is answered from here. */
    private void releaseTicket(Question question) {
        if (question.ticket != Question.NO_TICKET) {
            sequencer.answer(question.ticket, IdState.SEQUENCED, IdState.SEQUENCED);
            question.ticket = Question.NO_TICKET;
        }
    }

    private boolean repeat(Question question) {
        Action action = question.action;
        Replies replies = repliesByLink.apply(question.link);
        if (replies == null) {
            return end(question);
        }
        // One repeat may hold megabytes of fills. That of a cancel or a reduce is little longer than a reject.
        boolean backedUp = replies.isBackedUp();
        boolean wanted = !backedUp || action.kind.isUrgent();
        if (wanted && !history.readAction(action.account, action.instrument, action.clientId, stored)) {
            return false;
        }
        if (!wanted || (backedUp && stored.length > SHORT_REPEAT_BYTES)) {
            return reject(question, RejectCause.OVERLOAD);
        }
        replies.repeat(question.number, stored);
        return end(question);
    }

    private boolean reject(Question question, RejectCause cause) {
        Replies replies = repliesByLink.apply(question.link);
        if (replies != null) {
            replies.reject(question.number, cause);
        }
        return end(question);
    }

    private boolean end(Question question) {
        ended++;
        spare.addLast(question);
        return true;
    }
}
