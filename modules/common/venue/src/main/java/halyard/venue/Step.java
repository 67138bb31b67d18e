package halyard.venue;

import java.math.BigDecimal;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.AsciiEncoding;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** A tick or a lot. The books count whole steps; people and the text protocols write exact decimals. */
public final class Step {
    /** Room that {@link #write} needs. */
    public static final int MAX_LENGTH = 48;

    private static final int MAX_DIGITS = 12;

    /** Thousands of instruments have a few sizes, which then stay in the processor's cache. */
    private static final Map<Step, Step> SHARED = new ConcurrentHashMap<>();

    public static final Step ONE = new Step(BigDecimal.ONE);

    // Its size is so many units of that decimal place.
    private final long units;
    private final int places;

    public Step(BigDecimal size) {
        var plain = new BigDecimal(size.stripTrailingZeros().toPlainString());
        if (plain.signum() <= 0 || plain.scale() > MAX_DIGITS || plain.precision() > MAX_DIGITS) {
            throw new IllegalArgumentException("it must be above 0, with at most " + MAX_DIGITS + " digits");
        }
        units = plain.unscaledValue().longValueExact();
        places = plain.scale();
    }

    public static Step parse(String text) {
        pointOf(text);
        return SHARED.computeIfAbsent(new Step(new BigDecimal(text)), first -> first);
    }

    public BigDecimal size() {
        return BigDecimal.valueOf(units, places);
    }

    /** How many steps make the decimal. Throws {@link IllegalArgumentException} rather than round. */
    public long count(CharSequence decimal) {
        int point = pointOf(decimal);
        int end = point + 1 + places;
        long count = 0;
        long rest = 0;
        boolean isTooLarge = false;
        for (int at = 0; at < end; at++) {
            if (at != point) {
                rest = 10 * rest + (at < decimal.length() ? decimal.charAt(at) - '0' : 0);
                long digit = units == 1 ? rest : rest / units;
                rest -= digit * units;
                isTooLarge |= count > Long.MAX_VALUE / 10 || 10 * count + digit < 0;
                count = 10 * count + digit;
            }
        }
        for (int at = end; at < decimal.length(); at++) {
            rest += decimal.charAt(at) - '0';
        }
        if (rest != 0 || isTooLarge) {
            throw new IllegalArgumentException(
                    decimal + (rest == 0 ? " is too large" : " is not a multiple of " + this));
        }
        return count;
    }

    /** That many steps, with as many decimal places as one has. */
    public String format(long count) {
        return size().multiply(BigDecimal.valueOf(count)).toPlainString();
    }

    /** Writes what {@link #format} gives, and returns its length. It makes no garbage for up to 18 digits. */
    public int write(long count, MutableDirectBuffer text, int offset) {
        long digits = count * units;
        if (digits < 0 || Math.multiplyHigh(count, units) != 0) {
            return text.putStringWithoutLengthAscii(offset, format(count));
        }
        if (places == 0) {
            return text.putNaturalLongAscii(offset, digits);
        }
        int length = Math.max(AsciiEncoding.digitCount(digits), places + 1) + 1;
        for (int at = length - 1; at >= 0; at--) {
            if (at == length - 1 - places) {
                text.putByte(offset + at, (byte) '.');
            } else {
                text.putByte(offset + at, (byte) ('0' + digits % 10));
                digits /= 10;
            }
        }
        return length;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Step step && units == step.units && places == step.places;
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(units) + places;
    }

    @Override
    public String toString() {
        return size().toPlainString();
    }

    /** Its length if it has none. It takes no exponent, so that a short text can't stand for a huge number. */
    private static int pointOf(CharSequence decimal) {
        int length = decimal.length();
        int point = length;
        boolean isPlain = length <= MAX_LENGTH;
        for (int at = 0; at < length && isPlain; at++) {
            char next = decimal.charAt(at);
            if (next == '.' && point == length) {
                point = at;
            } else {
                isPlain = next >= '0' && next <= '9';
            }
        }
        if (!isPlain || length == (point == length ? 0 : 1)) {
            throw new IllegalArgumentException("it must be a plain decimal such as 12.5, without a sign or exponent");
        }
        return point;
    }
}
