package halyard.gateway.trades;

import org.jspecify.annotations.Nullable;

/** The messages that have been made of something that viewers share. Safe from any thread, though a race may make one twice. */
public final class Renderings {
    private static final int MAX_KEPT = 16;

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Kept(
            int form,
            long firstSequence,
            byte[] bytes,
            @Nullable Kept older,
            int count) {}

    private volatile @Nullable Kept newest;

    public byte @Nullable [] find(int form, long firstSequence) {
        for (Kept kept = newest; kept != null; kept = kept.older) {
            if (kept.form == form && kept.firstSequence == firstSequence) {
                return kept.bytes;
            }
        }
        return null;
    }

    public byte[] keep(int form, long firstSequence, byte[] bytes) {
        Kept older = newest;
        newest = older == null || older.count == MAX_KEPT
                ? new Kept(form, firstSequence, bytes, null, 1)
                : new Kept(form, firstSequence, bytes, older, older.count + 1);
        return bytes;
    }
}
