package halyard.check;

import halyard.orders.ByteReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The third pass: puts the facts in order by instrument and sequence number, and replays each instrument. A pile holds
 * one range of numbers for one group of instruments, so its size doesn't grow with the run's length.
 */
final class History {
    private static final int RANGE_BITS = 13;
    private static final int GROUP_SHIFT = Long.SIZE - 1 - RANGE_BITS;

    private enum Fact {
        ACKED,
        UPDATE,
        FILL,
        CUT,
        REFERENCE,
        SNAPSHOT_ORDER
    }

    private static final Fact[] FACTS = Fact.values();

    /** Files facts under their sequence numbers. Each starts with its kind, its instrument and its number. */
    static final class Dealer {
        private final Piles.Dealer piles;
        private final int groupCount;

        Dealer(Evidence evidence) {
            piles = evidence.bySequence.new Dealer();
            groupCount = evidence.groupCount;
        }

        void acked(AckedAction action) {
            action.write(begin(Fact.ACKED, action.ack().stamp.instrument, action.ack().stamp.sequence));
        }

        void update(SeenUpdate update) {
            update.code(begin(Fact.UPDATE, update.stamp.instrument, update.stamp.sequence));
        }

        void fill(SeenFill fill) {
            fill.code(begin(Fact.FILL, fill.stamp.instrument, fill.stamp.sequence));
        }

        void cut(SeenAck cut) {
            cut.code(begin(Fact.CUT, cut.stamp.instrument, cut.stamp.sequence));
        }

        void reference(int instrument, long sequence, long refSequence) {
            beginUnstamped(Fact.REFERENCE, instrument, sequence).number(refSequence);
        }

        void snapshotOrder(int instrument, long sequence, SnapshotOrder order) {
            order.write(beginUnstamped(Fact.SNAPSHOT_ORDER, instrument, sequence));
        }

        void finish() {
            piles.finish();
        }

        private Coder beginUnstamped(Fact fact, int instrument, long sequence) {
            Coder out = begin(fact, instrument, sequence);
            out.integer(instrument);
            out.number(sequence);
            return out;
        }

        private Coder begin(Fact fact, int instrument, long sequence) {
            Coder out = piles.onto((long) (instrument % groupCount) << GROUP_SHIFT | sequence >>> RANGE_BITS);
            out.constant(FACTS, fact);
            return out;
        }
    }

    private final ByteReader in = new ByteReader();
    private final Coder.Reading coder = new Coder.Reading(in);

    private History() {}

    /** One task for each group of instruments, the longest first. */
    static List<Runnable> tasks(Evidence evidence) {
        var groups = new TreeMap<Long, List<Long>>();
        for (long pile : evidence.bySequence.numbers()) {
            groups.computeIfAbsent(pile >>> GROUP_SHIFT, group -> new ArrayList<>())
                    .add(pile);
        }
        return groups.values().stream()
                .sorted(Comparator.comparingInt(piles -> -piles.size()))
                .<Runnable>map(piles -> () -> replay(evidence, piles))
                .toList();
    }

    /** A hot instrument is one thread's work, so another decodes its next pile in the meantime. */
    private static void replay(Evidence evidence, List<Long> piles) {
        Executor decoder = evidence.settings.threads() == 1 ? Runnable::run : ForkJoinPool.commonPool();
        var instruments = new Int2ObjectHashMap<InstrumentAudit>();
        List<Step> steps = List.of();
        for (int i = 0; i <= piles.size(); i++) {
            int index = i;
            CompletableFuture<List<Step>> next = CompletableFuture.supplyAsync(
                    () -> index < piles.size()
                            ? new History().stepsIn(evidence.bySequence.take(piles.get(index)))
                            : List.of(),
                    decoder);
            for (Step step : steps) {
                instruments
                        .computeIfAbsent(step.instrument, (int key) -> new InstrumentAudit(evidence, key))
                        .onStep(step);
            }
            steps = next.join();
        }
        instruments.values().forEach(InstrumentAudit::finish);
    }

    /** The steps of one pile. Those of each instrument are in order. */
    private List<Step> stepsIn(DirectBuffer facts) {
        var steps = new Long2ObjectHashMap<Step>();
        for (int offset = 0; offset < facts.capacity(); offset = in.offset()) {
            seek(facts, offset).readVarInt();
            int instrument = in.readVarInt();
            long sequence = in.readVarLong();
            long place = (long) instrument << RANGE_BITS | (sequence & ((1 << RANGE_BITS) - 1));
            seek(facts, offset);
            readInto(steps.computeIfAbsent(place, (long unused) -> new Step(instrument, sequence)));
        }
        return steps.keySet().stream()
                .mapToLong(Long::longValue)
                .sorted()
                .mapToObj(steps::get)
                .toList();
    }

    private void readInto(Step step) {
        Fact fact = FACTS[in.readVarInt()];
        if (fact == Fact.REFERENCE || fact == Fact.SNAPSHOT_ORDER) {
            in.readVarInt();
            in.readVarLong();
        }
        switch (fact) {
            case ACKED -> step.acked.add(AckedAction.read(coder));
            case UPDATE -> step.updates.add(read(new SeenUpdate()));
            case FILL -> step.fills.add(read(new SeenFill()));
            case CUT -> step.cuts.add(read(new SeenAck()));
            case REFERENCE -> step.refSequence = in.readVarLong();
            case SNAPSHOT_ORDER -> step.snapshotOrders.add(SnapshotOrder.read(in));
        }
    }

    private <T extends Sighting> T read(T sighting) {
        sighting.code(coder);
        return sighting;
    }

    private ByteReader seek(DirectBuffer facts, int offset) {
        return in.wrap(facts, offset, facts.capacity() - offset);
    }
}
