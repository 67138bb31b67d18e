package halyard.engine.matcher;

import halyard.history.PageCallback;
import halyard.orders.Era;
import halyard.runtime.Worker;
import halyard.shardprotocol.Topic;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Answers gateways' reads of history with only the topics that each names. Helper threads decode and cut, so the
 * matcher only copies. The latest pages are kept, since a crowd's workers all ask for the same ones, and the next are decoded
 * meanwhile. See journal/catch-up.md.
 */
final class ExcerptReads {
    private static final int PAGE_BYTES = 1 << 20;
    private static final int MAX_ANSWER_BYTES = 256 << 10;
    private static final int MAX_PAGES = 16;
    private static final int HELPERS = 2;
    /** So that many passes at once don't push out each other's pages before they are used. */
    private static final int MAX_PAGES_AHEAD = 4;

    private static final long KEPT_NS = 2_000_000_000;

    /** @param endOffset no block from here on is sent */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Read(Start start, long endOffset, int[] topics, PageCallback answer) {}

    /** As in a ReadHistory. */
    record Start(long position, long offset) {
        Start {
            position = offset < 0 ? Math.max(1, position) : 0;
        }
    }

    /** @param excerpts its thread's own */
    private record Helper(Worker worker, UnsafeBuffer excerpts) {}

    private final MatcherParts parts;
    /** The least recently used is first. */
    private final ArrayDeque<IndexedPage> pages = new ArrayDeque<>();

    private final Map<Start, List<Read>> loading = new HashMap<>();
    private final List<Helper> helpers = new ArrayList<>();
    private int nextHelper;
    private int era;
    private long usedNs;

    ExcerptReads(MatcherParts parts) {
        this.parts = parts;
    }

    /** The caller bounds how many it starts. */
    void start(Read read) {
        work(parts.loop().nanoTime());
        usedNs = parts.loop().nanoTime();
        Start start = read.start;
        for (IndexedPage page : pages) {
            int block = page.find(start.position, start.offset);
            if (block != IndexedPage.NOT_HERE) {
                cut(page, block, read);
                return;
            }
        }
        load(start).add(read);
    }

    /** Returns the reads that wait for the page. */
    private List<Read> load(Start start) {
        List<Read> underWay = loading.get(start);
        if (underWay != null) {
            return underWay;
        }
        List<Read> waiting = new ArrayList<>();
        loading.put(start, waiting);
        PageCallback onPage = (offset, blocks, length) -> onLoaded(start, waiting, offset, blocks, length);
        if (start.offset < 0) {
            parts.history().readFrom(start.position, PAGE_BYTES, onPage);
        } else {
            parts.history().read(start.offset, PAGE_BYTES, onPage);
        }
        return waiting;
    }

    /** Gives the memory back when nobody reads. An operator's override may replace the end of the history. */
    void work(long nowNs) {
        int latestEra = Era.of(parts.matcher().state().journalEpoch);
        if (!pages.isEmpty() && (nowNs - usedNs > KEPT_NS || latestEra != era)) {
            pages.clear();
        }
        era = latestEra;
    }

    private void onLoaded(Start start, List<Read> waiting, long offset, DirectBuffer blocks, int length) {
        loading.remove(start);
        IndexedPage page = length > 0 ? sparePage() : null;
        if (page == null) {
            waiting.forEach(read -> read.answer.onPage(offset, blocks, length > 0 ? PageCallback.UNAVAILABLE : length));
        } else {
            page.load(offset, blocks, length);
            page.helper = nextHelper;
            nextHelper = (nextHelper + 1) % HELPERS;
            page.isUnasked = waiting.isEmpty();
            if (page.isUnasked) {
                run(page, page::index, () -> {});
            }
            waiting.forEach(read -> cut(page, 0, read));
        }
    }

    private @Nullable IndexedPage sparePage() {
        return pages.size() < MAX_PAGES
                ? new IndexedPage()
                : pages.stream()
                        .filter(page -> page.jobsUnderWay == 0)
                        .findFirst()
                        .orElse(null);
    }

    private void cut(IndexedPage page, int block, Read read) {
        page.isUnasked = false;
        UnsafeBuffer excerpts = helperOf(page).excerpts;
        var answer = new UnsafeBuffer();
        run(
                page,
                () -> {
                    int length = page.cut(block, read.endOffset, Topic.coveredBy(read.topics), excerpts);
                    answer.wrap(Arrays.copyOf(excerpts.byteArray(), length));
                },
                () -> read.answer.onPage(page.offsetOf(block), answer, answer.capacity()));
        if (read.start.offset >= 0) {
            readAhead(page.endOffset(), read.endOffset);
        }
    }

    /** Starts to load the first that is lacking of the next page for each helper. */
    private void readAhead(long fromOffset, long endOffset) {
        long offset = fromOffset;
        for (int i = 0; i < HELPERS && offset + PAGE_BYTES <= endOffset; i++) {
            IndexedPage next = pageWith(offset);
            if (next == null) {
                long ahead = loading.size()
                        + pages.stream().filter(page -> page.isUnasked).count();
                if (ahead < MAX_PAGES_AHEAD && !parts.history().isArchived(offset)) {
                    load(new Start(0, offset));
                }
                return;
            }
            offset = next.endOffset();
        }
    }

    private @Nullable IndexedPage pageWith(long offset) {
        return pages.stream().filter(page -> page.includes(offset)).findFirst().orElse(null);
    }

    private void run(IndexedPage page, Runnable job, Runnable then) {
        pages.remove(page);
        pages.add(page);
        page.jobsUnderWay++;
        helperOf(page).worker.run(job, () -> {
            page.jobsUnderWay--;
            then.run();
        });
    }

    private Helper helperOf(IndexedPage page) {
        while (helpers.size() <= page.helper) {
            helpers.add(new Helper(parts.loop().worker("excerpts"), new UnsafeBuffer(new byte[MAX_ANSWER_BYTES])));
        }
        return helpers.get(page.helper);
    }
}
