package halyard.referencebook;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a checker was told of an action. See {@link MatchingRules#MatchingRules(ReferenceBook, RestingOrder, long)}. */
record Claim(@Nullable RestingOrder obstacle, long maxTrades) {
    static final Claim NONE = new Claim(null, Long.MAX_VALUE);

    boolean isExceededBy(List<Ruling.Trade> trades) {
        return trades.size() > maxTrades;
    }
}
