package halyard.gateway.core.names;

import halyard.orders.ClientId;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps, within bounds, what one text port knows of its clients' IDs. It outlives the port's cores. */
public final class PortNotes {
    /** They only spare the primary its lookups. */
    private static final int MAX_FACTS = 32_768;
    /** Of notes beyond their tables' sure ones. Past this, the firm that has the most of them forgets some. */
    private static final int MAX_SURPLUS = 131_072;
    /** Spares most notes the search for that firm. */
    private static final int FORGOTTEN_TOGETHER = 256;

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
    private int surplus;
    private long lastSerial;

    /** For one client of a firm. Only one that notes {@linkplain Notebook#noteForItself for itself} need keep it. */
    public Notebook notebookOf(int firm) {
        return new Notebook(
                this, byFirm.computeIfAbsent(firm, (int absent) -> new Table(new Share(), SURE_NOTES_OF_A_FIRM)));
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

    private void makeRoom(long nowNs) {
        Share greediest = Collections.max(byFirm.values(), Comparator.comparingInt(table -> table.share.surplus)).share;
        Table largest = Collections.max(greediest.tablesWithSurplus, Comparator.comparingInt(Table::size));
        for (int i = 0; i < FORGOTTEN_TOGETHER && largest.size() > largest.sureNotes; i++) {
            largest.forgetOne(nowNs);
        }
    }

    private static <V> Map<SpelledId, V> keepingTheLatest(int count) {
        return new LinkedHashMap<>() {
            @Override
            protected boolean removeEldestEntry(Map.Entry<SpelledId, V> eldest) {
                return size() > count;
            }
        };
    }

    private static RequestNote oldestOf(Map<SpelledId, RequestNote> notes) {
        return notes.values().iterator().next();
    }

    /** What one firm and its clients hold. */
    private static final class Share {
        final Set<Table> tablesWithSurplus = new LinkedHashSet<>();
        int surplus;
    }

    /** The latest note of each ID that has had no ack, oldest first. */
    final class Table {
        private final Map<SpelledId, RequestNote> orders = new LinkedHashMap<>();
        private final Map<SpelledId, RequestNote> amendments = new LinkedHashMap<>();
        private final Share share;
        private final int sureNotes;

        private Table(Share share, int sureNotes) {
            this.share = share;
            this.sureNotes = sureNotes;
        }

        Table newOfAClient() {
            return new Table(share, SURE_NOTES);
        }

        boolean isEmpty() {
            return size() == 0;
        }

        @Nullable
        RequestNote get(SpelledId id) {
            RequestNote order = orders.get(id);
            return order != null ? order : amendments.get(id);
        }

        void put(RequestNote note) {
            retire(note.own);
            (note.isAmendment() ? amendments : orders).put(note.own, note);
            if (size() > sureNotes) {
                share.tablesWithSurplus.add(this);
                share.surplus++;
                if (++surplus > MAX_SURPLUS) {
                    makeRoom(note.cameNs);
                }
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
            RequestNote order = orders.remove(id);
            RequestNote note = order != null ? order : amendments.remove(id);
            if (note != null && size() >= sureNotes) {
                share.surplus--;
                surplus--;
                if (size() == sureNotes) {
                    share.tablesWithSurplus.remove(this);
                }
            }
            return note;
        }

        void clear() {
            while (!isEmpty()) {
                retire(oldestOf(orders.isEmpty() ? amendments : orders).own);
            }
        }

        private int size() {
            return orders.size() + amendments.size();
        }

        /** A failed order goes first, since its ID leads to no order. */
        private void forgetOne(long nowNs) {
            boolean hasFailedOrder = !orders.isEmpty() && !oldestOf(orders).isBusy(nowNs);
            RequestNote oldest = oldestOf(hasFailedOrder || amendments.isEmpty() ? orders : amendments);
            take(oldest.own);
            oldest.drop();
        }
    }
}
