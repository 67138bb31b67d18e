package halyard.gateway.base;

import halyard.orders.Sharding;
import java.util.AbstractList;
import java.util.List;
import java.util.function.IntFunction;

/** One part of each shard. It is a view, so it shows the new part when a shard starts afresh. */
public final class ByShard<T> extends AbstractList<T> {
    private final int count;
    private final IntFunction<T> parts;

    public ByShard(int count, IntFunction<T> parts) {
        this.count = count;
        this.parts = parts;
    }

    @Override
    public T get(int shard) {
        return parts.apply(shard);
    }

    @Override
    public int size() {
        return count;
    }

    public T withInstrument(int instrument) {
        return get(Sharding.shardOf(instrument, count));
    }

    /** Instrument 0 means all. */
    public List<T> concerning(int instrument) {
        return instrument == 0 ? List.copyOf(this) : List.of(withInstrument(instrument));
    }
}
