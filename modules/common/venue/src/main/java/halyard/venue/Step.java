package halyard.venue;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** A tick or a lot. The books count whole steps; people and the text protocols write exact decimals. */
public record Step(BigDecimal size) {
    private static final int MAX_LENGTH = 48;
    private static final int MAX_DIGITS = 12;

    public static final Step ONE = new Step(BigDecimal.ONE);

    public Step {
        size = new BigDecimal(size.stripTrailingZeros().toPlainString());
        if (size.signum() <= 0 || size.scale() > MAX_DIGITS || size.precision() > MAX_DIGITS) {
            throw new IllegalArgumentException("it must be above 0, with at most " + MAX_DIGITS + " digits");
        }
    }

    public static Step parse(String text) {
        return new Step(decimal(text));
    }

    /** How many steps make the decimal. Throws {@link IllegalArgumentException} rather than round. */
    public long count(String decimal) {
        BigDecimal value = decimal(decimal);
        try {
            return value.divide(size, 0, RoundingMode.UNNECESSARY).longValueExact();
        } catch (ArithmeticException e) {
            boolean fits = value.remainder(size).signum() == 0;
            throw new IllegalArgumentException(decimal + (fits ? " is too large" : " is not a multiple of " + this), e);
        }
    }

    /** That many steps, with as many decimal places as one has. */
    public String format(long count) {
        return size.multiply(BigDecimal.valueOf(count)).toPlainString();
    }

    @Override
    public String toString() {
        return size.toPlainString();
    }

    private static BigDecimal decimal(String text) {
        if (text.length() > MAX_LENGTH || !isPlain(text)) {
            throw new IllegalArgumentException("it must be a plain decimal such as 12.5, without a sign or exponent");
        }
        return new BigDecimal(text);
    }

    /** Digits and at most one point. No exponent, so that a short text can't stand for a huge number. */
    private static boolean isPlain(String text) {
        int point = text.indexOf('.');
        for (int i = 0; i < text.length(); i++) {
            if (i != point && (text.charAt(i) < '0' || text.charAt(i) > '9')) {
                return false;
            }
        }
        return text.length() > (point < 0 ? 0 : 1);
    }
}
