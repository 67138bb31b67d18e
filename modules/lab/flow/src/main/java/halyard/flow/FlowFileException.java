package halyard.flow;

import org.jspecify.annotations.Nullable;

/** A flow file can't be read any further. The message says where and why. */
public final class FlowFileException extends RuntimeException {
    private static final long serialVersionUID = 1;

    FlowFileException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
