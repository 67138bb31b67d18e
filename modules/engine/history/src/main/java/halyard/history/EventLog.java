package halyard.history;

import org.agrona.DirectBuffer;

/** The parts of the log, opened together. */
final class EventLog {
    final Segments segments;
    final Tail tail;
    final LogWriter writer;
    final LogRepair repair;
    final PageReads pages;

    EventLog(Storage storage, long syncedOffset) {
        segments = new Segments(storage);
        tail = new Tail(storage, segments.recover(syncedOffset));
        writer = new LogWriter(storage, segments, tail);
        repair = new LogRepair(storage, segments, tail, writer);
        pages = new PageReads(storage, segments, tail, repair);
    }

    void append(DirectBuffer buffer, int offset, int length) {
        tail.append(buffer, offset, length);
        writer.startIfDue();
    }

    void work(long nowNs) {
        writer.work(nowNs);
        pages.work();
        repair.work(nowNs);
    }
}
