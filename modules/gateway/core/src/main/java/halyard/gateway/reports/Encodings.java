package halyard.gateway.reports;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Some updates as they are sent. The first thread that needs one encodes it for all. */
public final class Encodings {
    /** The forms in which an update leaves. */
    public enum Format {
        BINARY,
        JSON
    }

    private static final int FORMATS = Format.values().length;

    private static final int MAX_REUSED_LENGTH = 1024;

    private final int updates;
    private final AtomicReferenceArray<byte[]> encoded;

    /** By length and format. */
    private final @Nullable Int2ObjectHashMap<byte[]> reused;

    public Encodings(int updates) {
        this(updates, null);
    }

    private Encodings(int updates, @Nullable Int2ObjectHashMap<byte[]> reused) {
        this.reused = reused;
        this.updates = updates;
        encoded = new AtomicReferenceArray<>(FORMATS * updates);
    }

    /** For one update at a time, on one thread. It makes no garbage of the usual ones. */
    public static Encodings ofOne() {
        return new Encodings(1, new Int2ObjectHashMap<>());
    }

    public byte[] room(Format format, int length) {
        return reused == null || length > MAX_REUSED_LENGTH
                ? new byte[length]
                : reused.computeIfAbsent(length * FORMATS + format.ordinal(), key -> new byte[key / FORMATS]);
    }

    public byte @Nullable [] get(Format format, int update) {
        return encoded.getAcquire(format.ordinal() * updates + update);
    }

    public void put(Format format, int update, byte[] bytes) {
        encoded.setRelease(format.ordinal() * updates + update, bytes);
    }

    public void clear() {
        for (int i = 0; i < encoded.length(); i++) {
            encoded.setPlain(i, null);
        }
    }
}
