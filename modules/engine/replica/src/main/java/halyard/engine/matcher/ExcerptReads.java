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
 * Answers gateways' reads of history with only the topics that each names. A helper thread decodes and cuts, so the
 * matcher only copies. The latest pages are kept, since a crowd's workers all ask for the same ones.
 */
final class ExcerptReads {
    private static final int PAGE_BYTES = 1 << 20;
    private static final int MAX_ANSWER_BYTES = 256 << 10;
    private static final int MAX_PAGES = 16;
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

    private final MatcherParts parts;
    /** The least recently used is first. */
    private final ArrayDeque<IndexedPage> pages = new ArrayDeque<>();

    private final Map<Start, List<Read>> loading = new HashMap<>();
    /** The helper thread's. */
    private final UnsafeBuffer excerpts = new UnsafeBuffer();

    private @Nullable Worker worker;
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
        List<Read> waiting = loading.computeIfAbsent(start, absent -> new ArrayList<>());
        waiting.add(read);
        PageCallback onPage = (offset, blocks, length) -> onLoaded(start, waiting, offset, blocks, length);
        if (waiting.size() == 1 && start.offset < 0) {
            parts.history().readFrom(start.position, PAGE_BYTES, onPage);
        } else if (waiting.size() == 1) {
            parts.history().read(start.offset, PAGE_BYTES, onPage);
        }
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
            waiting.forEach(read -> cut(page, 0, read));
        }
    }

    private @Nullable IndexedPage sparePage() {
        return pages.size() < MAX_PAGES
                ? new IndexedPage()
                : pages.stream()
                        .filter(page -> page.cutsUnderWay == 0)
                        .findFirst()
                        .orElse(null);
    }

    private void cut(IndexedPage page, int block, Read read) {
        if (worker == null) {
            worker = parts.loop().worker("excerpts");
            excerpts.wrap(new byte[MAX_ANSWER_BYTES]);
        }
        pages.remove(page);
        pages.add(page);
        page.cutsUnderWay++;
        var answer = new UnsafeBuffer();
        worker.run(
                () -> {
                    int length = page.cut(block, read.endOffset, Topic.coveredBy(read.topics), excerpts);
                    answer.wrap(Arrays.copyOf(excerpts.byteArray(), length));
                },
                () -> {
                    page.cutsUnderWay--;
                    read.answer.onPage(page.offsetOf(block), answer, answer.capacity());
                });
    }
}
