package halyard.orders;

import halyard.orders.MarketControl.Protect;
import halyard.orders.MarketControl.RiskLimit;
import org.jspecify.annotations.Nullable;

/**
 * Where an account stands in an instrument, at a position of its shard. Use is in lots, cut to the range of a long, and is 0 until the
 * account's firm has had a limit.
 */
public record AccountRisk(
        long position,
        long longUse,
        long shortUse,
        Restriction byFirm,
        Restriction byOperator,
        @Nullable Protect protection,
        boolean isFrozen) {
    /** What one authority has in force for the account and instrument, its defaults included. */
    public record Restriction(RiskLimit limit, boolean isBlocked) {
        private void write(ByteWriter out) {
            ControlCodec.write(out, isBlocked ? 1 : 0, limit.maxLong(), limit.maxShort());
        }

        private static Restriction read(ByteReader in) {
            boolean isBlocked = in.readByte() != 0;
            return new Restriction(new RiskLimit(in.readVarLong(), in.readVarLong()), isBlocked);
        }
    }

    public void write(ByteWriter out) {
        out.writeVarLong(position);
        out.writeWord(longUse, Long.BYTES);
        out.writeWord(shortUse, Long.BYTES);
        byFirm.write(out);
        byOperator.write(out);
        out.writeByte(protection == null ? 0 : 1);
        if (protection != null) {
            protection.write(out);
        }
        out.writeByte(isFrozen ? 1 : 0);
    }

    public static AccountRisk read(ByteReader in) {
        try {
            return new AccountRisk(
                    in.readVarLong(),
                    in.readWord(Long.BYTES),
                    in.readWord(Long.BYTES),
                    Restriction.read(in),
                    Restriction.read(in),
                    in.readByte() == 0 ? null : Control.read(in, Protect.class),
                    in.readByte() != 0);
        } catch (IllegalArgumentException e) {
            throw new MalformedDataException(String.valueOf(e.getMessage()));
        }
    }
}
