package halyard.engine.sequencer;

import halyard.engine.Crossing;
import halyard.engine.Progress;
import halyard.engine.Pulse;
import halyard.engine.Question;
import halyard.engine.RelayedLink;
import halyard.engine.matcher.MatchingStage;
import halyard.engine.matcher.RiskForecast;
import halyard.history.IdState;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.Control;
import halyard.orders.FirmRequest;
import halyard.orders.RejectCause;
import halyard.orders.Setting;
import halyard.replication.Replication;
import halyard.runtime.Link;
import halyard.runtime.Mailbox;
import halyard.shardprotocol.Meaning;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/** The matcher as the sequencer's thread knows it: what it last said, and the ways to ask it for something. */
public final class MatcherView {
    /** Hears the matcher's word on a held attempt. If its own ID was sequenced, the matcher has sent the repeat. */
    interface Answers {
        void onAnswer(long ticket, IdState own, IdState ref, long nowNs);

        /** See {@link Crossing#MEANINGS}. The answer follows. */
        void onMeanings(long ticket, Meaning ofReference, Meaning ofRoot);

        /** See {@link Crossing#SET_ASIDE}. The answer follows. */
        void onSetAside(long ticket, long nowNs);
    }

    /** Where a new primary starts from: it learns the rest from the journal. */
    public record Start(
            int epoch,
            long position,
            long journalOffset,
            long historyOffset,
            int featureLevel,
            long journalMicros,
            long uncountedMicros,
            List<Setting.Guard> guards,
            List<Setting.Limits> oldBands) {}

    private static final IdState[] STATES = IdState.values();
    /** A sweep's events come faster than they can be sent, and must not make a long turn. */
    private static final int BYTES_A_TURN = 512 << 10;

    private static final int MESSAGES_A_PULSE = 64;

    public final Progress progress = new Progress();
    public final AccessLosses accessLosses = new AccessLosses();
    /** The entries that the matcher's sweeps want journaled in the epoch of {@link #start}. */
    final ArrayDeque<Control> sweepEntries = new ArrayDeque<>();

    private final Crossing crossing;
    private final Mailbox.Sender requests;
    private final Mailbox.Receiver news;
    private final int maxQuestions;
    private final Int2ObjectHashMap<RelayedLink> links = new Int2ObjectHashMap<>();
    private final List<RelayedLink> unsettled = new ArrayList<>();
    private final ByteWriter out = new ByteWriter();
    private final ByteReader in = new ByteReader();
    private final Meaning ofReference = new Meaning();
    private final Meaning ofRoot = new Meaning();
    // In pairs: the numbers of the questions that keep credit back, and whose that is.
    private final LongArrayQueue unseenQuestions = new LongArrayQueue();
    private final ArrayDeque<Credits.Balance> creditOfUnseen = new ArrayDeque<>();

    private @Nullable MatchingStage stage;
    private int nextLinkId = Crossing.FIRST_LINK;
    private long questionsSent;
    private int ledEpoch;
    private boolean hasStopped;
    private @Nullable Start start;
    private Map<Integer, Integer> sweepsByFirm = Map.of();

    public MatcherView(Crossing crossing, int maxQuestions) {
        this.crossing = crossing;
        this.maxQuestions = maxQuestions;
        requests = crossing.requests.sender;
        news = crossing.news.receiver;
    }

    public void attach(MatchingStage started) {
        stage = started;
    }

    /** The matcher reads nothing more, so nothing is sent to it. */
    public void onStopped() {
        hasStopped = true;
    }

    public boolean hasStopped() {
        return hasStopped;
    }

    /** The end of the last batch that was matched. */
    public long offset() {
        return progress.journalOffset;
    }

    /** Whether the replica's answers may reach a client. */
    public boolean isServing(Replication replication) {
        return replication.hasCaughtUp() && !replication.standsAside() && progress.hasWholeHistory;
    }

    /** Runs a task on the matcher's thread, after all requests so far. */
    public void tell(Consumer<MatchingStage> task) {
        MatchingStage target = Objects.requireNonNull(stage);
        if (!hasStopped) {
            requests.post(() -> task.accept(target));
        }
    }

    /** The same, and then hands its result to this thread. */
    <T> void ask(Function<MatchingStage, T> task, Consumer<T> then) {
        tell(target -> {
            T result = task.apply(target);
            crossing.news.sender.post(() -> then.accept(result));
        });
    }

    /** See {@link RiskForecast}. */
    void forecast(FirmRequest request, Consumer<Optional<FirmRequest.Verdict>> then) {
        tell(target -> RiskForecast.start(
                target.parts(), request, verdict -> crossing.news.sender.post(() -> then.accept(verdict))));
    }

