package halyard.gateway.core.orders;

import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The place of a pull of quotes among its session's quotes on one shard. A pull takes another way to the journal than they do, so
 * it waits until the earlier ones are answered, and the later ones wait in the {@link SessionOrderQueue} until it is.
 */
public final class PullTurn {
    final long turn;

    private final List<Attempt> earlierQuotes;
    private final BooleanSupplier isOver;

    PullTurn(long turn, List<Attempt> earlierQuotes, BooleanSupplier isOver) {
        this.turn = turn;
        this.earlierQuotes = earlierQuotes;
        this.isOver = isOver;
    }

    public boolean hasCome() {
        // An answered attempt is back in the pool, or in use again with a later turn.
        earlierQuotes.removeIf(quote -> quote.session == null || quote.turn > turn);
        return earlierQuotes.isEmpty();
    }

    boolean isOver() {
        return isOver.getAsBoolean();
    }
}
