package halyard.engine.matcher;

import halyard.orders.EncodedLists;
import halyard.orders.SessionKey;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import halyard.orders.SparseLongs;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.IntObjConsumer;

/** Each session's {@link SessionRecord}. A firm's session 0 also stands for the firm, as in a drop copy. */
public final class SessionRecords {

    private final IntHashSet known = new IntHashSet();

    /**
     * For each session, its last report's number and then that report's position. Positions are only bounds, since a checkpoint before
     * format 6 lacks them. So replicas may differ, and no hash covers them.
     */
    private final SparseLongs lastReports = new SparseLongs();

    private final Int2ObjectHashMap<Map<SessionValue.Slot, SessionRecord.Stored>> values = new Int2ObjectHashMap<>();
    private long hash;

    public SessionRecord of(int session, long position) {
        // Those notes were the only actions that a session 0 ever had.
        boolean hasNotes = lastReports.get(numberKey(firmOf(session))) > 0;
        List<SessionRecord.Stored> stored =
                List.copyOf(values.getOrDefault(session, Map.of()).values());
        return new SessionRecord(
                position, lastReports.get(numberKey(session)), lastReports.get(positionKey(session)), hasNotes, stored);
    }

    public long nextReportNumber(int session, long position) {
        int slot = lastReports.slotOf(numberKey(session));
        long number = lastReports.getAt(slot) + 1;
        lastReports.setAt(slot, number);
        lastReports.setAt(slot + 1, position);
        lastReports.set(positionKey(firmOf(session)), position);
        if (number == 1) {
            know(session);
        }
        return number;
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
        known.forEachInt(session -> reader.accept(session, of(session, position)));
    }

    /** Takes a record from a checkpoint. */
    public void restore(int session, SessionRecord record) {
        know(session);
        lastReports.set(numberKey(session), record.reportNumber());
        raiseLastReport(session, record.lastReportPosition());
        raiseLastReport(firmOf(session), record.lastReportPosition());
        record.values().forEach(this::restore);
    }

    private void restore(SessionRecord.Stored stored) {
        int session = stored.value().session();
        know(session);
        SessionRecord.Stored last = values.computeIfAbsent(
                        session, (int unused) -> new EnumMap<>(SessionValue.Slot.class))
                .put(stored.value().slot(), stored);
        hash += hashOf(stored) - (last == null ? 0 : hashOf(last));
    }

    private void know(int session) {
        known.add(session);
        known.add(firmOf(session));
    }

    private void raiseLastReport(int session, long position) {
        lastReports.set(positionKey(session), Math.max(lastReports.get(positionKey(session)), position));
    }

    private static int numberKey(int session) {
        return 2 * session;
    }

    private static int positionKey(int session) {
        return 2 * session + 1;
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
