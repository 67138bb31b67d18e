package halyard.engine.matcher;

import halyard.book.memory.SessionBytes;
import halyard.book.memory.SessionRows;
import halyard.book.memory.SessionRows.Column;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.EncodedLists;
import halyard.orders.GuardMarks;
import halyard.orders.MalformedDataException;
import halyard.orders.SessionKey;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntObjConsumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Each session's {@link SessionRecord}, packed into the books' pages. A firm's session 0 also stands for the firm, as in a drop copy.
 * Reports' positions are only bounds, since a checkpoint before format 6 lacks them. So replicas may differ, and no hash covers them.
 */
public final class SessionRecords {
    private final SessionRows rows;
    private final SessionBytes encodedValues;
    private final List<View> views = new ArrayList<>();
    private long stamp = 1;
    private long hash;
    /** Null until it is needed, since it takes pages of its own. */
    private @Nullable EarlierValues earlier;

    public SessionRecords(SessionRows rows) {
        this.rows = rows;
        encodedValues = new SessionBytes(rows);
    }

    public SessionRecord of(int session, long position) {
        return of(session, position, List.of());
    }

    private SessionRecord withEarlierValues(int session, long position) {
        return of(session, position, earlier == null ? List.of() : earlier.of(session));
    }

    private SessionRecord of(int session, long position, List<SessionRecord.Stored> earlierValues) {
        var values = new ArrayList<>(earlierValues);
        values.addAll(valuesOf(session).values());
        // Those notes were the only actions that a session 0 ever had.
        boolean hasNotes = rows.get(firmOf(session), Column.REPORT_NUMBER) > 0;
        return new SessionRecord(
                position,
                rows.get(session, Column.REPORT_NUMBER),
                rows.get(session, Column.REPORT_POSITION),
                hasNotes,
                values,
                guardMarksOf(session),
                false);
    }

    long generationOf(int session) {
        return rows.get(session, Column.GENERATION);
    }

    GuardMarks guardMarksOf(int session) {
        return new GuardMarks(
                rows.get(session, Column.GUARD_MARK),
                rows.get(session, Column.LASTING_GUARD_MARK),
                rows.get(session, Column.HOLDERS_ORDER),
                rows.get(session, Column.SHARERS_ORDER));
    }

    /** Call it once the order has been matched. Its report has then shown the record to every view. */
    void noteUntiedOrder(Action order, long position) {
        rows.noteUntiedOrder(order.session, order.isShared, position);
        if (order.releases) {
            markGuard(order.session, GuardMarks.Kind.ofRelease(order), position);
        }
    }

    public void markGuard(int session, GuardMarks.Kind kind, long mark) {
        beforeChange(session);
        rows.set(session, kind == GuardMarks.Kind.LASTING ? Column.LASTING_GUARD_MARK : Column.GUARD_MARK, mark);
    }

    public long nextReportNumber(int session, long position) {
        long number = rows.countReport(session, position, stamp);
        if (number != 0) {
            return number;
        }
        beforeChange(session);
        return rows.countReport(session, position, stamp);
    }

    /** The firm's drop copies and pages of fills still have it. */
    void noteWithheldReport(int session, long position) {
        restamp(firmOf(session));
        rows.set(firmOf(session), Column.REPORT_POSITION, position);
    }

    /** Returns false, having done nothing, unless the value is its slot's next. */
    public boolean set(SessionRecord.Stored stored) {
        SessionValue value = stored.value();
        SessionRecord.Stored last = valuesOf(value.session()).get(value.slot());
        SessionValue next = value.after(last == null ? 0 : last.value().version());
        if (next != null) {
            restore(new SessionRecord.Stored(next, stored.position(), stored.epoch(), stored.timeMicros()));
        }
        return next != null;
    }

    void onNotesCopied(int firm) {
        beforeChange(SessionKey.of(firm, 0));
        rows.set(SessionKey.of(firm, 0), Column.REPORT_NUMBER, 0);
    }

    /** Covers the values. It is 0 when there are none, as before format 6. */
    public long hash() {
        return hash + (earlier == null ? 0 : earlier.hash());
    }

    public void forEach(long position, IntObjConsumer<SessionRecord> reader) {
        view(position, reader).advance(Integer.MAX_VALUE);
    }

    public View view(long position, IntObjConsumer<SessionRecord> reader) {
        var view = new View(position, reader, ++stamp);
        views.add(view);
        return view;
    }

