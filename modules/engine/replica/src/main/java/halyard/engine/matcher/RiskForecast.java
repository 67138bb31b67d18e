package halyard.engine.matcher;

import halyard.book.Books;
import halyard.history.IdState;
import halyard.orders.Action;
import halyard.orders.FirmRequest;
import halyard.orders.FirmRequest.Verdict;
import halyard.orders.RiskReceipt;
import java.util.Optional;
import java.util.function.Consumer;

/** Finds what would become of a firm's request now. The history knows the repeats that the books have forgotten. */
public final class RiskForecast extends DiskWait {
    private final MatcherParts parts;
    private final FirmRequest request;
    private final Action standIn;
    private final Consumer<Optional<Verdict>> listener;

    private RiskForecast(MatcherParts parts, FirmRequest request, Consumer<Optional<Verdict>> listener) {
        this.parts = parts;
        this.request = request;
        this.listener = listener;
        standIn = RiskReceipt.of(request).toStandIn(new Action());
        firm = request.firm();
        rank = Rank.URGENT; // A block must not wait behind the orders that it is to stop.
    }

    /** The listener gets no verdict if the disk doesn't answer in time. */
    public static void start(MatcherParts parts, FirmRequest request, Consumer<Optional<Verdict>> listener) {
        var forecast = new RiskForecast(parts, request, listener);
        DiskWaits waits = parts.matcher().diskWaits();
        if (!waits.tryInMemory(forecast)) {
            waits.add(forecast, parts.loop().nanoTime(), Long.MAX_VALUE);
        }
    }

    @Override
    public boolean getAsBoolean() {
        Books books = parts.matcher().state().books;
        Verdict verdict = books.forecastOn(request);
        if (verdict == Verdict.REPEATED || !books.obeyedRequests().mayHaveForgottenAnyOf(request.firm())) {
            listener.accept(Optional.of(verdict));
            return true;
        }
        IdState receipt = parts.history().lookUp(standIn.account, standIn.instrument, standIn.clientId);
        if (receipt == IdState.PENDING) {
            return false;
        }
        listener.accept(Optional.of(receipt == IdState.SEQUENCED ? Verdict.REPEATED : verdict));
        return true;
    }

    @Override
    void giveUp() {
        listener.accept(Optional.empty());
    }
}
