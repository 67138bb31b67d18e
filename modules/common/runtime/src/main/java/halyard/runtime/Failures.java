package halyard.runtime;

import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Words an exception for someone who ran a command. */
public final class Failures {
    private static final int ORIGIN_FRAMES = 8;

    private Failures() {}

    /** One line for a log, with where it was thrown. Its message may quote a client. */
    public static String withOrigin(Throwable failure) {
        return failure.toString().replaceAll("[^ -~]", "?") + " at "
                + Arrays.stream(failure.getStackTrace()).limit(ORIGIN_FRAMES).toList();
    }

    public static String describe(Throwable failure) {
        Throwable cause = failure.getCause();
        String message = failure.getMessage();
        boolean onlyWraps = failure instanceof ExecutionException
                || failure instanceof CompletionException
                || message == null
                || message.equals(String.valueOf(cause));
        if (cause != null && onlyWraps) {
            return describe(cause);
        }
        if (failure instanceof NoSuchFileException) {
            return message + ": no such file or folder";
        }
        if (failure instanceof AccessDeniedException) {
            return message + ": permission denied";
        }
        if (failure instanceof FileAlreadyExistsException) {
            return message + ": a file is in the way";
        }
        if (message == null
                || failure instanceof NullPointerException
                || failure instanceof IndexOutOfBoundsException) {
            return "internal error: " + failure + " (HALYARD_TRACE=1 shows where)";
        }
        boolean saysCause = cause == null || message.contains(String.valueOf(cause.getMessage()));
        return cause == null || saysCause ? message : message + ": " + describe(cause);
    }
}
