package halyard.admin;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Control;
import halyard.orders.SessionKey;
import halyard.orders.SessionRecord;
import halyard.orders.SessionRecord.Stored;
import halyard.orders.SessionValue;
import halyard.orders.SessionValue.Slot;
import halyard.orders.Setting;
import halyard.venue.Firm;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.collections.MutableLong;

/**
 * Releases before 0.3.0 kept FIX's marks and names in notes: cancels of nothing by a firm's session 0, whose other ID is
 * their text. This copies them into the sessions' records, where they fill only empty slots, so it is safe to repeat.
 */
public final class NoteCopier {
    /** A session's or a drop copy's mark and its count, or the claim of a number. */
    private static final Pattern ID = Pattern.compile("~fix\\.\\d+\\.([cn]?)(\\d{1,5})(\\.\\d+)?");

    private static final String CLAIM = "~n.";

    private record Place(int session, Slot slot) {}

    /** One shard's latest notes, and the firms that they are of. */
    private record Found(List<Integer> firms, Map<Place, Stored> notes) {}

    private final VenueOperator operator;

    public NoteCopier(VenueOperator operator) {
        this.operator = operator;
    }

    /** Failures are {@link ClusterException}s. */
    public void copy() {
        List<Found> byShard = operator.shards().stream().map(this::read).toList();
        List<Stored> owners = ownersIn(byShard);
        for (int shard : operator.shards()) {
            Stream<Stored> marks = byShard.get(shard).notes.values().stream()
                    .filter(note -> note.value().slot() != Slot.OWNER);
            operator.shard(shard)
                    .journalRepeatable(Stream.concat(owners.stream(), marks)
                            .map(Control.CopiedNote::new)
                            .toList());
        }
        // Only now, since one shard's notes may name the owners that another keeps.
        for (int shard : operator.shards()) {
            operator.shard(shard)
                    .journalRepeatable(byShard.get(shard).firms.stream()
                            .map(Control.NotesCopied::new)
                            .toList());
        }
    }

    /** It reads the history only as far as the last note. */
    private Found read(int index) {
        ShardRules shard = operator.shard(index);
        List<Integer> firms = Stream.concat(
                        operator.firms().stream().map(Firm::id),
                        shard.read().definitions().accounts().stream().map(Setting.Accounts::firm))
                .distinct()
                .toList();
        List<SessionRecord> records = shard.ask(link ->
                link.sessions(firms.stream().map(firm -> SessionKey.of(firm, 0)).toList()));
        var found = new Found(new ArrayList<>(), new LinkedHashMap<>());
        var unread = new MutableLong();
        for (int i = 0; i < firms.size(); i++) {
            if (records.get(i).firmHasFormerNotes()) {
                found.firms.add(firms.get(i));
                unread.addAndGet(records.get(i).reportNumber());
            }
        }
        var history = new ShardHistory(shard);
        var lastPosition = new MutableLong();
        history.find(1, found.firms.isEmpty() ? 0 : history.end(), event -> {
            int session = event.action.session;
            if (event.kind == EventKind.ACTION
                    && event.position > lastPosition.get()
                    && SessionKey.number(session) == 0
                    && found.firms.contains(SessionKey.firm(session))) {
                lastPosition.set(event.position);
                unread.decrement();
                add(event, found.notes);
            }
            return unread.get() == 0 ? found : null;
        });
        return found;
    }

    private static void add(EventReader note, Map<Place, Stored> notes) {
        Matcher id = ID.matcher(note.action.clientId.toString());
        if (!id.matches()) {
            return;
        }
        Slot slot = switch (id.group(1)) {
            case "n" -> Slot.OWNER;
            case "c" -> Slot.DROP_COPY_MARK;
            default -> Slot.FIX_MARK;
        };
        int session = SessionKey.of(SessionKey.firm(note.action.session), Integer.parseInt(id.group(2)));
        String text = note.action.refId.toString();
        var value = new SessionValue(session, slot, 1, text.startsWith(CLAIM) ? text.substring(CLAIM.length()) : text);
        notes.put(new Place(session, slot), new Stored(value, note.position, note.epoch, note.timeMicros));
    }

    /**
     * Release 0.1.0 moved its claims to any lower shard that got an instrument, so the lowest has the last word. Its sessions
     * with numbers have marks and no claim.
     */
    private static List<Stored> ownersIn(List<Found> byShard) {
        List<Stored> all =
                byShard.stream().flatMap(found -> found.notes.values().stream()).toList();
        Map<Integer, Stored> owners = new LinkedHashMap<>();
        all.stream()
                .filter(note -> note.value().slot() == Slot.OWNER)
                .forEach(claim -> owners.putIfAbsent(claim.value().session(), claim));
        for (Stored note : all) {
            int session = note.value().session();
            if (SessionKey.mayBeGivenToAName(SessionKey.number(session))) {
                var itself = new SessionValue(session, Slot.OWNER, 1, Integer.toString(SessionKey.number(session)));
                owners.putIfAbsent(session, new Stored(itself, note.position(), note.epoch(), note.timeMicros()));
            }
        }
        return List.copyOf(owners.values());
    }
}
