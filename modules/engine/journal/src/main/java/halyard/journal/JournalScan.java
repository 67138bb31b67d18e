package halyard.journal;

import org.agrona.DirectBuffer;

/** Walks the intact, chained batches on a disk: those in a journal's files, and those in the commit log. Blocks. */
final class JournalScan {
    private final DiskWindow window;
    private final LoggedBatches.Tagged logged;
    private final Batch checker;
    private final ReplicaIdentity owner;
    private Anchor end = Anchor.ORIGIN;
    private boolean filed;
    private boolean inTheLog;
    private int batch;

    JournalScan(DiskWindow window, LoggedBatches.Tagged logged, Batch checker, ReplicaIdentity owner) {
        this.owner = owner;
        this.window = window;
        this.logged = logged;
        this.checker = checker;
    }

    void seek(Anchor anchor) {
        end = anchor;
    }

    /** Moves to the next batch, if there is one. Where the two differ the log is right: a file may hold an old tail. */
    boolean next() {
        int inLog = chained(logged.buffer(), logged.find(end.offset()));
        int inFile = window.find(end.offset(), checker);
        if (inFile < 0 && (inLog < 0 || !window.covers(end.offset(), Batch.length(logged.buffer(), inLog)))) {
            window.aimAt(end.offset());
            window.read();
            inFile = window.find(end.offset(), checker);
        }
        inFile = chained(window.buffer(), inFile);
        filed = inLog < 0
                || (inFile >= 0 && Batch.checksum(window.buffer(), inFile) == Batch.checksum(logged.buffer(), inLog));
        inTheLog = inLog >= 0;
        batch = filed ? inFile : inLog;
        if (batch < 0) {
            return false;
        }
        DirectBuffer bytes = buffer();
        end = new Anchor(
                end.offset() + Batch.length(bytes, batch), Batch.checksum(bytes, batch), Batch.epoch(bytes, batch));
        return true;
    }

    /** Whether the journal's own files have the batch. */
    boolean isFiled() {
        return filed;
    }

    boolean isLogged() {
        return inTheLog;
    }

    DirectBuffer buffer() {
        return filed ? window.buffer() : logged.buffer();
    }

    int batch() {
        return batch;
    }

    Anchor end() {
        return end;
    }

    private int chained(DirectBuffer buffer, int found) {
        return found >= 0 && Batch.follows(buffer, found, end.offset(), end.checksum(), owner) ? found : -1;
    }
}
