package halyard.adapter;

import halyard.shardprotocol.KeeperNonce;
import halyard.shardprotocol.sbe.Ruling;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import org.agrona.collections.LongHashSet;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What a keeper has ruled on one shard's pledges. Its nonce and its seals are in the machine's memory, so the gateway's next
 * process there knows which pledges are safe to break. One on another machine has another nonce, and rules on none of them.
 */
final class Rulings {
    /** Stands for an asker that names no life. */
    static final long NO_LIFE = 0;

    private static final int NONCE_AT = 0;
    private static final int COUNT_AT = 8;
    /** Each is a pledge and the life that had it sealed, oldest first. */
    private static final int SEALS_AT = 16;

    private static final int SEAL_SIZE = 16;
    private static final int MAX_BROKEN = 1 << 16;

    private final UnsafeBuffer memory;
    private final RandomGenerator random;
    /** Those of this term. No earlier one's can be sealed anyway. */
    private final LongHashSet broken = new LongHashSet();

    /** An operator may have called the last process stopped, so this one seals nothing of its. */
    Rulings(ByteBuffer memory, RandomGenerator random) {
        this.memory = new UnsafeBuffer(memory);
        this.random = random;
        endTerm();
    }

    long nonce() {
        return memory.getLong(NONCE_AT);
    }

    /** No pledge that has been given so far will be sealed from now on. That is always safe. */
    void endTerm() {
        if (nonce() == 0 || KeeperNonce.isLast(nonce())) {
            beginAfresh();
        } else {
            memory.putLongOrdered(NONCE_AT, nonce() + 1);
        }
        broken.clear();
    }

    Ruling rule(long keeper, long pledge, Ruling wanted, long life) {
        return switch (wanted) {
            case SEALED -> keeper == nonce() ? seal(pledge, life) : Ruling.NONE;
            case BROKEN -> KeeperNonce.isSameKeeper(keeper, nonce()) ? breakUnlessSealed(pledge, life) : Ruling.NONE;
            case FORGOTTEN -> {
                if (keeper == nonce()) {
                    endTerm();
                }
                yield Ruling.FORGOTTEN;
            }
            default -> Ruling.NONE;
        };
    }

    private Ruling seal(long pledge, long life) {
        if (broken.contains(pledge)) {
            return Ruling.BROKEN;
        }
        int end = endOfSeals();
        for (int at = SEALS_AT; at < end; at += SEAL_SIZE) {
            if (memory.getLong(at) == pledge && memory.getLong(at + Long.BYTES) == life) {
                return Ruling.SEALED;
            }
        }
        if (end + SEAL_SIZE > memory.capacity()) {
            beginAfresh();
            return Ruling.NONE;
        }
        memory.putLong(end, pledge);
        memory.putLong(end + Long.BYTES, life);
        memory.putIntOrdered(COUNT_AT, memory.getInt(COUNT_AT) + 1);
        return Ruling.SEALED;
    }

    /** A life keeps its seal for good, so any but the asker may have healed by it, or may yet. */
    private Ruling breakUnlessSealed(long pledge, long life) {
        int allowed = life == KeeperNonce.ANY_ONE_LIFE ? 1 : 0;
        for (int at = SEALS_AT; at < endOfSeals(); at += SEAL_SIZE) {
            boolean isAnothers = life == NO_LIFE || memory.getLong(at + Long.BYTES) != life;
            if (memory.getLong(at) == pledge && isAnothers && allowed-- == 0) {
                return Ruling.SEALED;
            }
        }
        broken.add(pledge);
        if (broken.size() == MAX_BROKEN) {
            endTerm();
        }
        return Ruling.BROKEN;
    }

    /** The nonce goes first, so that a process which is killed here leaves none without its seals. */
    private void beginAfresh() {
        memory.putLongOrdered(NONCE_AT, KeeperNonce.first(random.nextLong()));
        memory.putIntOrdered(COUNT_AT, 0);
    }

    private int endOfSeals() {
        return SEALS_AT + memory.getInt(COUNT_AT) * SEAL_SIZE;
    }
}
