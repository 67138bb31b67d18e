package halyard.load;

import org.jspecify.annotations.Nullable;

/** A run could not start or go on. */
public final class LoadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    LoadException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
