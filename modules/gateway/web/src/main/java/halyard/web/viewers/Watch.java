package halyard.web.viewers;

import halyard.gateway.feed.WatchedBooks;
import halyard.gateway.session.GatewayCore;
import halyard.venue.Instrument;
import halyard.web.json.BadRequest;
import halyard.web.json.Field;
import halyard.web.json.Fields;
import halyard.web.json.Names;
import halyard.web.json.Requests;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** What a viewer asks for. */
record Watch(List<Instrument> instruments, List<Channel> channels, int levels, int intervalTicks) {
    private static final int MAX_INSTRUMENTS = 100;
    private static final int MAX_LEVELS = 50;
    private static final int DEFAULT_LEVELS = 10;
    private static final long TICK_MS = TimeUnit.NANOSECONDS.toMillis(WatchedBooks.TICK_NS);
    private static final long MAX_INTERVAL_MS = 60_000;

    /** Throws {@link BadRequest}. */
    static Watch read(Fields fields, GatewayCore core) {
        List<String> symbols = fields.instruments();
        List<Channel> channels = fields.channels().stream()
                .map(Watch::channel)
                .distinct()
                .sorted()
                .toList();
        int levels = (int) fields.number(Field.LEVELS, 1, MAX_LEVELS, DEFAULT_LEVELS);
        long intervalMs = fields.number(Field.INTERVAL_MS, TICK_MS, MAX_INTERVAL_MS, TICK_MS);
        fields.requireAllRead();
        if (symbols.isEmpty() || symbols.size() > MAX_INSTRUMENTS) {
            throw new BadRequest("name 1 to " + MAX_INSTRUMENTS + " instruments");
        }
        if (channels.isEmpty()) {
            throw new BadRequest("name channels, from " + String.join(", ", Names.all(Channel.class)));
        }
        if (intervalMs % TICK_MS != 0) {
            throw new BadRequest("interval_ms must be a multiple of " + TICK_MS);
        }
        return new Watch(
                symbols.stream()
                        .map(symbol -> Requests.instrument(symbol, core))
                        .distinct()
                        .toList(),
                channels,
                channels.contains(Channel.DEPTH) ? levels : 1,
                (int) (intervalMs / TICK_MS));
    }

    boolean needsBooks() {
        return channels.get(0).needsBook();
    }

    boolean needsTrades() {
        return !channels.get(channels.size() - 1).needsBook();
    }

    private static Channel channel(String name) {
        Channel channel = Names.find(Channel.class, name);
        if (channel == null) {
            throw new BadRequest("there is no channel " + BadRequest.quote(name) + "; there are "
                    + String.join(", ", Names.all(Channel.class)));
        }
        return channel;
    }
}
