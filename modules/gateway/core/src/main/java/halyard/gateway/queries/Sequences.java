package halyard.gateway.queries;

import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** A short list of instruments, each with a sequence number. Mutable and reused. */
public final class Sequences {
    private static final int CAPACITY = 1024;

    private final IntArrayList instruments = new IntArrayList();
    private final LongArrayList sequences = new LongArrayList();

    public int size() {
        return instruments.size();
    }

    public int instrument(int index) {
        return instruments.getInt(index);
    }

    public long sequence(int index) {
        return sequences.getLong(index);
    }

    public boolean isFull() {
        return size() == CAPACITY;
    }

    public void add(int instrument, long sequence) {
        instruments.addInt(instrument);
        sequences.addLong(sequence);
    }

    public void clear() {
        instruments.clear();
        sequences.clear();
    }

    public Sequences copy() {
        var copy = new Sequences();
        copy.instruments.addAll(instruments);
        copy.instruments.trimToSize();
        copy.sequences.addAll(sequences);
        copy.sequences.trimToSize();
        return copy;
    }
}
