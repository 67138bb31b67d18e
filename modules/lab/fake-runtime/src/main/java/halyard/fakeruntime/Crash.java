package halyard.fakeruntime;

/** Unwinds code whose process died in the middle of a disk call. A loop that meets it dies silently. */
public final class Crash extends Error {
    private static final long serialVersionUID = 1;

    Crash(String message) {
        super(message);
    }
}
