package halyard.history;

import org.jspecify.annotations.Nullable;

/** A stretch of the log whose stored blocks have yet to be shown to lead from one digest to the other. */
public record Unchecked(DigestAt start, DigestAt end) {
    private static final String NAME = "unchecked";

    /** The stretch that covers both. */
    public Unchecked and(Unchecked other) {
        return new Unchecked(
                other.start.offset() < start.offset() ? other.start : start,
                other.end.offset() > end.offset() ? other.end : end);
    }

    static @Nullable Unchecked read(Folder folder) {
        long @Nullable [] fields = folder.readHeader(NAME);
        return fields == null
                ? null
                : new Unchecked(new DigestAt(fields[0], fields[1]), new DigestAt(fields[2], fields[3]));
    }

    static void save(@Nullable Unchecked stretch, Folder folder) {
        if (stretch == null) {
            folder.disk.delete(NAME);
            return;
        }
        folder.replaceWithHeader(
                NAME, stretch.start.offset(), stretch.start.digest(), stretch.end.offset(), stretch.end.digest());
        folder.disk.syncFolder();
    }
}
