package halyard.engine.matcher;

import halyard.history.PageCallback;
import halyard.orders.Era;
import halyard.runtime.Worker;
import halyard.shardprotocol.Topic;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Answers gateways' reads of history with only the topics that each names. Helper threads decode and cut, so the
 * matcher only copies. The latest pages are kept, since a crowd's workers all ask for the same ones, and the next are decoded
 * meanwhile. A read that finds little goes on through further pages, since under load a page takes less than a round trip. See journal/catch-up.md.
 */
final class ExcerptReads {
    private static final int PAGE_BYTES = 1 << 20;
    private static final int MAX_ANSWER_BYTES = 256 << 10;
    private static final int MAX_PAGES = 16;
    private static final int HELPERS = 2;
    /** So that many passes at once don't push out each other's pages before they are used. */
    private static final int MAX_PAGES_AHEAD = 4;

    /** A read goes on to the next page while it has less than this, and has taken less than this long. */
    private static final int ENOUGH_BYTES = 32 << 10;

    private static final long ENOUGH_NS = 50_000_000;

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

    /** A read, and what has been cut for it so far. */
    private final class Pass {
        final Read read;
        final IntPredicate wantsTopic;
        final ExpandableArrayBuffer answer = new ExpandableArrayBuffer();
        final long beganNs = parts.loop().nanoTime();
        final int beganInEra = era;
        long offset;
        int length;

        Pass(Read read) {
            this.read = read;
            wantsTopic = Topic.coveredBy(read.topics);
        }

        /** On a helper's thread. */
        void add(IndexedPage page, int block, UnsafeBuffer scratch) {
            offset = length == 0 ? page.offsetOf(block) : offset;
            int added = page.cut(
                    block, read.endOffset, wantsTopic, new UnsafeBuffer(scratch, 0, MAX_ANSWER_BYTES - length));
            answer.putBytes(length, scratch, 0, added);
            length += added;
        }

        /** A cut that left so much room has reached its page's end, or the read's. */
        boolean goesOnAt(long nextOffset) {
            return length > 0
                    && length < ENOUGH_BYTES
                    && nextOffset < read.endOffset
                    && parts.loop().nanoTime() - beganNs < ENOUGH_NS
                    && !parts.history().isArchived(nextOffset);
        }

        void end() {
            read.answer.onPage(offset, answer, length);
        }

        /** For want of a page. */
        void end(long pageOffset, DirectBuffer blocks, int failure) {
            if (length > 0) {
                end();
            } else {
                read.answer.onPage(pageOffset, blocks, failure);
            }
        }
    }

    private final MatcherParts parts;
    /** The least recently used is first. */
    private final ArrayDeque<IndexedPage> pages = new ArrayDeque<>();

    private final Map<Start, List<Pass>> loading = new HashMap<>();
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
        seek(read.start, new Pass(read));
    }

    private void seek(Start start, Pass pass) {
        usedNs = parts.loop().nanoTime();
        for (IndexedPage page : pages) {
            int block = page.find(start.position, start.offset);
            if (block != IndexedPage.NOT_HERE) {
                cut(page, block, pass);
                return;
            }
        }
        load(start).add(pass);
    }

    /** Returns the reads that wait for the page. */
    private List<Pass> load(Start start) {
        List<Pass> underWay = loading.get(start);
        if (underWay != null) {
            return underWay;
        }
        List<Pass> waiting = new ArrayList<>();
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

    private void onLoaded(Start start, List<Pass> waiting, long offset, DirectBuffer blocks, int length) {
        loading.remove(start);
        IndexedPage page = length > 0 ? sparePage() : null;
        if (page == null) {
            waiting.forEach(pass -> pass.end(offset, blocks, length > 0 ? PageCallback.UNAVAILABLE : length));
        } else {
            page.load(offset, blocks, length);
            page.helper = nextHelper;
            nextHelper = (nextHelper + 1) % HELPERS;
            page.isUnasked = waiting.isEmpty();
            if (page.isUnasked) {
                run(page, page::index, () -> {});
            }
            waiting.forEach(pass -> cut(page, 0, pass));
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

    private void cut(IndexedPage page, int block, Pass pass) {
        if (pass.beganInEra != era && pass.length > 0) {
            pass.end();
            return;
        }
        page.isUnasked = false;
        UnsafeBuffer scratch = helperOf(page).excerpts;
        long nextOffset = page.endOffset();
        boolean isOnItsWay = pass.read.start.offset >= 0 || pass.length > 0;
        run(page, () -> pass.add(page, block, scratch), () -> {
            if (pass.goesOnAt(nextOffset)) {
                seek(new Start(0, nextOffset), pass);
            } else {
                pass.end();
            }
        });
        if (isOnItsWay) {
            readAhead(nextOffset, pass.read.endOffset);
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
