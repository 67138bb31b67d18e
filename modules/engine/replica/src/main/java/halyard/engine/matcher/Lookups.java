package halyard.engine.matcher;

import halyard.book.Books;
import halyard.engine.Question;
import halyard.engine.Replies;
import halyard.history.History;
import halyard.history.IdState;
import halyard.history.StoredAction;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ByteReader;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import halyard.runtime.Loop;
import halyard.shardprotocol.Meaning;
import halyard.shardprotocol.NamingRule;
import java.util.ArrayDeque;
import java.util.function.IntFunction;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers the sequencer's {@link Question}s from the books and the history. An attempt whose ID was sequenced before gets
 * its first outcome straight from here. Only final events are used.
 */
final class Lookups {
    private static final int GROUP = Books.PREFETCH_GROUP;
    private static final int RETRIES_A_TURN = 256;
    private static final int MAX_AWAITING_SWEEP = 1024;
    private static final int SHORT_REPEAT_BYTES = 256;

    private final Loop loop;
    private final History history;
    private final DiskWaits waits;
    private final ShardMatcher matcher;
    private final SequencerView sequencer;
    private final MatchedNames names;
    private final Meaning ofReference = new Meaning();
    private final Meaning ofRoot = new Meaning();
    private final IntFunction<@Nullable Replies> repliesByLink;
    private final ArrayDeque<Lookup> spare = new ArrayDeque<>();
    private final Lookup[] group = new Lookup[GROUP];
    private final Action[] cancels = new Action[GROUP];
    private final ArrayDeque<Lookup> awaitingMatch = new ArrayDeque<>();
    private final ArrayDeque<Lookup> awaitingSweep = new ArrayDeque<>();
    /** The hashes of the held new orders that wait for the disk. A cancel of one is as urgent as if it were open. */
    private final Long2LongCounterMap arriving = new Long2LongCounterMap(0);

    private final ArrayDeque<Lookup> ready = new ArrayDeque<>();
    private final StoredAction stored = new StoredAction();
    private final ByteReader in = new ByteReader();
    private int grouped;
    private long seen;
    private long ended;
    private long seenSweepChanges;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    Lookups(MatcherParts parts, IntFunction<@Nullable Replies> repliesByLink) {
        loop = parts.loop();
        history = parts.history();
        waits = parts.matcher().diskWaits();
        matcher = parts.matcher();
        sequencer = parts.sequencer();
        names = new MatchedNames(matcher, history);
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
        Lookup question = spare.isEmpty() ? new Lookup() : spare.removeLast();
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
        int budget = RETRIES_A_TURN;
        while (budget > 0 && !ready.isEmpty()) {
            budget--;
            addToGroup(ready.removeFirst());
        }
        answerGroup();
        return (!waits.isEmpty() && waits.work(loop.nanoTime())) || budget == 0;
    }

    private void addToGroup(Lookup question) {
        group[grouped++] = question;
        if (grouped == GROUP) {
            answerGroup();
        }
    }

    private void answerGroup() {
        int cancelCount = 0;
        for (int i = 0; i < grouped; i++) {
            Action action = group[i].action;
            group[i].hint = history.prefetch(action.account, action.instrument, action.clientId);
            if (action.kind == ActionKind.CANCEL && group[i].ticket != Question.NO_TICKET) {
                cancels[cancelCount++] = action;
            }
        }
        for (int i = 0; i < grouped; i++) {
            loaded += names.generationOf(group[i].action.session);
        }
        if (cancelCount > 0) {
            matcher.state().books.prefetch(cancels, cancelCount);
        }
        for (int i = 0; i < grouped; i++) {
            if (!waits.tryInMemory(group[i])) {
                awaitDisk(group[i]);
            }
        }
        grouped = 0;
    }

    private void awaitDisk(Lookup question) {
        Action action = question.action;
        question.rank = rankOf(question);
        if (question.rank == DiskWait.Rank.CANCEL && !MassCancel.isStandIn(action)) {
            question.shedding = DiskWait.Shedding.AS_A_CANCEL;
            Replies replies = repliesByLink.apply(question.link);
            if (replies != null && waits.meetsLongQueue(question, loop.nanoTime())) {
                replies.diskIsBusy(question.number);
            }
        }
        if (question.ticket != Question.NO_TICKET && action.kind == ActionKind.NEW) {
            question.isArriving = true;
            question.hash = hashOf(action, action.clientId);
            arriving.incrementAndGet(question.hash);
        } else if (question.ticket != Question.NO_TICKET && question.rank == DiskWait.Rank.CANCEL) {
            sequencer.setAside(question.ticket);
        }
        waits.add(question, loop.nanoTime(), question.expiresNs);
    }

