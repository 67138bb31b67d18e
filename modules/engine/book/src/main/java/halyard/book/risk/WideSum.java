package halyard.book.risk;

import java.math.BigInteger;

/** A signed sum of quantities, which may need more than 64 bits. Mutable and reused. */
public final class WideSum {
    public long high;
    public long low;

    public WideSum set(long highWord, long lowWord) {
        high = highWord;
        low = lowWord;
        return this;
    }

    public WideSum add(long quantity) {
        return add(quantity >> (Long.SIZE - 1), quantity);
    }

    public WideSum add(long highWord, long lowWord) {
        low += lowWord;
        high += highWord + (Long.compareUnsigned(low, lowWord) < 0 ? 1 : 0);
        return this;
    }

    /** The nearest long that can be negated. So it is never above {@link MarketControl#UNLIMITED}. */
    public long clamped() {
        boolean fits = high == low >> (Long.SIZE - 1);
        return fits ? Math.max(low, -Long.MAX_VALUE) : high < 0 ? -Long.MAX_VALUE : Long.MAX_VALUE;
    }

    public BigInteger toBigInteger() {
        return BigInteger.valueOf(high + (low >>> (Long.SIZE - 1)))
                .shiftLeft(Long.SIZE)
                .add(BigInteger.valueOf(low));
    }
}
