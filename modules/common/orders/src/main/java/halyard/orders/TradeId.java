package halyard.orders;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What names a trade on every interface. As text it is the three numbers with hyphens, such as {@code 7-1042-0}.
 *
 * @param sequence of the step that made the trade
 * @param fillIndex among that step's trades, from 0
 */
public record TradeId(int instrument, long sequence, int fillIndex) {
    private static final Pattern TEXT = Pattern.compile("([1-9]\\d{0,8})-([1-9]\\d{0,17})-(\\d{1,9})");

    /** Empty if the text is not a trade ID. */
    public static Optional<TradeId> parse(String text) {
        return Optional.of(TEXT.matcher(text))
                .filter(Matcher::matches)
                .map(parts -> new TradeId(
                        Integer.parseInt(parts.group(1)),
                        Long.parseLong(parts.group(2)),
                        Integer.parseInt(parts.group(3))));
    }

    @Override
    public String toString() {
        return instrument + "-" + sequence + "-" + fillIndex;
    }
}
