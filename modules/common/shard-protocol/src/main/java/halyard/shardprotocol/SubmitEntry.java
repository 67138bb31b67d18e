package halyard.shardprotocol;

import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import org.jspecify.annotations.Nullable;

/** What goes before each action in a Submits message. Mutable and reused. */
public final class SubmitEntry {
    /** Room that {@link #write} and the action need. */
    public static final int MAX_ENCODED_LENGTH = 58 + Naming.MAX_ENCODED_LENGTH + Action.MAX_ENCODED_LENGTH;

    /** See {@link #firstOrderSeen}. */
    public static final long NOT_FIRST = -1;

    private static final int RESUBMISSION = 1;
    private static final int HAS_GRACE = 2;
    private static final int HAS_NAMING = 4;
    private static final int HAS_GENERATION = 8;
    private static final int MAY_BE_ROOT = 16;
    private static final int KEEPS_GUARD = 32;
    private static final int FOLLOWS_MASS_CANCEL = 64;
    private static final int IS_FIRST_ORDER = 128;
    private static final int LIFE_SHIFT = 10;
    private static final int LIFE_BYTES = 3;
    private static final long MAX_LIFE = (1 << (LIFE_BYTES * Byte.SIZE)) - 1;

    /** Echoed in Reject and Repeat. */
    public long attempt;

    public boolean resubmission;
    /** The session's grace period for cancel-on-disconnect, or 0. Any action but a cancel puts it in force. */
    public int graceMs;
    /** Its connection's, or 0 for a sharer's action. */
    public long generation;
    /** It came by no connection of its session, whose cancel-on-disconnect therefore stays as it is. */
    public boolean keepsGuard;
    /**
     * Only of a new order whose connection lacks the option, and has had none acked on this shard: its
     * {@linkplain #placeOfLogon logon's place}. See {@link Action#releases}. A release before 0.6.0 can't read it.
     */
    public long firstOrderSeen = NOT_FIRST;
    /** It is refused if a mass cancel that its session sent on this link is, from the last one that followed none. */
    public boolean followsMassCancel;
    /** How long after the message's sentNs anything but a cancel may be sequenced. It is sent as 17 s at most. */
    public long lifeNs;
    /** Only of a text client's amendment. The primary replaces the action's reference by what it means. */
    public @Nullable Naming naming;

    /** Only of a new order: its connection may give its ID as the root of a later {@link Naming}. */
    public boolean mayBeRoot;

    private final Naming namingRead = new Naming();

    /** The position that a gateway knew at a logon. It is not sure until the primary has been heard since. */
    public static long placeOfLogon(long position, boolean isSure) {
        return position << 1 | (isSure ? 0 : 1);
    }

    public static long positionOf(long place) {
        return place >>> 1;
    }

    public static boolean isSure(long place) {
        return (place & 1) == 0;
    }

    public void write(ByteWriter out) {
        long life = Math.min(MAX_LIFE, Math.max(0, lifeNs) >> LIFE_SHIFT);
        out.writeWord(attempt, Long.BYTES);
        int flags = (resubmission ? RESUBMISSION : 0)
                | (graceMs == 0 ? 0 : HAS_GRACE)
                | (naming == null ? 0 : HAS_NAMING)
                | (generation == 0 ? 0 : HAS_GENERATION)
                | (mayBeRoot ? MAY_BE_ROOT : 0)
                | (keepsGuard ? KEEPS_GUARD : 0)
                | (firstOrderSeen == NOT_FIRST ? 0 : IS_FIRST_ORDER)
                | (followsMassCancel ? FOLLOWS_MASS_CANCEL : 0);
        out.writeWord(life << Byte.SIZE | flags, 1 + LIFE_BYTES);

        if (generation != 0) {
            out.writeWord(generation, Long.BYTES);
        }
        if (graceMs != 0) {
            out.writeVarLong(graceMs);
        }
        if (firstOrderSeen != NOT_FIRST) {
            out.writeVarLong(firstOrderSeen);
        }
        if (naming != null) {
            naming.write(out);
        }
    }

    public void read(ByteReader in) {
        attempt = in.readWord(Long.BYTES);
        long word = in.readWord(1 + LIFE_BYTES);
        resubmission = (word & RESUBMISSION) != 0;
        lifeNs = word >>> Byte.SIZE << LIFE_SHIFT;
        mayBeRoot = (word & MAY_BE_ROOT) != 0;
        keepsGuard = (word & KEEPS_GUARD) != 0;
        followsMassCancel = (word & FOLLOWS_MASS_CANCEL) != 0;
        generation = (word & HAS_GENERATION) == 0 ? 0 : in.readWord(Long.BYTES);
        graceMs = (word & HAS_GRACE) == 0 ? 0 : in.readVarInt();
        firstOrderSeen = (word & IS_FIRST_ORDER) == 0 ? NOT_FIRST : in.readVarLong();
        naming = (word & HAS_NAMING) == 0 ? null : namingRead;
        if (naming != null) {
            naming.read(in);
        }
    }
}
