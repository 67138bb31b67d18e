package halyard.book.records;

import org.agrona.collections.Long2LongCounterMap;

/** How much of each price level's quantity its icebergs hide. Few levels have any, so their records have no field for it. */
public final class LevelReserves {
    private final Long2LongCounterMap byLevel = new Long2LongCounterMap(0);

    public long of(int level) {
        return byLevel.get(level);
    }

    public void add(int level, long change) {
        if (change != 0) {
            byLevel.addAndGet(level, change);
        }
    }
}
