package halyard.gateway.reports;

import halyard.gateway.base.BySession;
import halyard.orders.SessionKey;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The readers in a scan, indexed so that an event costs in proportion to those who want it. */
final class Audience {
    static final int ALL_FIRMS = -1;

    private static final List<Reader> NOBODY = List.of();

    private final BySession<Reader> reportsBySession = new BySession<>();
    private final Int2ObjectHashMap<List<Reader>> copiesByFirm = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<List<Reader>> eventReadersByFirm = new Int2ObjectHashMap<>();
    private final List<Reader> wholeFeeds = new ArrayList<>();
    private final Int2ObjectHashMap<List<Reader>> feedsByInstrument = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<List<Reader>> watchersByInstrument = new Int2ObjectHashMap<>();

    void add(Reader reader) {
        if (reader.isCopy) {
            tableOf(reader)
                    .computeIfAbsent(firmOf(reader), absent -> new ArrayList<>())
                    .add(reader);
        } else if (!reader.isFeed) {
            reader.sibling = reportsOf(reader.caller.key);
            reportsBySession.put(reader.caller.key, reader);
        } else if (reader.instruments == null) {
            wholeFeeds.add(reader);
        } else {
            for (int instrument : reader.instruments) {
                tableOf(reader)
                        .computeIfAbsent(instrument, absent -> new ArrayList<>())
                        .add(reader);
            }
        }
    }

    void remove(Reader reader) {
        if (reader.isCopy) {
            List<Reader> copies = tableOf(reader).getOrDefault(firmOf(reader), NOBODY);
            if (copies.remove(reader) && copies.isEmpty()) {
                tableOf(reader).remove(firmOf(reader));
            }
        } else if (!reader.isFeed) {
            removeReports(reader);
        } else if (reader.instruments == null) {
            wholeFeeds.remove(reader);
        } else {
            for (int instrument : reader.instruments) {
                List<Reader> feeds = tableOf(reader).getOrDefault(instrument, NOBODY);
                if (feeds.remove(reader) && feeds.isEmpty()) {
                    tableOf(reader).remove(instrument);
                }
            }
        }
    }

    int sessionCount() {
        return reportsBySession.size();
    }

    /** The first of them. The others are its {@link Reader#sibling}s. */
    @Nullable
    Reader reportsOf(int session) {
        return reportsBySession.get(session);
    }

    /** Those who get a copy of a session's reports. */
    List<Reader> copiesOf(int session) {
        return copiesByFirm.isEmpty() || SessionKey.number(session) == 0
                ? NOBODY
                : copiesByFirm.getOrDefault(SessionKey.firm(session), NOBODY);
    }

    boolean hasEventReaders() {
        return !eventReadersByFirm.isEmpty();
    }

    List<Reader> eventReadersOf(int firm) {
        return eventReadersByFirm.getOrDefault(firm, NOBODY);
    }

    List<Reader> wholeFeeds() {
        return wholeFeeds;
    }

    List<Reader> feedsOf(int instrument) {
        return feedsByInstrument.getOrDefault(instrument, NOBODY);
    }

    /** All who want an instrument's status changes. */
    List<Reader> statusReadersOf(int instrument) {
        var readers = new ArrayList<>(wholeFeeds);
        readers.addAll(feedsOf(instrument));
        readers.addAll(watchersByInstrument.getOrDefault(instrument, NOBODY));
        return readers;
    }

    private void removeReports(Reader reader) {
        int session = reader.caller.key;
        for (Reader each = reportsOf(session); each != null; each = each.sibling) {
            if (reader.equals(each.sibling)) {
                each.sibling = reader.sibling;
                return;
            }
        }
        if (reader.equals(reportsOf(session))) {
            reportsBySession.put(session, reader.sibling);
        }
    }

    private Int2ObjectHashMap<List<Reader>> tableOf(Reader reader) {
        if (reader.isCopy) {
            return reader.takesEvents ? eventReadersByFirm : copiesByFirm;
        }
        return reader.watcher == null ? feedsByInstrument : watchersByInstrument;
    }

    private static int firmOf(Reader copy) {
        return copy.isOfVenue ? ALL_FIRMS : copy.caller.firmId();
    }
}
