package halyard.history;

import com.sun.management.OperatingSystemMXBean;
import halyard.orders.Action;
import halyard.runtime.FileDisk;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.agrona.collections.LongArrayList;
import org.rocksdb.CompactionStyle;

/**
 * Feeds the same sorted batches to one design for the older IDs, and times it. The tail's tables and the counter marks
 * would be the same for both, and are left out. Arguments: NEW-FOLDER BATCHES UUID-PERCENT runs|universal|level.
 */
public final class IndexContest {
    static final IdHasher HASHER = new IdHasher(1, IdHasher.BITS);
    static final long BATCH_SPAN = 32 << 20;

    private static final int BATCH_ENTRIES = 960 * EntryScanner.MAX_ENTRIES;

    interface OlderIds extends AutoCloseable {
        void add(Batch batch) throws Exception;

        /** From memory alone, as the loop's thread needs it. */
        boolean mayHold(long hash);

        boolean holds(long hash) throws Exception;

        void settle() throws Exception;

        @Override
        void close();
    }

    private IndexContest() {}

    public static void main(String[] args) throws Exception {
        Path folder = Files.createDirectory(Path.of(args[0]));
        int batches = Integer.parseInt(args[1]);
        var ids = new IdStream(Integer.parseInt(args[2]));
        var batch = new Batch(BATCH_ENTRIES);
        var samples = new LongArrayList();
        long writtenBefore = HistoryBenchmark.bytesWritten();
        long ownCpuNs = 0;
        try (OlderIds index = args[3].equals("runs")
                ? new RunsIndex(folder)
                : new RocksIndex(folder, CompactionStyle.valueOf(args[3].toUpperCase(Locale.ROOT)))) {
            for (int i = 0; i < batches; i++) {
                long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                fill(batch, ids, i);
                batch.sort();
                ownCpuNs += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
                for (int j = 0; j < batch.count(); j += 500) {
                    samples.addLong(batch.hash(j));
                }
                index.add(batch);
            }
            index.settle();
            double count = (double) batches * BATCH_ENTRIES;
            long cpuNs = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                    .getProcessCpuTime();
            System.out.printf(
                    "%s, %s%% UUIDs: loading %.0f ns of CPU and %.1f bytes written an ID; %.1f bytes on disk%n",
                    args[3],
                    args[2],
                    (cpuNs - ownCpuNs) / count,
                    (HistoryBenchmark.bytesWritten() - writtenBefore) / count,
                    new FileDisk(folder)
                                    .list().stream()
                                            .mapToLong(name -> folder.resolve(name)
                                                    .toFile()
                                                    .length())
                                            .sum()
                            / count);
            fill(batch, ids, batches);
            timeLookups(index, batch, samples);
        }
    }

    private static void timeLookups(OlderIds index, Batch fresh, LongArrayList samples) throws Exception {
        long startNs = System.nanoTime();
        int falseHits = 0;
        for (int i = 0; i < fresh.count(); i++) {
            falseHits += index.mayHold(fresh.hash(i)) ? 1 : 0;
        }
        long missesEndNs = System.nanoTime();
        for (int i = 0; i < samples.size(); i++) {
            if (!index.holds(samples.getLong((int) (i * 7919L % samples.size())))) {
                throw new IllegalStateException("an ID was lost");
            }
        }
        System.out.printf(
                "  a new ID %d ns, %.4f%% to disk; an old ID %d ns%n",
                (missesEndNs - startNs) / fresh.count(),
                falseHits * 100.0 / fresh.count(),
                (System.nanoTime() - missesEndNs) / samples.size());
    }

    private static void fill(Batch batch, IdStream ids, int number) {
        var action = new Action();
        var entries = new EntryScanner(HASHER, null);
        batch.clear();
        while (batch.count() < BATCH_ENTRIES) {
            for (entries.count = 0; entries.count < EntryScanner.MAX_ENTRIES; entries.count++) {
                ids.next(action);
                entries.hashes[entries.count] = HASHER.hash(action.account, action.instrument, action.clientId);
                entries.places[entries.count] = Place.of(number * BATCH_SPAN + batch.count() * 32L, entries.count, 0);
            }
            batch.add(entries);
        }
    }
}
