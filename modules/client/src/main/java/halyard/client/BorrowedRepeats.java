package halyard.client;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A repeat names no request, so the latest attempt with its ID takes it. If that attempt then gets another answer, the repeat was an earlier
 * one's, which has no answer left to wait for.
 */
final class BorrowedRepeats {
    private record Loan(long lenderRequest, long takerRequest) {}

    private final SubmissionTable table;
    private final ArrayDeque<Loan> loans = new ArrayDeque<>();

    BorrowedRepeats(SubmissionTable table) {
        this.table = table;
    }

    void add(long lenderRequest, long takerRequest) {
        while (!loans.isEmpty() && table.inFlight(loans.element().lenderRequest) == null) {
            loans.remove();
        }
        loans.add(new Loan(lenderRequest, takerRequest));
    }

    /** The latest submission still in flight whose repeat that request may have taken. */
    @Nullable
    Submission lenderTo(long takerRequest) {
        for (var newestFirst = loans.descendingIterator(); newestFirst.hasNext(); ) {
            Loan loan = newestFirst.next();
            Submission lender = loan.takerRequest == takerRequest ? table.inFlight(loan.lenderRequest) : null;
            if (lender != null) {
                return lender;
            }
        }
        return null;
    }
}
