package halyard.gateway.core.streams;

import halyard.gateway.core.AwakeClock;
import halyard.gateway.core.Shard;
import halyard.gateway.core.queries.Query;
import halyard.gateway.core.uplink.ReplicaLink;
import halyard.gateway.core.uplink.ReplicaRequests;
import halyard.gateway.core.uplink.Replicas;
import halyard.orders.MalformedDataException;
import halyard.orders.RejectCause;
import halyard.orders.SessionRecord;
import halyard.orders.Site;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Finds where a shard stood at moments when this gateway wasn't following it. Of any two replicas that were serving
 * then, one was in touch with the primary, so the higher of their words counts. That compares no two clocks' times of day.
 * One word alone may be early, which loses nothing. With none, the moment is left to the {@link StartSearch}.
 */
final class LateStarts {
    private static final int QUORUM = 2;
    private static final int ADDED_BETWEEN_PURGES = 1024;
    private static final long NOT_REMEMBERED = -1;

    private record Answer(ReplicaLink from, List<Long> positions) {}

    private final Shard shard;
    private final Consumer<Reader> onPlaced;
    private final StartSearch search;
    private final ArrayDeque<Reader> waiting = new ArrayDeque<>();
    private final List<Reader> asked = new ArrayList<>();
    private final List<Answer> answers = new ArrayList<>();
    private final List<Question> questions = new ArrayList<>();

    LateStarts(AwakeClock clock, Shard shard, Consumer<Reader> onPlaced) {
        this.shard = shard;
        this.onPlaced = onPlaced;
        search = new StartSearch(clock, shard.queries, onPlaced);
    }

    void add(Reader reader) {
        long clockNs = Objects.requireNonNull(reader.startsAt).clockNs();
        reader.startMicrosBySite = Arrays.stream(Site.values())
                .mapToLong(site -> shard.replicas.microsAt(site, clockNs))
                .toArray();
        waiting.add(reader);
        if (waiting.size() % ADDED_BETWEEN_PURGES == 0) {
            waiting.removeIf(each -> each.ended);
        }
    }

    void work() {
        search.work();
        if (waiting.isEmpty() || !questions.isEmpty()) {
            return;
        }
        List<ReplicaLink> serving = shard.replicas.serving();
        if (serving.size() >= QUORUM) {
            while (!waiting.isEmpty() && asked.size() < SessionRecord.MAX_IN_A_MESSAGE) {
                asked.add(waiting.remove());
            }
            serving.forEach(link -> questions.add(new Question(link)));
            questions.forEach(shard.queries::start);
        }
    }

    /** The far site is waited for only if the near ones don't settle it. */
    private void onQuestionEnded(Question ended) {
        questions.remove(ended);
        boolean isSettled = answers.size() >= QUORUM
                && answers.stream().anyMatch(answer -> answer.from.equals(shard.replicas.primary()))
                && answers.stream().noneMatch(answer -> answer.positions.contains(NOT_REMEMBERED));
        if (!isSettled && !questions.isEmpty()) {
            return;
        }
        for (int i = 0; i < asked.size(); i++) {
            if (!asked.get(i).ended) {
                place(asked.get(i), i);
            }
        }
        questions.clear();
        answers.clear();
        asked.clear();
    }

    private void place(Reader reader, int index) {
        Moment moment = Objects.requireNonNull(reader.startsAt);
        LongSummaryStatistics words = answers.stream()
                .mapToLong(answer -> answer.positions.get(index))
                .filter(position -> position >= 0 && !moment.isTimeOfDay())
                .summaryStatistics();
        if (answers.size() < QUORUM) {
            waiting.add(reader);
        } else if (words.getCount() > 0) {
            reader.startNoEarlierThan(words.getMax());
            onPlaced.accept(reader);
        } else {
            ToLongFunction<Site> micros = site -> moment.isTimeOfDay()
                    ? moment.timeMicros() - slownessMicros(site, moment)
                    : Math.min(
                            Objects.requireNonNull(reader.startMicrosBySite)[site.ordinal()],
                            shard.replicas.microsAt(site, moment.clockNs()));
            shard.fresh.await(reader, fresh -> search.add(reader, micros, fresh));
        }
    }

    /** How far a site's clock is behind the one that a time of day may be from. */
    private long slownessMicros(Site site, Moment moment) {
        return Math.max(0, moment.fastestMicros() - shard.replicas.microsAt(site, moment.clockNs()));
    }

    private final class Question extends Query {
        private final ReplicaLink link;

        Question(ReplicaLink link) {
            this.link = link;
        }

        @Override
        public ReplicaLink addressee(Replicas replicas) {
            return link;
        }

        @Override
        public boolean isAbandoned() {
            return !questions.contains(this);
        }

        @Override
        public void ask(ReplicaRequests to, long id) {
            to.queryPastPositions(
                    id,
                    asked.stream()
                            .map(reader -> link.clockNsAt(
                                    Objects.requireNonNull(reader.startsAt).clockNs()))
                            .toList());
        }

        @Override
        public void onPastPositions(List<Long> positions) {
            if (positions.size() != asked.size()) {
                throw new MalformedDataException("an answer has other moments than were asked for");
            }
            finish();
            answers.add(new Answer(link, positions));
            onQuestionEnded(this);
        }

        @Override
        public void onFailed(RejectCause cause) {
            finish();
            onQuestionEnded(this);
        }
    }
}
