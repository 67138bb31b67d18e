package halyard.history;

import halyard.events.EventBlock;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A disk with the slices of more IDs than any disk here could hold. The files are sparse, and each page is made when it
 * is read: random hashes, and among them the entries of a short, real log at the very start of history.
 */
final class ComputedPast extends CountingDisk {
    private static final int LOG_BYTES_AN_ID = 32;

    private final Map<String, Run> slices = new ConcurrentHashMap<>();
    private final NavigableMap<Long, Long> offsetsByHash = new TreeMap<>();

    ComputedPast(Disk disk) {
        super(disk);
    }

    /** Turns a short history into the start of one with so many IDs, and returns where its log then ends. */
    long extend(Storage storage, long publicSeed, long realEnd, long ids) {
        list().stream()
                .filter(name -> name.startsWith(Run.PREFIX) || name.equals(RangesFile.NAME))
                .forEach(this::delete);
        long end = ids * LOG_BYTES_AN_ID;
        var hasher = new IdHasher(SeedFile.readOrDraw(storage), IdHasher.BITS);
        var rangesFile = new RangesFile(storage, publicSeed, 0);
        indexRealLog(storage, hasher, rangesFile.ranges, realEnd);
        saveAt(end, rangesFile, realEnd);

        archive(storage, realEnd, end);
        create(storage, plan(storage, Run.Kind.TABLE, hasher, new Span(realEnd, end, 0, 0), HashRange.ALL, 0));
        long inMiddle = (long) Math.sqrt(2.0 * ids * storage.settings.generationEntries()) / 2;
        var bottom = new Span(0, end - inMiddle * LOG_BYTES_AN_ID, 0, 0);
        var middle = new Span(bottom.end(), end, 0, 0);
        int depth = Long.SIZE - Long.numberOfLeadingZeros(ids / storage.settings.sliceEntries());
        for (long number = 0; number < 1L << depth; number++) {
            var range = new HashRange(number << (IdHasher.BITS - depth), depth);
            create(storage, plan(storage, Run.Kind.SLICE, hasher, bottom, range, (ids - inMiddle) >>> depth));
            create(storage, plan(storage, Run.Kind.SLICE, hasher, middle, range, inMiddle >>> depth));
        }
        return end;
    }

    @Override
    int read(DiskFile file, String name, long position, ByteBuffer into) {
        Run slice = slices.get(name);
        if (slice == null || slice.thin == null || position < slice.positionOf(0)) {
            return super.read(file, name, position, into);
        }
        int length = into.remaining();
        for (long page = (position - slice.positionOf(0)) / slice.pageBytes; into.hasRemaining(); page++) {
            into.put(makePage(slice, slice.thin, page).range(0, slice.pageBytes));
        }
        return length;
    }

    private void indexRealLog(Storage storage, IdHasher hasher, IdRanges ranges, long realEnd) {
        var table = new RunWriter(
                storage,
                storage.allocate(storage.settings.chunkBytes()),
                plan(storage, Run.Kind.TABLE, hasher, new Span(0, realEnd, 0, 0), HashRange.ALL, 0));
        var scanner = new EntryScanner(hasher, ranges::add);
        try (var log = new StoredHistory(this)) {
            for (long offset = 0; offset < realEnd; ) {
                int block = log.find(offset);
                ranges.beginBlock(offset, EventBlock.length(log.buffer(), block));
                scanner.scan(log.buffer(), block, offset);
                for (int i = 0; i < scanner.count; i++) {
                    offsetsByHash.put(scanner.hashes[i], offset);
                    table.add(scanner.hashes[i], scanner.places[i]);
                }
                offset += EventBlock.length(log.buffer(), block);
            }
        }
        ranges.flush();
        table.finish();
    }

    private static void archive(Storage storage, long from, long end) {
        List<Stub> stubs = new ArrayList<>();
        int lists = 0;
        for (long start = from, next; start < end; start = next) {
            next = Math.min(end, start + storage.settings.segmentBytes());
            stubs.add(new Stub(start, next, 0));
            if (stubs.size() == storage.settings.stubsInAList() || next == end) {
                new StubList(++lists, stubs).save(storage);
                stubs.clear();
            }
        }
    }

    private static void saveAt(long end, RangesFile file, long realEnd) {
        for (long offset = realEnd; offset < end; offset += Integer.MAX_VALUE) {
            file.ranges.beginBlock(offset, (int) Math.min(Integer.MAX_VALUE, end - offset));
        }
        file.ranges.publish();
        for (Job save = file.nextJob(false); save != null && !save.step(); ) {}
    }

    private static Run.Plan plan(
            Storage storage, Run.Kind kind, IdHasher hasher, Span span, HashRange range, long ids) {
        return new Run.Plan(kind, hasher, span, range, ids, storage.settings.stretchBits());
    }

    private void create(Storage storage, Run.Plan plan) {
        String name = storage.freshName(Run.PREFIX + "computed");
        try (DiskFile file = open(name)) {
            var run = new Run(name, file, plan, storage.settings.pageBytes());
            run.entries = plan.plannedEntries();
            run.pages = run.homePage(plan.hashes().last()) + 1;
            run.writeHeader(storage);
            file.write(run.positionOf(run.allPages()) - 1, ByteBuffer.allocate(1));
            if (plan.kind() == Run.Kind.SLICE) {
                slices.put(name, run);
            }
        }
    }

    private IoBuffer makePage(Run slice, ThinFormat thin, long page) {
        long first = firstHashOf(slice, page);
        long last = page + 1 == slice.pages ? slice.hashes.last() : firstHashOf(slice, page + 1) - 1;
        Map<Long, Long> real = new TreeMap<>(offsetsByHash.subMap(first, true, last, true));
        var random = new SplittableRandom(first ^ slice.start);
        int count = (int) (slice.entries / slice.pages);
        long[] hashes = new long[count + real.size()];
        long step = (last - first) / Math.max(1, count);
        Arrays.setAll(hashes, i -> first + i * step + random.nextLong(step));
        if (slice.start == 0) {
            for (long hash : real.keySet()) {
                hashes[count++] = hash;
            }
        }
        Arrays.sort(hashes, 0, count);

        var out = new IoBuffer(ByteBuffer.allocate(slice.pageBytes), slice.pageBytes);
        for (int i = 0, bits = 0; i < count; i++) {
            Long offset = real.isEmpty() ? null : real.get(hashes[i]);
            long stretch = offset != null ? thin.stretchOf(offset) : random.nextLong(thin.stretches);
            bits = thin.write(out.view, 0, bits, i == 0 ? 0 : hashes[i - 1], hashes[i], stretch);
        }
        out.view.putInt(Run.COUNT_OFFSET, count);
        out.view.putInt(0, slice.checksum(out, 0, page));
        return out;
    }

    private static long firstHashOf(Run slice, long page) {
        long low = slice.hashes.first();
        for (long high = slice.hashes.last(); low < high; ) {
            long middle = (low + high) >>> 1;
            if (slice.homePage(middle) < page) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
