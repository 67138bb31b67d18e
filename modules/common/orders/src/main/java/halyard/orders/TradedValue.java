package halyard.orders;

import static halyard.orders.ByteWriter.putVarLong;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** The sum of price times quantity over some fills, in ticks times lots, which may need 90 bits. Mutable and reused. */
public final class TradedValue {
    public static final int MAX_ENCODED_LENGTH = 14;

    private static final int LOW_BITS = Long.SIZE - 1;

    /** One more than the bits above the low ones, or 0 if the value is not known. */
    private long high = 1;

    private long low;

    public boolean isKnown() {
        return high != 0;
    }

    /** Whether it is known, and is its {@link #lowWord}. */
    public boolean fitsLong() {
        return high == 1;
    }

    public void setZero() {
        setWords(1, 0);
    }

    public void setUnknown() {
        setWords(0, 0);
    }

    public void set(TradedValue other) {
        setWords(other.high, other.low);
    }

    public long highWord() {
        return high;
    }

    public long lowWord() {
        return low;
    }

    public void setWords(long highWord, long lowWord) {
        high = highWord;
        low = lowWord;
    }

    /** One that is not known stays so. */
    public void add(long price, long quantity) {
        if (isKnown()) {
            long product = price * quantity;
            long sum = low + (product & Long.MAX_VALUE);
            high += (Math.multiplyHigh(price, quantity) << 1) + (product >>> LOW_BITS) + (sum >>> LOW_BITS);
            low = sum & Long.MAX_VALUE;
        }
    }

    /** Both must be known. */
    public void add(TradedValue other) {
        long sum = low + other.low;
        setWords(high + other.high - 1 + (sum >>> LOW_BITS), sum & Long.MAX_VALUE);
    }

    /** Takes out a fill that was added. */
    public void subtract(long price, long quantity) {
        if (isKnown()) {
            long product = price * quantity;
            long difference = low - (product & Long.MAX_VALUE);
            long newHigh = high
                    - (Math.multiplyHigh(price, quantity) << 1)
                    - (product >>> LOW_BITS)
                    - (difference >>> LOW_BITS);
            setWords(Math.max(0, newHigh), newHigh > 0 ? difference & Long.MAX_VALUE : 0);
        }
    }

    /** It must be known. */
    public BigInteger toBigInteger() {
        return BigInteger.valueOf(high - 1).shiftLeft(LOW_BITS).add(BigInteger.valueOf(low));
    }

    public void write(ByteWriter out) {
        out.close(put(out.base(), out.open()));
    }

    /** See {@link ByteWriter#putWord}. */
    long put(byte @Nullable [] base, long at) {
        return putVarLong(base, putVarLong(base, at, high), low);
    }

    public void read(ByteReader in) {
        setWords(in.readVarLong(), in.readVarLong());
    }
}
