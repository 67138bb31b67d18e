package halyard.history;

import org.jspecify.annotations.Nullable;

/** A block of the log, or a page of a run, failed its checksum. */
final class DamageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The damaged run, or null if the damage is in the log. */
    final transient @Nullable Run run;
    /** The offset of the damaged block. */
    final long offset;
    /** Whether the block is merely in the archive, where this reader may not go. */
    final boolean archived;

    DamageException(long offset) {
        this(offset, false);
    }

    DamageException(long offset, boolean archived) {
        super("the block at offset " + offset + " of history is damaged");
        this.run = null;
        this.offset = offset;
        this.archived = archived;
    }

    DamageException(Run run) {
        super(run.name + " is damaged");
        this.run = run;
        this.offset = -1;
        this.archived = false;
    }
}
