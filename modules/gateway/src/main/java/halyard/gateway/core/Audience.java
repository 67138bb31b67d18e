package halyard.gateway.core;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The readers in a scan, indexed so that an event costs in proportion to those who want it. */
final class Audience {
    private static final List<Reader> NOBODY = List.of();

    private final Int2ObjectHashMap<Reader> reportsBySession = new Int2ObjectHashMap<>();
    private final List<Reader> wholeFeeds = new ArrayList<>();
    private final Int2ObjectHashMap<List<Reader>> feedsByInstrument = new Int2ObjectHashMap<>();

    void add(Reader reader) {
        if (!reader.isFeed) {
            reportsBySession.put(reader.session.key, reader);
        } else if (reader.instruments == null) {
            wholeFeeds.add(reader);
        } else {
            for (int instrument : reader.instruments) {
                feedsByInstrument
                        .computeIfAbsent(instrument, absent -> new ArrayList<>())
                        .add(reader);
            }
        }
    }

    void remove(Reader reader) {
        if (!reader.isFeed) {
            reportsBySession.remove(reader.session.key);
        } else if (reader.instruments == null) {
            wholeFeeds.remove(reader);
        } else {
            for (int instrument : reader.instruments) {
                List<Reader> feeds = feedsOf(instrument);
                if (feeds.remove(reader) && feeds.isEmpty()) {
                    feedsByInstrument.remove(instrument);
                }
            }
        }
    }

    @Nullable
    Reader reportsOf(int session) {
        return reportsBySession.get(session);
    }

    List<Reader> wholeFeeds() {
        return wholeFeeds;
    }

    List<Reader> feedsOf(int instrument) {
        return feedsByInstrument.getOrDefault(instrument, NOBODY);
    }
}
