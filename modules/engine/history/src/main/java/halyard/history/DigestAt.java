package halyard.history;

import org.jspecify.annotations.Nullable;

/** The {@link EventDigest} of all that lies before an offset. */
public record DigestAt(long offset, long digest) {

    static final String NAME = "last-digest";

    /** Null if it is missing or damaged. */
    static @Nullable DigestAt read(Folder folder) {
        long @Nullable [] fields = folder.readHeader(NAME);
        return fields == null ? null : new DigestAt(fields[0], fields[1]);
    }

    void save(Folder folder) {
        folder.replaceWithHeader(NAME, offset, digest);
    }
}
