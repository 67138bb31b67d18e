package halyard.engine.matcher;

import halyard.book.Books;
import halyard.book.resting.OrderFilter;
import halyard.engine.Replies;
import halyard.orders.ByteWriter;
import halyard.orders.OpenOrder;
import halyard.shardprotocol.sbe.QueryOrdersDecoder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntHashSet;

/**
 * The open orders that one query asked for, as of one position, handed out a page at a time. It waits as long as its link
 * lives, since only the gateway can tell a slow reader from one that has stopped.
 */
final class PagedView {
    private static final int SCAN_A_TURN = 1024;
    private static final int MAX_UNSENT_PAGES = 256;

    final long request;

    private final Replies replies;
    private final Books books;
    private final ScanShare.Scan view;
    private final int pageBytes;
    private final ExpandableArrayBuffer filling = new ExpandableArrayBuffer();
    private final ByteWriter out = new ByteWriter().wrap(filling, 0);
    private final ArrayDeque<byte[]> pages = new ArrayDeque<>();
    private int pagesWanted = 1;
    private boolean scanned;

    PagedView(QueryOrdersDecoder query, MatcherParts parts, Replies replies) {
        request = query.request();
        this.replies = replies;
        MatchedState state = parts.matcher().state();
        books = state.books;
        pageBytes = parts.settings().chunkBytes();
        int session = query.session();
        var wanted = new IntHashSet();
        query.instruments().forEach(each -> wanted.add(each.instrument()));
        int[] instruments = wanted.stream().mapToInt(Integer::intValue).sorted().toArray();
        if (session == 0) {
            writeSequences(wanted);
        }
        replies.viewStart(request, state, filling, out.offset());
        out.wrap(filling, 0);
        if (session == 0) {
            sendStatuses(instruments);
        }
        var filter = session == 0
                ? new OrderFilter(query.firstAccount(), query.lastAccount(), instruments)
                : new OrderFilter(List.of(), List.of(session), List.of(), instruments);
        view = parts.matcher().queryScans().pace(books.view(filter, this::add));
        scanned = session == 0 && query.firstAccount() > query.lastAccount();
    }

    void wantPage() {
        pagesWanted++;
    }

    boolean hasWork(long nowNs) {
        return pagesWanted > 0 && (scanned || !pages.isEmpty() || view.isDue(nowNs));
    }

    /** Returns true once the view has ended, well or badly. */
    boolean work(long nowNs, Books currentBooks) {
        if (books != currentBooks || pages.size() > MAX_UNSENT_PAGES) {
            replies.queryFailed(request);
            return true;
        }
        if (!hasWork(nowNs)) {
            return false;
        }
        if (pages.isEmpty() && !scanned) {
            scanned = view.advance(SCAN_A_TURN, nowNs);
        }
        boolean last = pages.isEmpty() && scanned;
        if (last || !pages.isEmpty()) {
            replies.viewPage(request, last ? takePage() : pages.removeFirst(), last);
            pagesWanted--;
        }
        return last;
    }

    void close() {
        view.close();
    }

    private void writeSequences(IntHashSet wanted) {
        books.forEachSequence((instrument, sequence) -> {
            if (wanted.isEmpty() || wanted.contains(instrument)) {
                out.writeVarLong(instrument);
                out.writeVarLong(sequence);
            }
        });
    }

    private void sendStatuses(int[] instruments) {
        books.restrictedStatuses(instruments).forEach(status -> status.write(out));
        if (out.offset() > 0) {
            replies.viewStatuses(request, filling, out.offset());
            out.wrap(filling, 0);
        }
    }

    private void add(OpenOrder order) {
        order.write(out);
        if (out.offset() >= pageBytes) {
            pages.addLast(takePage());
        }
    }

    private byte[] takePage() {
        byte[] page = Arrays.copyOf(filling.byteArray(), out.offset());
        out.wrap(filling, 0);
        return page;
    }
}
