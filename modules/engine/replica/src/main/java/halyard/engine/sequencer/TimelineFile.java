package halyard.engine.sequencer;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.Loop;
import halyard.runtime.Worker;
import halyard.shardprotocol.Stamp;
import halyard.shardprotocol.StampTimeline;
import halyard.shardprotocol.StampTimeline.Sighting;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Carries a {@link StampTimeline} over a restart. Each sighting is true by itself and has its own checksum, so a torn or
 * lost file only proves less.
 */
final class TimelineFile {
    private static final String NAME = "timeline";

    // A record's fields.
    private static final int CLOCK_ID = 0;
    private static final int CLOCK_NS = 8;
    private static final int MICROS = 16;
    private static final int EPOCH = 24;
    private static final int CHECKSUM = 28;
    private static final int RECORD_LENGTH = 32;

    private final Disk disk;
    private final long shardMark;
    private final long clockId;
    private final StampTimeline timeline;
    private final Worker worker;
    private boolean hasChanged;
    private boolean isWriting;
    private int syncedEpoch;

    TimelineFile(Loop loop, Disk disk, long shardMark, StampTimeline timeline) {
        this.disk = disk;
        this.shardMark = shardMark;
        this.timeline = timeline;
        clockId = loop.clockId();
        worker = loop.worker("timeline");
    }

    /** Blocks. Nothing says for how long a machine was off, so that time counts as none, which errs towards early. */
    void load(int lastEpoch, long nowNs) {
        if (!disk.list().contains(NAME)) {
            return;
        }
        ByteBuffer bytes = ByteBuffer.allocate(StampTimeline.MAX_SIGHTINGS * RECORD_LENGTH);
        try (DiskFile file = disk.openToRead(NAME)) {
            file.read(0, bytes);
        }
        var found = new ArrayList<Sighting>();
        long foundClockId = 0;
        for (int at = 0; at < bytes.capacity(); at += RECORD_LENGTH) {
            ByteBuffer record =
                    ByteBuffer.wrap(bytes.array(), at, RECORD_LENGTH).slice();
            if (record.getInt(CHECKSUM) == checksumOf(record)
                    && record.getInt(EPOCH) <= lastEpoch
                    && (found.isEmpty() || record.getLong(CLOCK_ID) == foundClockId)) {
                foundClockId = record.getLong(CLOCK_ID);
                found.add(new Sighting(
                        record.getLong(CLOCK_NS), new Stamp(record.getInt(EPOCH), record.getLong(MICROS))));
            }
        }
        found.sort(Comparator.comparingLong(Sighting::clockNs));
        long shiftNs = found.isEmpty() || foundClockId == clockId
                ? 0
                : nowNs - found.get(found.size() - 1).clockNs();
        found.forEach(each -> timeline.note(each.stamp().epoch(), each.stamp().micros(), each.clockNs() + shiftNs));
    }

    void onChanged() {
        hasChanged = true;
    }

    /** Only an epoch's first sighting is worth a sync, since it implies most of the later ones. */
    void work() {
        if (hasChanged && !isWriting) {
            hasChanged = false;
            isWriting = true;
            List<Sighting> sightings = timeline.sightings();
            int epoch = sightings.get(sightings.size() - 1).stamp().epoch();
            boolean syncs = epoch != syncedEpoch;
            syncedEpoch = epoch;
            worker.run(() -> write(sightings, syncs), () -> isWriting = false);
        }
    }

    private void write(List<Sighting> sightings, boolean syncs) {
        ByteBuffer bytes = ByteBuffer.allocate(sightings.size() * RECORD_LENGTH);
        for (Sighting sighting : sightings) {
            ByteBuffer record = ByteBuffer.allocate(RECORD_LENGTH)
                    .putLong(CLOCK_ID, clockId)
                    .putLong(CLOCK_NS, sighting.clockNs())
                    .putLong(MICROS, sighting.stamp().micros())
                    .putInt(EPOCH, sighting.stamp().epoch());
            bytes.put(record.putInt(CHECKSUM, checksumOf(record)));
        }
        try (DiskFile file = disk.open(NAME)) {
            file.write(0, bytes.flip());
            file.truncate(bytes.capacity());
            if (syncs) {
                file.sync();
                disk.syncFolder();
            }
        }
    }

    /** It covers the shard's mark, so another shard's file proves nothing here. */
    private int checksumOf(ByteBuffer record) {
        var checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(0, shardMark));
        checksum.update(record.slice(0, CHECKSUM));
        return (int) checksum.getValue();
    }
}
