package halyard.orders;

/**
 * Which orders a {@link Setting.Guard} takes, and which request last set its period.
 *
 * @param sparesTied only a stale request has asked for it, so it takes no {@linkplain Action#ties tied} order
 * @param coveredAt the position of the last request that had seen all the session's untied orders, or 0. It takes those until another comes.
 * @param core see {@link GuardDecision#core}, or 0
 * @param confirmedAt the position of the last request whose connection was still there to be told that it is guarded, or 0
 * @param count see {@link GuardOrigin#count}, of the request that set the period
 */
public record GuardScope(boolean sparesTied, long coveredAt, long core, long confirmedAt, int count) {
    /** Of a guard that an order has started, and of all from before {@link FeatureLevel#SEEN_GUARDS}. */
    public static final GuardScope TIED_ORDERS = new GuardScope(false, 0, 0, 0, 0);

    static final GuardScope NOTHING = new GuardScope(true, 0, 0, 0, 0);

    GuardScope takingTied() {
        return new GuardScope(false, coveredAt, core, confirmedAt, count);
    }

    GuardScope setBy(GuardDecision request) {
        return new GuardScope(
                false, coveredAt, request.core(), confirmedAt, request.origin().count());
    }

    GuardScope covering(long position) {
        return new GuardScope(sparesTied, position, core, confirmedAt, count);
    }

    GuardScope confirmed(long position) {
        return new GuardScope(sparesTied, coveredAt, core, position, count);
    }

    static GuardScope read(ByteReader in) {
        return new GuardScope(
                in.readByte() != 0, in.readVarLong(), in.readWord(Long.BYTES), in.readVarLong(), in.readVarInt());
    }

    void write(ByteWriter out) {
        out.writeByte(sparesTied ? 1 : 0);
        out.writeVarLong(coveredAt);
        out.writeWord(core, Long.BYTES);
        out.writeVarLong(confirmedAt);
        out.writeVarLong(count);
    }
}
