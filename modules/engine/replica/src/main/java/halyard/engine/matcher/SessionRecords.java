package halyard.engine.matcher;

import halyard.orders.EncodedLists;
import halyard.orders.SessionKey;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntObjConsumer;
import org.jspecify.annotations.Nullable;

/** Each session's {@link SessionRecord}. A firm's session 0 also stands for the firm, as in a drop copy. */
public final class SessionRecords {
    private static final class Entry {
        /** That of its firm's session 0. */
        final Entry firm;

        long reportNumber;
        /** Only a bound, since a checkpoint before format 6 lacks it. So replicas may differ, and no hash covers it. */
        long lastReportPosition;

        Entry(@Nullable Entry firm) {
            this.firm = firm == null ? this : firm;
        }
    }

    private final Int2ObjectHashMap<Entry> entries = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Map<SessionValue.Slot, SessionRecord.Stored>> values = new Int2ObjectHashMap<>();
    private final Entry absent = new Entry(null);
    private long hash;

    public SessionRecord of(int session, long position) {
        Entry entry = entries.getOrDefault(session, absent);
        // Those notes were the only actions that a session 0 ever had.
        boolean hasNotes = entries.getOrDefault(firmOf(session), absent).reportNumber > 0;
        List<SessionRecord.Stored> stored =
                List.copyOf(values.getOrDefault(session, Map.of()).values());
        return new SessionRecord(position, entry.reportNumber, entry.lastReportPosition, hasNotes, stored);
    }

    public long nextReportNumber(int session, long position) {
        Entry entry = entryOf(session);
        entry.lastReportPosition = position;
        entry.firm.lastReportPosition = position;
        return ++entry.reportNumber;
    }

    /** Does nothing unless the value is its slot's next. */
    public void set(SessionRecord.Stored stored) {
        SessionValue value = stored.value();
        SessionRecord.Stored last =
                values.getOrDefault(value.session(), Map.of()).get(value.slot());
        SessionValue next = value.after(last == null ? 0 : last.value().version());
        if (next != null) {
            restore(new SessionRecord.Stored(next, stored.position(), stored.epoch(), stored.timeMicros()));
        }
    }

    /** With the ranks. */
    public List<SessionValue> generations() {
        return values.values().stream()
                .flatMap(slots -> Stream.of(slots.get(SessionValue.Slot.GENERATION), slots.get(SessionValue.Slot.RANK)))
                .filter(Objects::nonNull)
                .map(SessionRecord.Stored::value)
                .toList();
    }

    /** Covers the values. It is 0 when there are none, as before format 6. */
    public long hash() {
        return hash;
    }

    public void forEach(long position, IntObjConsumer<SessionRecord> reader) {
        entries.forEachInt((session, entry) -> reader.accept(session, of(session, position)));
    }

    /** Takes a record from a checkpoint. */
    public void restore(int session, SessionRecord record) {
        Entry entry = entryOf(session);
        entry.reportNumber = record.reportNumber();
        entry.lastReportPosition = Math.max(entry.lastReportPosition, record.lastReportPosition());
        entry.firm.lastReportPosition = Math.max(entry.firm.lastReportPosition, record.lastReportPosition());
        record.values().forEach(this::restore);
    }

    private void restore(SessionRecord.Stored stored) {
        int session = stored.value().session();
        entryOf(session);
        SessionRecord.Stored last = values.computeIfAbsent(
                        session, (int unused) -> new EnumMap<>(SessionValue.Slot.class))
                .put(stored.value().slot(), stored);
        hash += hashOf(stored) - (last == null ? 0 : hashOf(last));
    }

    private Entry entryOf(int session) {
        Entry entry = entries.get(session);
        return entry != null ? entry : add(session);
    }

    private Entry add(int session) {
        var entry = new Entry(session == firmOf(session) ? null : entryOf(firmOf(session)));
        entries.put(session, entry);
        return entry;
    }

    private static int firmOf(int session) {
        return SessionKey.of(SessionKey.firm(session), 0);
    }

    private static long hashOf(SessionRecord.Stored stored) {
        var checksum = new CRC32C();
        checksum.update(EncodedLists.encode(List.of(stored), SessionRecord.Stored::write));
        return checksum.getValue();
    }
}
