package halyard.history;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** The older IDs in RocksDB, bulk-loaded from sorted batches. A key is a hash and a kind, and its value is a place. */
final class RocksIndex implements IndexContest.OlderIds {
    private static final int KEY_BYTES = 6;

    static {
        RocksDB.loadLibrary();
    }

    private final Path folder;
    private final Options options;
    private final RocksDB db;
    private final ReadOptions reading = new ReadOptions();
    private final ByteBuffer key = ByteBuffer.allocateDirect(Long.BYTES);
    private final ByteBuffer value = ByteBuffer.allocateDirect(Long.BYTES);

    RocksIndex(Path folder, CompactionStyle style) throws RocksDBException {
        this.folder = folder;
        var table = new BlockBasedTableConfig()
                .setFilterPolicy(new BloomFilter(IdFilter.BITS_PER_ENTRY))
                .setBlockCache(new LRUCache(32 << 20));
        options = new Options()
                .setCreateIfMissing(true)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setCompactionStyle(style)
                .setLevel0FileNumCompactionTrigger(8)
                .setTableFormatConfig(table);
        db = RocksDB.open(options, folder.toString());
    }

    @Override
    public void add(Batch batch) throws RocksDBException {
        String file = folder.resolve("batch.sst").toString();
        try (var environment = new EnvOptions();
                var writer = new SstFileWriter(environment, options);
                var ingest = new IngestExternalFileOptions()) {
            writer.open(file);
            for (int i = 0; i < batch.count(); i++) {
                // A real index would need a merge operator to keep both of two entries whose hashes collide.
                if (i == 0 || batch.hash(i) != batch.hash(i - 1)) {
                    writer.put(
                            key(batch.hash(i)),
                            value.clear().putLong(batch.place(i)).position(1));
                }
            }
            writer.finish();
            db.ingestExternalFile(List.of(file), ingest.setMoveFiles(true));
        }
    }

    @Override
    public boolean mayHold(long hash) {
        return db.keyMayExist(reading, key(hash));
    }

    @Override
    public boolean holds(long hash) throws RocksDBException {
        return db.get(reading, key(hash), value.clear()) != RocksDB.NOT_FOUND;
    }

    @Override
    public void settle() throws RocksDBException, InterruptedException {
        while (db.getLongProperty("rocksdb.num-running-compactions") > 0) {
            Thread.sleep(10);
        }
    }

    @Override
    public void close() {
        db.close();
    }

    private ByteBuffer key(long hash) {
        return key.clear().putLong(hash << Run.HASH_SHIFT).flip().limit(KEY_BYTES);
    }
}
