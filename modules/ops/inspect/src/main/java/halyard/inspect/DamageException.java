package halyard.inspect;

import java.nio.file.Path;

/** A replica's files are not as it wrote them. */
public final class DamageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The message without the folder's name. */
    final String finding;

    DamageException(Path folder, String finding) {
        super(folder + ": " + finding);
        this.finding = finding;
    }
}
