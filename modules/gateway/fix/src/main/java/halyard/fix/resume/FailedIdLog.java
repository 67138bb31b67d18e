package halyard.fix.resume;

import static halyard.orders.SessionValue.Slot.FAILED_IDS;

import halyard.fix.session.SessionContext;
import halyard.gateway.core.names.Notebook;
import halyard.gateway.core.names.RequestNote;
import halyard.gateway.core.names.SpelledId;
import halyard.gateway.core.queries.SessionRecords;
import halyard.orders.ClientId;
import halyard.orders.SessionKey;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import halyard.venue.Instrument;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A session's {@link FailedId}s on one shard. They are written a page at a time, and the shard keeps the latest pages. */
final class FailedIdLog {
    private static final int MAX_WAITING = 256;
    private static final int MAX_EARLY = 1024;
    private static final long RETRY_NS = 50_000_000;

    /** A request whose ID may mean something else than the pages say. */
    private record Use(
            SpelledId own,
            int instrument,
            long number,
            @Nullable RequestNote note) {}

    /**
     * @param text begins with the numbers of the page that it pushes out, since no mark may follow to ask for those
     * @param numbers of its own requests
     */
    private record Page(String text, MessageRange numbers) {}

    private final SessionContext context;
    private final int shard;
    private final FailedIds all;
    private final SessionRecords records;
    private final Map<SpelledId, Use> waiting = new LinkedHashMap<>();

    /** Latest first. */
    private final ArrayDeque<Page> pages = new ArrayDeque<>();

    /** Of requests that came before it was read. */
    private final List<RequestNote> earlyNotes = new ArrayList<>();

    private boolean isClosed;
    private boolean isRead;
    private boolean isWritable;
    private boolean isAsking;
    private boolean owesLatestPage;
    private long version;
    private long dueNs = Long.MIN_VALUE;

    /** When to look again at requests whose orders were in doubt. */
    private long lookNs = Long.MIN_VALUE;

    FailedIdLog(SessionContext context, int shard, FailedIds all) {
        this.context = context;
        this.shard = shard;
        this.all = all;
        records = context.core().shards[shard].records;
    }

    /** Notes at this port what earlier connections have stored. Returns whether that is done. */
    boolean read(SessionRecord atLogon, long markPosition) {
        all.placeUnlisted();
        isRead |= context.logon().dropCopy() || atLogon.in(FAILED_IDS) == null;
        if (!isRead && mayAsk()) {
            isAsking = true;
            records.readWithEarlier(key(), record -> {
                isAsking = false;
                if (record == null || record.position() < atLogon.position()) {
                    pause(RETRY_NS);
                } else {
                    inherit(record, markPosition);
                }
                context.stir().run();
            });
        }
        if (isRead) {
            earlyNotes.clear();
        }
        return isRead;
    }

    /** The shard's level may be raised while the session is logged on. */
    void onRecord(SessionRecord record) {
        isWritable = record.namesHolders();
    }

    boolean isRead() {
        return isRead;
    }

    boolean has(SpelledId own, int instrument) {
        return (!waiting.isEmpty() && waiting.containsKey(own)) || hasStored(own.account(), instrument, own.id());
    }

    boolean hasStored(int account, int instrument, ClientId id) {
        return !pages.isEmpty()
                && !fromLatestEntry(FailedId.key(account, instrument, id)).isEmpty();
    }

    void add(SpelledId own, int instrument, long number, @Nullable RequestNote note) {
        waiting.put(own, new Use(own, instrument, number, note));
        if (waiting.size() > MAX_WAITING) {
            Use oldest = waiting.values().iterator().next();
            waiting.remove(oldest.own);
            all.onUnstored(new MessageRange(oldest.number, oldest.number));
        }
        lookNs = Long.MIN_VALUE;
        context.stir().run();
    }

    void onNoted(RequestNote note) {
        if (!isRead && earlyNotes.size() < MAX_EARLY) {
            earlyNotes.add(note);
        }
    }

    void onClosed() {
        isClosed = true;
        lookNs = Long.MIN_VALUE;
    }

    LongStream waitingNumbers() {
        return waiting.values().stream().mapToLong(Use::number);
    }

    boolean hasWork() {
        boolean hasNews =
                owesLatestPage || (!waiting.isEmpty() && context.core().awakeNs() >= lookNs);
        return hasNews && isRead && isWritable && mayAsk();
    }

    boolean isSettled() {
        return !isAsking && !(isRead && owesAny());
    }

    boolean owesAny() {
        return (isWritable || !isRead) && (owesLatestPage || !waiting.isEmpty());
    }

    void onFullDisk() {
        if (isRead) {
            pause(Marks.FULL_DISK_PERIOD_NS);
        }
    }

    /** While writes succeed, it goes on by itself. */
    void write() {
        if (!hasWork()) {
            return;
        }
        if (!owesLatestPage) {
            fillPage();
        }
        if (owesLatestPage) {
            isAsking = true;
            var value = new SessionValue(key(), FAILED_IDS, version + 1, pages.element().text);
            records.write(value, record -> onAnswer(value, record));
        }
    }

