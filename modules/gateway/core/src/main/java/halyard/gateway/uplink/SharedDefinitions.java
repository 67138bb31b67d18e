package halyard.gateway.uplink;

import halyard.orders.ByteReader;
import halyard.orders.MalformedDataException;
import halyard.orders.Setting;
import halyard.venue.Instrument;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.DirectBuffer;

/** Every replica tells every core the whole directory. This decodes it once, and keeps one copy of each entry. Safe from any thread. */
public final class SharedDefinitions {
    /** The cores hear a message at about the same time. */
    private static final int RECENT_MESSAGES = 8;

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Message(byte[] bytes, List<Setting> settings) {}

    private final ArrayDeque<Message> recent = new ArrayDeque<>();
    private final Map<Setting, Setting> definitions = new ConcurrentHashMap<>();
    private final Map<Setting.Listing, Instrument> instruments = new ConcurrentHashMap<>();

    /** See {@link Instrument#of}. */
    public Instrument instrumentOf(Setting.Listing listing) {
        return instruments.computeIfAbsent(listing, Instrument::of);
    }

    /** Throws {@link MalformedDataException}. */
    synchronized List<Setting> decode(DirectBuffer buffer, int start, int length) {
        var bytes = new byte[length];
        buffer.getBytes(start, bytes);
        for (Message message : recent) {
            if (Arrays.equals(message.bytes, bytes)) {
                return message.settings;
            }
        }
        List<Setting> settings = Setting.readAll(new ByteReader().wrap(buffer, start, length)).stream()
                .map(this::onlyCopyOf)
                .toList();
        recent.addFirst(new Message(bytes, settings));
        if (recent.size() > RECENT_MESSAGES) {
            recent.removeLast();
        }
        return settings;
    }

    private Setting onlyCopyOf(Setting setting) {
        return setting instanceof Setting.Definition ? definitions.computeIfAbsent(setting, first -> first) : setting;
    }
}
