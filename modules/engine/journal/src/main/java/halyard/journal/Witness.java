package halyard.journal;

import halyard.orders.Site;
import halyard.runtime.Disk;
import halyard.runtime.Loop;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What a replica's disk is known to hold, kept in memory that outlives the process but not the machine. A start that
 * finds all of it on the disk has lost nothing that a peer or a client relies on.
 *
 * <p>It also names the replica's <i>life</i>, which begins with each start that has no such proof, and the last life
 * that it has heard of each peer, and the pledge that binds it. Writing to it makes no system call.
 */
public final class Witness {
    public static final long NO_LIFE = 0;

    /** A failed write clears it. Neither it nor the layout may change, or an upgraded replica would need both peers. */
    private static final int SEAL = 0x57_49_54_01;

    private static final int SEAL_AT = 0;
    private static final int SLOT_AT = 4;
    private static final int LIFE_AT = 8;
    private static final int PROMISED_AT = 16;
    private static final int INCARNATION_AT = 20;
    /** Two of an offset and a checksum, used in turn, because the process may be killed between the two stores. */
    private static final int SLOTS_AT = 24;

    private static final int SLOT_SIZE = 16;
    private static final int PEER_LIVES_AT = SLOTS_AT + 2 * SLOT_SIZE;

    private static final int TENANCIES_AT = PEER_LIVES_AT + Site.COUNT * Long.BYTES;

    private static final int PLEDGE_AT = TENANCIES_AT + Long.BYTES;
    private static final int KEEPER_AT = PLEDGE_AT + Long.BYTES;

    private static final int AGREED_OFFSET_AT = KEEPER_AT + Long.BYTES;

    /** A later release may use the bytes from here. Each start clears them, so that none outlasts a run that didn't keep it. */
    private static final int SPARE_AT = AGREED_OFFSET_AT + Long.BYTES;

    /** Names the replica, whichever folder it runs on. */
    private static final int OWNER_AT = Disk.MACHINE_MEMORY_SIZE - Long.BYTES;

    private final UnsafeBuffer memory;

    Witness(Loop loop, Disk disk, ReplicaIdentity replica) {
        long owner = replica.shardMark() * 4 + replica.site();
        memory = new UnsafeBuffer(open(loop, disk, owner));
        memory.putLong(OWNER_AT, owner);
        memory.setMemory(SPARE_AT, OWNER_AT - SPARE_AT, (byte) 0);
        if (memory.getInt(SEAL_AT) != SEAL) {
            erase();
            memory.putIntOrdered(SEAL_AT, SEAL);
        }
    }

    /** The life in which this disk has been sound, or {@link #NO_LIFE}. */
    public long life() {
        return memory.getLong(LIFE_AT);
    }

    /** Says that the replica has recovered. */
    public void vouchFor(long life) {
        memory.putLongOrdered(LIFE_AT, life);
    }

    public long peerLife(int site) {
        return memory.getLong(PEER_LIVES_AT + site * Long.BYTES);
    }

    public void setPeerLife(int site, long life) {
        memory.putLongOrdered(PEER_LIVES_AT + site * Long.BYTES, life);
    }

    /** The ID of the pledge that binds its life, or 0. */
    public long pledge() {
        return memory.getLong(PLEDGE_AT);
    }

    /** The nonce of that pledge's keeper, or 0. */
    public long pledgeKeeper() {
        return memory.getLong(KEEPER_AT);
    }

    /** A process that is killed between the stores leaves a pledge without a keeper, which binds all the more. */
    public void notePledge(long pledge, long keeper) {
        memory.putLongOrdered(KEEPER_AT, 0);
        memory.putLongOrdered(PLEDGE_AT, pledge);
        memory.putLongOrdered(KEEPER_AT, keeper);
    }

    /** The time of day that the replica last knew to be agreed, less the machine's monotonic clock, or 0. */
    public long agreedOffsetMicros() {
        return memory.getLong(AGREED_OFFSET_AT);
    }

    public void noteAgreedOffset(long micros) {
        memory.putLongOrdered(AGREED_OFFSET_AT, micros);
    }

    /** Makes the next start begin a new life, unless this process first recovers. */
    public void erase() {
        vouchFor(NO_LIFE);
        memory.setMemory(PEER_LIVES_AT, TENANCIES_AT - PEER_LIVES_AT, (byte) 0);
    }

    /** After a failed write, what a start reads back may not be on the disk. Safe from any thread. */
    void onFailedWrite() {
        memory.putIntVolatile(SEAL_AT, 0);
    }

    long synced() {
        return memory.getLong(slot());
    }

    /** Of the batch that ends at {@link #synced}. */
    int checksum() {
        return memory.getInt(slot() + Long.BYTES);
    }

    void setSynced(long offset, int checksum) {
        int other = 1 - (memory.getInt(SLOT_AT) & 1);
        memory.putLong(SLOTS_AT + other * SLOT_SIZE, offset);
        memory.putInt(SLOTS_AT + other * SLOT_SIZE + Long.BYTES, checksum);
        memory.putIntOrdered(SLOT_AT, other);
    }

    void setState(int promised, int incarnation, long sumOfTenancies) {
        memory.putIntOrdered(PROMISED_AT, promised);
        memory.putIntOrdered(INCARNATION_AT, incarnation);
        memory.putLongOrdered(TENANCIES_AT, sumOfTenancies);
    }

    boolean isCoveredBy(StateFile state) {
        return state.promised() >= memory.getInt(PROMISED_AT)
                && state.incarnation() >= memory.getInt(INCARNATION_AT)
                && state.sumOfStoredTenancies() >= memory.getLong(TENANCIES_AT);
    }

    private int slot() {
        return SLOTS_AT + (memory.getInt(SLOT_AT) & 1) * SLOT_SIZE;
    }

    /** The witness of a folder that the replica has left would vouch for that, and for its peers' former ones. */
    private static ByteBuffer open(Loop loop, Disk disk, long owner) {
        try {
            disk.deleteOtherMemories(other -> new UnsafeBuffer(other).getLong(OWNER_AT) == owner);
            return disk.machineMemory();
        } catch (UncheckedIOException e) {
            loop.log("has no witness, so its next start will need both peers: " + e.getMessage());
            return ByteBuffer.allocate(Disk.MACHINE_MEMORY_SIZE);
        }
    }
}
