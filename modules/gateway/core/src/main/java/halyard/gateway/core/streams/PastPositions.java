package halyard.gateway.core.streams;

import halyard.events.EventBlock;
import halyard.gateway.core.Context;
import halyard.gateway.core.Shard;
import halyard.gateway.core.queries.Query;
import halyard.gateway.core.uplink.ReplicaLink;
import halyard.gateway.core.uplink.ReplicaRequests;
import halyard.gateway.core.uplink.Replicas;
import halyard.orders.MalformedDataException;
import halyard.orders.RejectCause;
import halyard.orders.SessionRecord;
import halyard.orders.Site;
import halyard.runtime.Loop;
import halyard.shardprotocol.Moment;
import halyard.shardprotocol.Stamp;
import halyard.shardprotocol.StampTimeline;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.agrona.DirectBuffer;

/**
 * Finds where a shard stood at past moments. Each replica, and this gateway, proves a stamp from its own
 * {@link StampTimeline}. The highest counts, and the {@link StartSearch} finds its position. No time of day is compared.
 */
public final class PastPositions {
    /** Of any two replicas, one had all that was final. */
    private static final int QUORUM = 2;

    /** After a heal, the third may be the only one that remembers, and may have yet to hear the first gateway's clock. */
    private static final long PATIENCE_NS = 500_000_000;

    private static final long RETRY_NS = 100_000_000;

    private static final class Sought {
        final Reader reader;
        final Moment moment;
        final long freshPosition;
        final long settlesNs;
        Stamp proven;
        /** Of the latest answers, those that knew the moment. */
        int proofs;

        Sought(Reader reader, Moment moment, Stamp proven, long freshPosition, long settlesNs) {
            this.settlesNs = settlesNs;
            this.freshPosition = freshPosition;
            this.reader = reader;
            this.moment = moment;
            this.proven = proven;
        }
    }

    private final Loop loop;
    private final Shard shard;
    private final StampTimeline timeline = new StampTimeline();
    private final StartSearch search;
    private final ArrayDeque<Sought> waiting = new ArrayDeque<>();
    private final List<Sought> asked = new ArrayList<>();
    private int unanswered;
    private int answers;
    private long nextRoundNs;
    // Of the latest block, which the timeline may not have kept.
    private int liveEpoch;
    private long liveMicros;

    PastPositions(Context context, Shard shard, ObjLongConsumer<Reader> onFound) {
        loop = context.loop();
        this.shard = shard;
        search = new StartSearch(context.clock(), shard.queries, onFound);
    }

    public void onLiveBlock(DirectBuffer buffer, int block) {
        liveEpoch = EventBlock.epoch(buffer, block);
        liveMicros = EventBlock.timeMicros(buffer, block);
        timeline.note(liveEpoch, liveMicros, loop.nanoTime());
    }

    public void onStatus(Stamp proven) {
        timeline.note(proven.epoch(), proven.micros(), loop.nanoTime());
    }

    /** What this gateway can prove by itself, of a time on its own clock. */
    public Stamp seenBy(long clockNs) {
        return timeline.reachedBy(clockNs);
    }

    Stamp seenByNow() {
        return seenBy(loop.nanoTime()).orLater(new Stamp(liveEpoch, liveMicros));
    }

    Stamp seenBy(Moment moment) {
        return moment.clockId() == loop.clockId() ? seenBy(moment.clockNs()) : Stamp.NONE;
    }

    /** {@code proven} is known to lie before the moment. */
    void find(Reader reader, Moment moment, Stamp proven) {
        Stamp known = proven.orLater(seenBy(moment));
        shard.fresh.await(
                reader, fresh -> waiting.add(new Sought(reader, moment, known, fresh, loop.nanoTime() + PATIENCE_NS)));
    }

    void work() {
        search.work();
        if (waiting.isEmpty() || unanswered > 0 || loop.nanoTime() < nextRoundNs) {
            return;
        }
        List<ReplicaLink> heard = shard.replicas.heard();
        if (heard.size() >= QUORUM) {
            while (!waiting.isEmpty() && asked.size() < SessionRecord.MAX_IN_A_MESSAGE) {
                asked.add(waiting.remove());
            }
            unanswered = heard.size();
            answers = 0;
            heard.forEach(link -> shard.queries.start(new Question(link)));
        }
    }

    private void onQuestionEnded() {
        if (--unanswered > 0) {
            return;
        }
        long nowNs = loop.nanoTime();
        for (Sought each : asked) {
            if (each.proofs == Site.COUNT || (answers >= QUORUM && nowNs >= each.settlesNs)) {
                search.add(each.reader, each.proven, each.freshPosition);
            } else if (!each.reader.ended) {
                each.proofs = 0;
                waiting.add(each);
                nextRoundNs = nowNs + RETRY_NS;
            }
        }
        asked.clear();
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

        /** One that is recovering may be the only one that was running then. */
        @Override
        public boolean canBeAnsweredBy(ReplicaLink addressee) {
            return addressee.isHeard();
        }

        @Override
        public void ask(ReplicaRequests to, long id) {
            to.queryPastStamps(id, asked.stream().map(each -> each.moment).toList());
        }

        @Override
        public void onPastStamps(List<Stamp> stamps) {
            if (stamps.size() != asked.size()) {
                throw new MalformedDataException("an answer has other moments than were asked for");
            }
            finish();
            for (int i = 0; i < stamps.size(); i++) {
                asked.get(i).proven = asked.get(i).proven.orLater(stamps.get(i));
                asked.get(i).proofs += stamps.get(i).equals(Stamp.NONE) ? 0 : 1;
            }
            answers++;
            onQuestionEnded();
        }

        @Override
        public void onFailed(RejectCause cause) {
            finish();
            onQuestionEnded();
        }
    }
}
