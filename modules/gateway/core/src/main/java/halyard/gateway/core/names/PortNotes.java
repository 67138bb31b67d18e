package halyard.gateway.core.names;

import halyard.orders.ClientId;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps, within bounds, what one text port knows of its clients' IDs. It outlives the port's cores. */
public final class PortNotes {
    /** They only spare the primary its lookups. */
    private static final int MAX_FACTS = 32_768;
    /** Past this, a table that has more than its {@link #SURE_NOTES} forgets its own oldest. */
    private static final int MAX_NOTES = 131_072;

    private static final int SURE_NOTES = 64;
    private static final int SURE_NOTES_OF_A_FIRM = 1024;
    /** Of notes whose IDs have been used again, and which later notes may still be bound to. */
    private static final int MAX_REPLACED = 32_768;

    private static final int MAX_UNHEARD = 32_768;

    /** What an ack said of an ID. An operator's resume may give it up, so it holds only in its era. */
    record Fact(ClientId firstId, int era, long serial) {}

    final Map<SpelledId, Fact> facts = keepingTheLatest(MAX_FACTS);

    /** Stand-ins for IDs that requests have named, and that no request here has had. */
    final Map<SpelledId, RequestNote> unheard = keepingTheLatest(MAX_UNHEARD);

    private final Int2ObjectHashMap<Table> byFirm = new Int2ObjectHashMap<>();
    private final ArrayDeque<RequestNote> replaced = new ArrayDeque<>();
    private int noteCount;
    private long lastSerial;

    /** For one client of a firm. Only one that notes {@linkplain Notebook#noteForItself for itself} need keep it. */
    public Notebook notebookOf(int firm) {
        return new Notebook(this, byFirm.computeIfAbsent(firm, (int absent) -> new Table(SURE_NOTES_OF_A_FIRM)));
    }

    Table newTable() {
        return new Table(SURE_NOTES);
    }

    /** For a note that no ID leads to. */
    void keepAWhile(RequestNote note) {
        replaced.add(note);
        if (replaced.size() > MAX_REPLACED) {
            replaced.remove().drop();
        }
    }

    long nextSerial() {
        return ++lastSerial;
    }

    private static <V> Map<SpelledId, V> keepingTheLatest(int count) {
        return new LinkedHashMap<>() {
            @Override
            protected boolean removeEldestEntry(Map.Entry<SpelledId, V> eldest) {
                return size() > count;
            }
        };
    }

    /** The latest note of each ID that has had no ack, oldest first. */
    final class Table {
        private final Map<SpelledId, RequestNote> notes = new LinkedHashMap<>();
        private final int sureNotes;

        private Table(int sureNotes) {
            this.sureNotes = sureNotes;
        }

        boolean isEmpty() {
            return notes.isEmpty();
        }

        @Nullable
        RequestNote get(SpelledId id) {
            return notes.get(id);
        }

        void put(RequestNote note) {
            retire(note.own);
            notes.put(note.own, note);
            if (++noteCount > MAX_NOTES && notes.size() > sureNotes) {
                RequestNote oldest = notes.values().iterator().next();
                take(oldest.own);
                oldest.drop();
            }
        }

        /** The ID no longer leads to its note, though the references so far do. */
        void retire(SpelledId id) {
            RequestNote note = take(id);
            if (note != null) {
                keepAWhile(note);
            }
        }

        @Nullable
        RequestNote take(SpelledId id) {
            RequestNote note = notes.remove(id);
            noteCount -= note == null ? 0 : 1;
            return note;
        }

        void clear() {
            while (!notes.isEmpty()) {
                retire(notes.keySet().iterator().next());
            }
        }
    }
}