    RelayedLink open(Link socket) {
        while (links.containsKey(nextLinkId)) {
            nextLinkId = Math.max(Crossing.FIRST_LINK, nextLinkId + 1);
        }
        var link = new RelayedLink(nextLinkId, socket, crossing);
        nextLinkId = Math.max(Crossing.FIRST_LINK, nextLinkId + 1);
        links.put(link.id, link);
        tell(target -> target.onOpened(link));
        return link;
    }

    void close(RelayedLink link) {
        links.remove(link.id);
        unsettled.remove(link);
        tell(target -> target.onClosed(link));
    }

    /** Passes a link's request on. Returns the bytes of that link's requests that the matcher has yet to read. */
    long forward(RelayedLink link, DirectBuffer frame, int length) {
        if (!hasStopped) {
            requests.claim(length).putBytes(0, frame, 0, length);
            requests.commit(link.id, length);
        }
        return link.onRequestSent(length);
    }

    /** The last quarter of the room is kept for cancels and reduces. */
    boolean takesQuestionAbout(Action action) {
        return questionsSent - progress.questionsEnded
                < (action.kind.isUrgent() ? maxQuestions : maxQuestions - maxQuestions / 4);
    }

    /** See {@link Question} for the arguments. */
    void question(Attempt attempt, long ticket, long awaitedOffset, RejectCause missCause) {
        Question.write(
                attempt, ticket, awaitedOffset, missCause, out.wrap(requests.claim(Question.MAX_ENCODED_LENGTH), 0));
        requests.commit(Crossing.QUESTION, out.offset());
        if (attempt.credit != null && attempt.credit.awaitMatcher()) {
            unseenQuestions.addLong(questionsSent);
            creditOfUnseen.addLast(attempt.credit);
        }
        questionsSent++;
    }

    private void releaseSeenQuestions() {
        while (!unseenQuestions.isEmpty() && unseenQuestions.peekLong() < progress.questionsSeen) {
            unseenQuestions.pollLong();
            creditOfUnseen.removeFirst().onSeen();
        }
    }

    /** Asks for a {@link Start}, and has the matcher carry the sweeps on. With 0, it ends that. */
    void lead(int epoch) {
        ledEpoch = epoch;
        start = null;
        if (epoch == 0) {
            sweepEntries.clear();
            tell(MatchingStage::stopLeading);
        } else {
            ask(target -> target.lead(epoch), given -> start = given.epoch == ledEpoch ? given : start);
        }
    }

    @Nullable
    Start start() {
        return start;
    }

    /** How many sweeps are under way, for each firm that has any. */
    Map<Integer, Integer> sweepsByFirm() {
        return sweepsByFirm;
    }

    public void onSweepsChanged(Map<Integer, Integer> byFirm) {
        sweepsByFirm = byFirm;
    }

    public void onSweepEntries(int epoch, List<Control> entries) {
        if (epoch == ledEpoch) {
            sweepEntries.addAll(entries);
        }
    }

    /** Counts the news that is neither progress, an answer nor a frame. */
    public long rareNews() {
        return news.tasksRun();
    }

    /** Whether a socket has yet to take some of its frames. */
    public boolean awaitsSockets() {
        return !unsettled.isEmpty();
    }

    /** Takes what the matcher has sent, and sends its frames on. Returns whether more may be waiting. */
    public boolean read(Answers answers, Pulse pulse, long nowNs) {
        int budget = BYTES_A_TURN;
        for (int tag, count = 1; budget > 0 && (tag = news.peek()) != Mailbox.EMPTY; count++) {
            DirectBuffer message = news.message();
            news.remove();
            budget -= message.capacity();
            if (tag == Crossing.PROGRESS) {
                progress.read(message);
                releaseSeenQuestions();
            } else if (tag == Crossing.ANSWER) {
                answers.onAnswer(message.getLong(0), STATES[message.getByte(8)], STATES[message.getByte(9)], nowNs);
            } else if (tag == Crossing.MEANINGS) {
                ofReference.read(in.wrap(message, Long.BYTES, message.capacity() - Long.BYTES));
                ofRoot.read(in);
                answers.onMeanings(message.getLong(0), ofReference, ofRoot);
            } else if (tag == Crossing.SET_ASIDE) {
                answers.onSetAside(message.getLong(0), nowNs);
            } else {
                passOn(message, links.get(tag));
            }
            if (count % MESSAGES_A_PULSE == 0) {
                pulse.onProgress();
            }
        }
        for (int i = unsettled.size() - 1; i >= 0; i--) {
            unsettled.get(i).settle();
            if (unsettled.get(i).isSettled()) {
                unsettled.remove(i);
            }
        }
        return budget <= 0;
    }

    private void passOn(DirectBuffer frame, @Nullable RelayedLink link) {
        if (link == null) {
            return;
        }
        if (link.isSettled()) {
            unsettled.add(link);
        }
        link.passOn(frame);
    }

    public void flush() {
        requests.flush();
    }
}
