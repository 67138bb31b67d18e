package halyard.check;

import halyard.orders.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * The third pass: puts the facts in order by instrument and sequence number, and replays each instrument. A pile holds
 * one range of numbers for one group of instruments, so its size doesn't grow with the run's length.
 */
final class History {
    private static final int RANGE_BITS = 15;
    private static final int GROUP_SHIFT = Long.SIZE - 1 - RANGE_BITS;
    private static final int INDEX_BITS = 28;

    private enum Fact {
        ACKED,
        UPDATE,
        FILL,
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

    private final Evidence evidence;
    private final Int2ObjectHashMap<InstrumentAudit> instruments = new Int2ObjectHashMap<>();
    private final ByteReader in = new ByteReader();
    private final Coder.Reading coder = new Coder.Reading(in);

    private History(Evidence evidence) {
        this.evidence = evidence;
    }

    /** One task for each group of instruments, the longest first. */
    static List<Runnable> tasks(Evidence evidence) {
        var groups = new TreeMap<Long, List<Long>>();
        for (long pile : evidence.bySequence.numbers()) {
            groups.computeIfAbsent(pile >>> GROUP_SHIFT, group -> new ArrayList<>())
                    .add(pile);
        }
        return groups.values().stream()
                .sorted(Comparator.comparingInt(piles -> -piles.size()))
                .<Runnable>map(piles -> () -> new History(evidence).replay(piles))
                .toList();
    }

    private void replay(List<Long> piles) {
        for (long pile : piles) {
            replay(evidence.bySequence.take(pile));
        }
        instruments.values().forEach(InstrumentAudit::finish);
    }

    private void replay(DirectBuffer facts) {
        // Only keys are sorted. A step's objects are made just before they are needed, and so die young.
        var offsets = new IntArrayList();
        var keyList = new LongArrayList();
        for (int offset = 0; offset < facts.capacity(); offset = in.offset()) {
            seek(facts, offset).readVarInt();
            long place = (long) in.readVarInt() << RANGE_BITS | (in.readVarLong() & ((1 << RANGE_BITS) - 1));
            keyList.addLong(place << INDEX_BITS | offsets.size());
            offsets.addInt(offset);
            seek(facts, offset);
            readInto(new Step(0));
        }
        long[] keys = keyList.toLongArray();
        Arrays.sort(keys);
        for (int i = 0; i < keys.length; ) {
            long place = keys[i] >>> INDEX_BITS;
            seek(facts, offsets.getInt(index(keys[i]))).readVarInt();
            int instrument = in.readVarInt();
            var step = new Step(in.readVarLong());
            for (; i < keys.length && keys[i] >>> INDEX_BITS == place; i++) {
                seek(facts, offsets.getInt(index(keys[i])));
                readInto(step);
            }
            instruments
                    .computeIfAbsent(instrument, (int key) -> new InstrumentAudit(evidence, key))
                    .onStep(step);
        }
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

    private static int index(long key) {
        return (int) key & ((1 << INDEX_BITS) - 1);
    }
}