    private DiskWait.Rank rankOf(Lookup question) {
        Action action = question.action;
        if (question.ticket == Question.NO_TICKET) {
            return action.kind.isUrgent() ? DiskWait.Rank.CANCEL : DiskWait.Rank.OTHER;
        }
        if (action.kind.isUrgent()
                && (question.refIsSequenced
                        || matcher.state().books.isOpen(action.account, action.instrument, action.refId)
                        || arriving.containsKey(hashOf(action, action.refId)))) {
            return DiskWait.Rank.URGENT;
        }
        return action.kind == ActionKind.CANCEL ? DiskWait.Rank.CANCEL : DiskWait.Rank.HOLDS_SESSION;
    }

    private long hashOf(Action scope, ClientId id) {
        return history.screen().hash(scope.account, scope.instrument, id);
    }

    /** Returns false if it must wait for the disk. */
    private boolean settle(Lookup question) {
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
        if (question.ticket == Question.NO_TICKET) {
            Replies replies = repliesByLink.apply(question.link);
            if (replies == null) {
                return end(question);
            }
            // Nearly all of a storm's repeats end here.
            if (!replies.isBackedUp()
                    && history.readPrefetchedAction(
                            question.hint, action.account, action.instrument, action.clientId, stored)) {
                return sendStored(question, replies);
            }
        }
        IdState own = history.lookUpToRepeat(action.account, action.instrument, action.clientId);
        question.own = own;
        if (own == IdState.SEQUENCED) {
            releaseTicket(question);
            return repeat(question);
        }
        if (own == IdState.PENDING) {
            return false; // A repeat needs no word on the ID that it names.
        }
        if (question.ticket == Question.NO_TICKET) {
            return reject(question, question.missCause);
        }
        IdState ref = question.refIsSequenced ? IdState.SEQUENCED : lookUpRef(question);
        if (ref == IdState.PENDING) {
            return false;
        }
        sequencer.answer(question.ticket, own, ref);
        return end(question);
    }

    private IdState lookUpRef(Lookup question) {
        Action action = question.action;
        if (!question.hasNaming) {
            return matcher.state().books.isOpen(action.account, action.instrument, action.refId)
                    ? IdState.SEQUENCED
                    : history.lookUp(action.account, action.instrument, action.refId);
        }
        NamingRule.Journal journal = names.in(action.account, action.instrument);
        NamingRule.findReference(question.naming, journal, ofReference);
        NamingRule.findRoot(question.naming, journal, ofRoot);
        if (ofReference.kind == Meaning.Kind.PENDING || ofRoot.kind == Meaning.Kind.PENDING) {
            return IdState.PENDING;
        }
        sequencer.meanings(question.ticket, ofReference, ofRoot);
        return IdState.SEQUENCED; // The sequencer goes by the meanings.
    }

    /** Tells the sequencer that the attempt is a repeat, and so is answered from here. */
    private void releaseTicket(Lookup question) {
        if (question.ticket != Question.NO_TICKET) {
            sequencer.answer(question.ticket, IdState.SEQUENCED, IdState.SEQUENCED);
            question.ticket = Question.NO_TICKET;
            question.expiresNs = Long.MAX_VALUE;
            question.shedding = DiskWait.Shedding.NEVER;
        }
    }

    private boolean repeat(Lookup question) {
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
            if (MassCancel.isStandIn(action)) {
                return reject(question, RejectCause.OVERLOAD); // Its gateway then sends it again.
            }
            replies.undecided(question.number);
            return end(question);
        }
        return sendStored(question, replies);
    }

    private boolean sendStored(Lookup question, Replies replies) {
        replies.repeat(question.number, stored, names.generationOf(question.action.session));
        return end(question);
    }

    private boolean reject(Lookup question, RejectCause cause) {
        Replies replies = repliesByLink.apply(question.link);
        if (replies != null) {
            replies.reject(question.number, cause);
        }
        return end(question);
    }

    private boolean end(Lookup question) {
        if (question.isArriving) {
            question.isArriving = false;
            arriving.decrementAndGet(question.hash);
        }
        ended++;
        spare.addLast(question);
        return true;
    }

    private final class Lookup extends Question {
        boolean isArriving;
        long hash;
        int hint;

        @Override
        public boolean getAsBoolean() {
            return settle(this);
        }

        /** Without a ticket its ID may have an outcome, so it gets no reject, and its gateway answers "unknown". */
        @Override
        void giveUp() {
            Replies replies = repliesByLink.apply(link);
            if (ticket != NO_TICKET) {
                sequencer.answer(ticket, own, IdState.PENDING);
            } else if (replies != null) {
                replies.undecided(number);
            }
            end(this);
        }
    }
}
