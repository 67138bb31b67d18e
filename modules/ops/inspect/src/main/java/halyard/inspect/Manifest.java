package halyard.inspect;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import halyard.journal.ReplicaIdentity;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Names every file of the data folder that a backup stands for, and which backup holds it. The next backup needs only this. */
public record Manifest(int format, UUID id, List<Manifest.Shard> shards) {
    static final int FORMAT = 1;

    /** Compressed for its checksum as much as for its size. */
    private static final String NAME = "manifest.json.gz";

    /** Apart, so that a backup can be found without reading each manifest. */
    private static final String ID = "backup-id";

    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    /** The path is within the shard's folder. */
    record Entry(String path, long bytes, UUID holder) {}

    /**
     * One replica.
     *
     * @param index its files, which were all saved when the history ended at {@code indexSavedAt}
     * @param files all the others
     */
    record Shard(
            ReplicaIdentity owner, VerifiedPrefix verified, List<Entry> files, long indexSavedAt, List<Entry> index) {
        List<Entry> entries() {
            return Stream.concat(files.stream(), index.stream()).toList();
        }
    }

    /** Takes a backup's folder, or the manifest's own file. */
    public static Manifest read(Path backup) throws IOException {
        Path file = Files.isDirectory(backup) ? backup.resolve(NAME) : backup;
        if (!Files.isRegularFile(file)) {
            throw new IllegalArgumentException(backup + " is no backup with a " + NAME
                    + "; one from before release 0.3.0 has none, and is a whole data folder");
        }
        try (InputStream stored = Files.newInputStream(file);
                var in = new GZIPInputStream(stored)) {
            Manifest manifest = JSON.readValue(in.readAllBytes(), Manifest.class);
            if (manifest.format != FORMAT) {
                throw new IllegalArgumentException(
                        file + " has format " + manifest.format + ", and this release reads only " + FORMAT);
            }
            return manifest;
        } catch (ZipException | EOFException | JsonProcessingException e) {
            throw new DamageException(backup, "its manifest is damaged");
        }
    }

    static boolean isIn(Path folder) {
        return Files.exists(folder.resolve(NAME));
    }

    /** The {@link #id} as text, if the folder is a backup that can be read. */
    static Optional<String> idOf(Path folder) throws IOException {
        Path file = folder.resolve(ID);
        return Files.isReadable(file)
                ? Optional.of(
                        Files.readString(file, StandardCharsets.ISO_8859_1).strip())
                : Optional.empty();
    }

    /** An incremental backup has no {@code shard-N}, so that nothing takes it for a data folder. */
    static Path folderOf(Path backup, int shard, boolean isIncremental) {
        return backup.resolve((isIncremental ? "changes-" : "shard-") + shard);
    }

    /** Null for a shard that it lacks. */
    @Nullable
    Shard find(Replica replica) {
        for (Shard shard : shards) {
            if (shard.owner.venueId() != replica.owner().venueId()
                    || shard.owner.site() != replica.owner().site()) {
                throw new IllegalArgumentException("the earlier backup is of another venue or site");
            }
            if (shard.owner.equals(replica.owner())) {
                return shard;
            }
        }
        return null;
    }

    void write(Path backup) throws IOException {
        var bytes = new ByteArrayOutputStream();
        JSON.writeValue(new GZIPOutputStream(bytes), this);
        DraftFolder.write(backup.resolve(NAME), bytes.toByteArray());
        DraftFolder.write(backup.resolve(ID), (id + "\n").getBytes(StandardCharsets.ISO_8859_1));
    }
}
