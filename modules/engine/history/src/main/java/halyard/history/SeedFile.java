package halyard.history;

import halyard.runtime.DiskFile;
import java.util.function.LongSupplier;

/**
 * The secret that a folder's IDs are hashed with. Whoever knew it could choose any number of IDs with one hash. A shard's
 * replicas come to share one, through the {@link IndexExchange}.
 */
final class SeedFile {
    static final String NAME = "seed";

    private SeedFile() {}

    /** If it is missing or damaged this draws another, and the runs that were made with the old one are rebuilt. */
    static long readOrDraw(Storage storage) {
        return readOr(storage, () -> storage.loop.random().nextLong());
    }

    /** Stores the given one if the file is missing or damaged. Blocks. */
    static long readOr(Storage storage, LongSupplier otherwise) {
        DiskFile file = storage.open(NAME);
        long[] header = FileHeader.read(file, NAME);
        long seed = header != null ? header[0] : otherwise.getAsLong();
        if (header == null) {
            storage.writeHeader(file, seed);
            file.sync();
            storage.disk.syncFolder();
        }
        storage.close(file);
        return seed;
    }
}
