package halyard.book;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import org.agrona.collections.Hashing;

/** How far the books' clock has stepped back, and from when. Until it is there again, the step may prove to be the error. */
public record Setback(long micros, long fromMicros) {
    public static final Setback NONE = new Setback(0, 0);

    /** No clock is set exactly, so a step forward may fall short by one part in so many. */
    private static final int SHORTFALL_PARTS = 16;

    public static Setback read(ByteReader in) {
        return new Setback(in.readVarLong(), in.readVarLong());
    }

    public void write(ByteWriter out) {
        out.writeVarLong(micros);
        out.writeVarLong(fromMicros);
    }

    /** How much of a step forward only takes this back. A quiet spell that is as long looks the same. */
    long undoneBy(long stepMicros) {
        return stepMicros >= micros - micros / SHORTFALL_PARTS ? Math.min(stepMicros, micros) : 0;
    }

    Setback after(long shiftMicros, long nowMicros) {
        if (shiftMicros < 0) {
            return new Setback(micros - shiftMicros, Math.max(fromMicros, nowMicros));
        }
        return NONE;
    }

    /** 0 for none. */
    long hash() {
        return micros == 0 ? 0 : Hashing.hash(micros) + fromMicros;
    }
}