    private void onAnswer(SessionValue value, @Nullable SessionRecord record) {
        isAsking = false;
        if (record == null) {
            pause(RETRY_NS);
        } else if (record.versionOf(FAILED_IDS) < value.version()) {
            onFullDisk();
        } else {
            version = record.versionOf(FAILED_IDS);
            owesLatestPage =
                    !value.equals(Objects.requireNonNull(record.in(FAILED_IDS)).value());
            isWritable &= !(isClosed && owesLatestPage); // It must not overrule a later connection's page.
        }
        write();
        context.stir().run();
    }

    private void fillPage() {
        long nowNs = context.server().loop.recentNanoTime();
        MessageRange pushedOut = pages.size() < SessionValue.MAX_KEPT ? MessageRange.NONE : pages.getLast().numbers;
        var text = new StringBuilder(pushedOut.text());
        MessageRange numbers = MessageRange.NONE;
        for (var each = waiting.values().iterator(); each.hasNext(); ) {
            Use use = each.next();
            if (use.note != null && use.note.isAcked(nowNs)) {
                each.remove(); // A sequenced use counts before any entry.
                continue;
            }
            boolean isAwaited =
                    use.note != null && use.note.isAmendment() && awaitsOrderOf(use.note, use.instrument, nowNs);
            ClientId firstId = use.note != null && use.note.isAmendment() ? use.note.firstId(nowNs) : new ClientId();
            var entry = new FailedId(
                    use.own.account(), use.instrument, use.own.id(), firstId == null ? new ClientId() : firstId);
            if (!isStored(entry)) {
                if (text.length() + entry.text().length() > SessionValue.MAX_TEXT_LENGTH) {
                    break;
                }
                text.append(entry.text());
                numbers = numbers.with(new MessageRange(use.number, use.number));
            } else if (!isAwaited) {
                each.remove();
                if (firstId == null) {
                    all.onUnstored(new MessageRange(use.number, use.number));
                }
            }
        }
        owesLatestPage = !numbers.equals(MessageRange.NONE);
        if (owesLatestPage) {
            addPage(new Page(text.toString(), numbers));
        } else {
            lookNs = context.core().awakeNs() + RETRY_NS;
        }
    }

    private boolean awaitsOrderOf(RequestNote note, int instrument, long nowNs) {
        return note.firstId(nowNs) == null
                && (!context.core().canReach(shard)
                        || context.core().shards[shard].names.checkAgain(note, instrument));
    }

    private void addPage(Page page) {
        pages.addFirst(page);
        if (pages.size() > SessionValue.MAX_KEPT) {
            all.onUnstored(pages.removeLast().numbers);
        }
    }

    private boolean isStored(FailedId entry) {
        String latest = fromLatestEntry(entry.key());
        return latest.isEmpty() ? entry.firstId().isEmpty() : latest.startsWith(entry.text());
    }

    /** The rest of its page, or nothing if there is none. */
    private String fromLatestEntry(String key) {
        for (Page page : pages) {
            int start = page.text.indexOf(key);
            if (start >= 0) {
                return page.text.substring(start);
            }
        }
        return "";
    }

    private void inherit(SessionRecord record, long markPosition) {
        isRead = true;
        version = record.versionOf(FAILED_IDS);
        Notebook notebook = context.server()
                .sharedCaches
                .notes
                .notebookOf(context.login().firm().id());
        List<SessionRecord.Stored> stored = record.allIn(FAILED_IDS);
        var seen = new HashSet<String>();
        var firstIds = new HashMap<SpelledId, ClientId>();
        var beforeLogon = new MessageRange(1, context.logon().number() - 1);
        for (int i = stored.size() - 1; i >= 0; i--) {
            SessionRecord.Stored page = stored.get(i);
            pages.addLast(new Page(page.value().text(), beforeLogon));
            if (page.position() > markPosition && !context.logon().resets()) {
                all.onUnstored(MessageRange.parse(page.value().text()));
            }
            for (FailedId entry : FailedId.parseAll(page.value().text())) {
                Instrument instrument = context.core().instruments().byId(entry.instrument());
                if (instrument != null && seen.add(entry.key())) {
                    var own = new SpelledId(entry.account(), instrument.symbol(), entry.id());
                    ClientId firstId = entry.firstId().isEmpty() ? null : entry.firstId();
                    notebook.noteFromElsewhere(context.core(), own, firstId, page.position());
                    if (firstId != null) {
                        firstIds.put(own, firstId);
                    }
                }
            }
        }
        notebook.bindToStored(context.core(), earlyNotes, firstIds);
    }

    private boolean mayAsk() {
        return !isAsking && context.core().awakeNs() >= dueNs;
    }

    private void pause(long forNs) {
        dueNs = Math.max(dueNs, context.core().awakeNs() + forNs);
    }

    private int key() {
        return SessionKey.of(context.login().firm().id(), context.logon().session());
    }
}
