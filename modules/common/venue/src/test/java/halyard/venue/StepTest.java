package halyard.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigDecimal;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StepTest {
    @ParameterizedTest
    @CsvSource({"0.01, 100.50, 10050, 100.50", "0.010, .1, 10, 0.10", "0.25, 3., 12, 3.00", "100, 0500.0, 5, 500"})
    void countsWholeStepsAndPrintsThemInFull(String size, String decimal, long count, String printed) {
        assertThat(Step.parse(size).count(decimal)).isEqualTo(count);
        assertThat(Step.parse(size).format(count)).isEqualTo(printed);
    }

    @Test
    void neverRounds() {
        Step step = Step.parse("0.05");

        assertThatIllegalArgumentException()
                .isThrownBy(() -> step.count("0.07"))
                .withMessage("0.07 is not a multiple of 0.05");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> step.count("9".repeat(30)))
                .withMessageEndingWith("is too large");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ".", "-1", "+1", "1e3", "1,5", " 1", "1.2.3", "NaN", "\u0661"})
    void readsOnlyPlainDecimals(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> Step.ONE.count(text));
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "0.00", "0.0000000000001", "1000000000000"})
    void aSizeIsAboveZeroAndHasAtMostTwelveDigits(String size) {
        assertThatIllegalArgumentException().isThrownBy(() -> Step.parse(size));
    }

    @Property(tries = 2000)
    void countsAsBigDecimalDivides(
            @ForAll @LongRange(min = 1, max = 999_999_999_999L) long digits,
            @ForAll @IntRange(max = 12) int places,
            @ForAll @LongRange long count,
            @ForAll @IntRange(max = 3) int factor,
            @ForAll @IntRange(max = 1) int excess,
            @ForAll @IntRange(max = 14) int excessPlace) {
        BigDecimal size = BigDecimal.valueOf(digits, places);
        BigDecimal value = size.multiply(BigDecimal.valueOf(count).multiply(BigDecimal.valueOf(factor)))
                .add(BigDecimal.valueOf(excess, excessPlace));
        BigDecimal[] division = value.divideAndRemainder(size);

        if (division[1].signum() == 0 && division[0].toBigInteger().bitLength() < Long.SIZE) {
            assertThat(new Step(size).count(value.toPlainString())).isEqualTo(division[0].longValue());
        } else {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> new Step(size).count(value.toPlainString()))
                    .withMessageContaining(division[1].signum() == 0 ? "too large" : "not a multiple");
        }
    }

    @Property(tries = 1000)
    void writesWhatItPrints(
            @ForAll @LongRange(min = 1, max = 999_999_999_999L) long digits,
            @ForAll @IntRange(max = 12) int places,
            @ForAll long count) {
        var step = new Step(BigDecimal.valueOf(digits, places));
        var text = new UnsafeBuffer(new byte[3 + Step.MAX_LENGTH]);

        assertThat(text.getStringWithoutLengthAscii(3, step.write(count, text, 3)))
                .isEqualTo(step.format(count));
    }

    @Property(tries = 300)
    void whatItPrintsReadsBack(
            @ForAll @LongRange(min = 1, max = 999_999_999_999L) long digits,
            @ForAll @IntRange(max = 12) int places,
            @ForAll @LongRange long count) {
        var step = new Step(BigDecimal.valueOf(digits, places));

        assertThat(step.count(step.format(count))).isEqualTo(count);
        assertThat(Step.parse(step.toString())).isEqualTo(step);
    }
}
