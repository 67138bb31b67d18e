package halyard.fakeruntime;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;
import org.agrona.collections.LongArrayList;

/** A file's sectors and size, as readers see them and as a power cut would leave them. */
final class Inode {
    static final int SECTOR = 512;

    /** Tells it from the other files that its disk has made. A {@link #copy} has it too. */
    long birth;

    // Null is a sector of zeros. A sector that is in both arrays is copied before it is changed.
    private byte[][] sectors = new byte[0][];
    private byte[][] durable = new byte[0][];
    private final BitSet dirty = new BitSet();
    /** Every size since the last sync, the durable one first. */
    private final LongArrayList sizes = new LongArrayList();

    Inode(long birth) {
        this.birth = birth;
        sizes.addLong(0);
    }

    long size() {
        return sizes.getLong(sizes.size() - 1);
    }

    int read(long position, ByteBuffer into) {
        int length = (int) Math.max(0, Math.min(into.remaining(), size() - position));
        for (long at = position; at < position + length; ) {
            int offset = (int) (at % SECTOR);
            int count = (int) Math.min(SECTOR - offset, position + length - at);
            byte[] sector = sectors[sectorOf(at)];
            into.put(sector == null ? new byte[SECTOR] : sector, offset, count);
            at += count;
        }
        return length;
    }

    void write(long position, ByteBuffer from) {
        if (from.hasRemaining() && position + from.remaining() > size()) {
            resize(position + from.remaining());
        }
        for (long at = position; from.hasRemaining(); ) {
            int offset = (int) (at % SECTOR);
            int count = Math.min(SECTOR - offset, from.remaining());
            from.get(writable(sectorOf(at)), offset, count);
            at += count;
        }
    }

    void resize(long size) {
        int count = sectorOf(size + SECTOR - 1);
        if (count > sectors.length) {
            sectors = Arrays.copyOf(sectors, Math.max(count, 2 * sectors.length));
            durable = Arrays.copyOf(durable, sectors.length);
        }
        if (size < size()) {
            zeroFrom(size);
        }
        sizes.addLong(size);
    }

    void sync() {
        sync(0, (long) sectors.length * SECTOR);
    }

    /** Makes the size and a range of whole sectors durable. */
    void sync(long from, long to) {
        for (int i = dirty.nextSetBit(sectorOf(from)); i >= 0 && i < sectorOf(to); i = dirty.nextSetBit(i + 1)) {
            durable[i] = sectors[i];
            dirty.clear(i);
        }
        long size = size();
        sizes.clear();
        sizes.addLong(size);
    }

    void losePower(RandomGenerator dice) {
        // Losing all and losing nothing are worth more than their share of the subsets.
        double keptShare = dice.nextDouble(-0.25, 1.25);
        dirty.stream().forEach(i -> sectors[i] = dice.nextDouble() < keptShare ? sectors[i] : durable[i]);
        sizes.addLong(sizes.getLong(dice.nextInt(sizes.size())));
        zeroFrom(size());
        sync();
    }

    void flipBit(long position, int bit) {
        int index = sectorOf(position);
        boolean wasDurable = !dirty.get(index);
        writable(index)[(int) (position % SECTOR)] ^= (byte) (1 << bit);
        if (wasDurable) {
            durable[index] = sectors[index];
            dirty.clear(index);
        }
    }

    /** What readers see, all durable. */
    Inode copy() {
        var copy = new Inode(birth);
        copy.resize(size());
        for (int i = 0; i < copy.sectors.length; i++) {
            copy.sectors[i] = sectors[i] == null ? null : sectors[i].clone();
            copy.durable[i] = copy.sectors[i];
        }
        copy.sync();
        return copy;
    }

    private void zeroFrom(long position) {
        int offset = (int) (position % SECTOR);
        if (offset > 0) {
            Arrays.fill(writable(sectorOf(position)), offset, SECTOR, (byte) 0);
        }
        for (int i = sectorOf(position + SECTOR - 1); i < sectors.length; i++) {
            if (sectors[i] != null) {
                sectors[i] = null;
                dirty.set(i);
            }
        }
    }

    private byte[] writable(int index) {
        byte[] sector = sectors[index];
        if (sector == null || sector == durable[index]) {
            sector = sector == null ? new byte[SECTOR] : sector.clone();
            sectors[index] = sector;
            dirty.set(index);
        }
        return sector;
    }

    private static int sectorOf(long position) {
        return Math.toIntExact(position / SECTOR);
    }
}