    /** Takes a record from a checkpoint. */
    public void restore(int session, SessionRecord record) {
        if (session < 0) {
            throw new MalformedDataException("there is no session " + session);
        }
        beforeChange(session);
        rows.set(session, Column.REPORT_NUMBER, record.reportNumber());
        raiseLastReport(session, record.lastReportPosition());
        raiseLastReport(firmOf(session), record.lastReportPosition());
        rows.set(session, Column.GUARD_MARK, record.guardMarks().decided());
        rows.set(session, Column.LASTING_GUARD_MARK, record.guardMarks().lasting());
        rows.set(session, Column.HOLDERS_ORDER, record.guardMarks().holdersOrder());
        rows.set(session, Column.SHARERS_ORDER, record.guardMarks().sharersOrder());
        record.values().forEach(this::restore);
    }

    private void restore(SessionRecord.Stored stored) {
        SessionValue value = stored.value();
        int session = value.session();
        beforeChange(session);
        Map<SessionValue.Slot, SessionRecord.Stored> values = valuesOf(session);
        SessionRecord.Stored last = values.put(value.slot(), stored);
        encodedValues.set(session, EncodedLists.encode(values.values(), SessionRecord.Stored::write));
        hash += hashOf(stored) - (last == null ? 0 : hashOf(last));
        if (last != null && value.slot() == SessionValue.Slot.FAILED_IDS) {
            earlier = earlier == null ? new EarlierValues(rows) : earlier;
            earlier.add(last);
        }
        // The sequencer reads these meanwhile, and relies on their order.
        if (value.slot() == SessionValue.Slot.GENERATION) {
            rows.set(session, Column.GENERATION_POSITION, stored.position());
            rows.set(session, Column.GENERATION, value.version());
        } else if (value.slot() == SessionValue.Slot.RANK) {
            rows.set(session, Column.RANK, value.version());
        }
    }

    private Map<SessionValue.Slot, SessionRecord.Stored> valuesOf(int session) {
        var values = new EnumMap<SessionValue.Slot, SessionRecord.Stored>(SessionValue.Slot.class);
        byte[] bytes = encodedValues.get(session);
        ByteReader in = new ByteReader().wrap(new UnsafeBuffer(bytes), 0, bytes.length);
        while (in.hasMore()) {
            SessionRecord.Stored stored = SessionRecord.Stored.read(in);
            values.put(stored.value().slot(), stored);
        }
        return values;
    }

    private void beforeChange(int session) {
        restamp(session);
        restamp(firmOf(session));
    }

    private void restamp(int session) {
        if (rows.get(session, Column.STAMP) != stamp) {
            for (int i = 0; i < views.size(); i++) {
                views.get(i).deliver(session);
            }
            rows.set(session, Column.STAMP, stamp);
        }
    }

    private void raiseLastReport(int session, long position) {
        rows.set(session, Column.REPORT_POSITION, Math.max(rows.get(session, Column.REPORT_POSITION), position));
    }

    private static int firmOf(int session) {
        return SessionKey.of(SessionKey.firm(session), 0);
    }

    private static long hashOf(SessionRecord.Stored stored) {
        return EarlierValues.checksumOf(EncodedLists.encode(List.of(stored), SessionRecord.Stored::write));
    }

    /** Delivers each record once, as it was when the view was opened: in its turn, or else just before it changes. */
    public final class View {
        private final long position;
        private final IntObjConsumer<SessionRecord> reader;
        private final long ownStamp;
        private int next = rows.after(SessionRows.END);

        private View(long position, IntObjConsumer<SessionRecord> reader, long ownStamp) {
            this.position = position;
            this.reader = reader;
            this.ownStamp = ownStamp;
        }

        /** Looks at up to {@code budget} more. Returns true, and ends the view, once nothing more will be delivered. */
        public boolean advance(int budget) {
            for (int i = 0; i < budget && next != SessionRows.END; i++, next = rows.after(next)) {
                deliver(next);
                i += earlier == null ? 0 : earlier.of(next).size();
            }
            if (next == SessionRows.END) {
                views.remove(this);
            }
            return next == SessionRows.END;
        }

        private void deliver(int session) {
            long changed = rows.get(session, Column.STAMP);
            if (session >= next && changed != 0 && changed < ownStamp) {
                reader.accept(session, withEarlierValues(session, position));
            }
        }
    }
}
