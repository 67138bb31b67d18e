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
    final Archiver archiver;
    final Backfill backfill;
    final ArchiveProof archiveProof;

    private final ArchiveScrub archiveScrub;
    private final Lane stubLister;
    private final int segmentBytes;
    private final List<Lane> archiveLanes;
    private volatile boolean archiveHung;

    EventLog(Storage storage, long syncedOffset) {
        segments = new Segments(storage);
        tail = new Tail(storage, segments.recover(syncedOffset));
        writer = new LogWriter(storage, segments, tail);
        repair = new LogRepair(storage, segments, tail, writer);
        pages = new PageReads(storage, segments, tail, repair);
        archiver = new Archiver(storage, segments, repair);
        backfill = new Backfill(storage, segments);
        stubLister = new Lane(storage, "stubs", segments.stubs::makeList, damage -> {});
        segmentBytes = storage.settings.segmentBytes();
        archiveScrub = new ArchiveScrub(storage, segments, repair);
        archiveProof = new ArchiveProof(storage, segments);
        archiveLanes = storage.archiveLanes;
    }

    void append(DirectBuffer buffer, int offset, int length) {
        tail.append(buffer, offset, length);
        writer.startIfDue();
    }

    /** All of it must be durable. */
    void skip(Missing stretch) {
        tail.skipTo(stretch.end());
        writer.skipTo(stretch.end());
        backfill.begin(stretch);
    }

    boolean isArchiveFailing() {
        return archiver.isFailing() || archiveScrub.isFailing();
    }

    boolean isArchiveHung() {
        return archiveHung;
    }

    /** Returns the next deadline. */
    long work(long nowNs, Runs runs) {
        if (backfill.isRecorded()) {
            writer.work(nowNs);
        }
        pages.work(nowNs);
        repair.work(nowNs);
        archiveProof.work(nowNs);
        watchArchive(nowNs);
        if (!stubLister.isBusy() && segments.stubs.isListDue()) {
            stubLister.start();
        }
        if (segments.missing().length() > 0) {
            backfill.work(isAheadOfIndexOrArchive(runs));
        }
        return Math.min(archiver.work(nowNs, tail.end(), runs), archiveScrub.work(nowNs));
    }

    private boolean isAheadOfIndexOrArchive(Runs runs) {
        return segments.missing().start() - runs.coveredFrom(0) > segmentBytes
                || (archiver.isBehindBackfill(tail.end()) && !archiveHung);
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
