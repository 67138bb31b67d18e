package halyard.history;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/** The parts of the log, opened together. */
final class EventLog {
    private static final long HUNG_NS = TimeUnit.SECONDS.toNanos(5);

    final Segments segments;
    final Tail tail;
    final LogWriter writer;
    final LogRepair repair;
    final PageReads pages;
    final Recalls recalls;
    final Archiver archiver;

    private final ArchiveScrub archiveScrub;
    private final List<Lane> archiveLanes;
    private volatile boolean archiveHung;

    EventLog(Storage storage, long syncedOffset) {
        segments = new Segments(storage);
        tail = new Tail(storage, segments.recover(syncedOffset));
        writer = new LogWriter(storage, segments, tail);
        repair = new LogRepair(storage, segments, tail, writer);
        pages = new PageReads(storage, segments, tail, repair);
        recalls = new Recalls(storage, segments, repair);
        archiver = new Archiver(storage, segments, repair);
        archiveScrub = new ArchiveScrub(storage, segments, repair);
        archiveLanes = storage.archiveLanes;
    }

    void append(DirectBuffer buffer, int offset, int length) {
        tail.append(buffer, offset, length);
        writer.startIfDue();
    }

    boolean isArchiveFailing() {
        return archiver.isFailing() || archiveScrub.isFailing();
    }

    boolean isArchiveHung() {
        return archiveHung;
    }

    /** Returns the next deadline. */
    long work(long nowNs, long indexedEnd) {
        writer.work(nowNs);
        pages.work();
        repair.work(nowNs);
        recalls.work(nowNs);
        watchArchive(nowNs);
        return Math.min(archiver.work(nowNs, tail.end(), indexedEnd), archiveScrub.work(nowNs));
    }

    private void watchArchive(long nowNs) {
        boolean hung = false;
        for (int i = 0; i < archiveLanes.size(); i++) {
            hung |= archiveLanes.get(i).isBusySince(nowNs - HUNG_NS);
        }
        if (hung != archiveHung) {
            archiveHung = hung;
        }
    }
}
