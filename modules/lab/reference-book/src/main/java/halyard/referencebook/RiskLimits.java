package halyard.referencebook;

import static halyard.referencebook.Input.EVERY;
import static halyard.referencebook.Input.UNLIMITED;

import halyard.orders.Side;
import halyard.referencebook.Input.Authority;
import halyard.referencebook.Input.RiskLimit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which limit holds for an account in an instrument (R1). */
final class RiskLimits {
    private record Row(Authority by, int firm, int account, int instrument) {
        /** An account's own limit follows it to another firm. */
        static Row of(Authority by, int firm, int account, int instrument) {
            return new Row(by, account == EVERY ? firm : 0, account, instrument);
        }
    }

    private final Map<Row, RiskLimit> rows = new HashMap<>();

    void set(Input.LimitRisk input) {
        rows.compute(
                Row.of(input.by(), input.firm(), input.account(), input.instrument()), (row, old) -> input.limit());
    }

    /** The lower of the firm's and the operator's. */
    long limit(int firm, int account, int instrument, Side side) {
        if (rows.isEmpty()) {
            return UNLIMITED;
        }
        return Math.min(
                setBy(Authority.FIRM, firm, account, instrument, side),
                setBy(Authority.OPERATOR, firm, account, instrument, side));
    }

    /** The first row that exists holds, even if a later one is lower. */
    private long setBy(Authority by, int firm, int account, int instrument, Side side) {
        for (Row row : List.of(
                Row.of(by, firm, account, instrument),
                Row.of(by, firm, account, EVERY),
                Row.of(by, firm, EVERY, instrument),
                Row.of(by, firm, EVERY, EVERY))) {
            RiskLimit limit = rows.get(row);
            if (limit != null) {
                return side == Side.BUY ? limit.maxLong() : limit.maxShort();
            }
        }
        return UNLIMITED;
    }
}
