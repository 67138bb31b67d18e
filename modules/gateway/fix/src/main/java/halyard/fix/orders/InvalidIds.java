package halyard.fix.orders;

import halyard.fix.session.SharedCaches;
import halyard.gateway.core.orders.Attempted;
import halyard.orders.ClientId;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What amendments named that could not be sent on. The client may already have sent a request that names such a one. But
 * its ID is free, and may mean another order to another connection, or once it is used again.
 */
public final class InvalidIds {
    /** However short of memory the gateway is. */
    private static final int MIN_KEPT = 64;

    /** A ClOrdID in its scope. An account or a symbol that its message didn't give rightly stands for any. */
    record ScopedId(int account, String symbol, ClientId id) {
        static final int ANY_ACCOUNT = -1;
        static final String ANY_SYMBOL = "";

        private List<ScopedId> withWiderScopes() {
            return List.of(
                    this,
                    new ScopedId(account, ANY_SYMBOL, id),
                    new ScopedId(ANY_ACCOUNT, symbol, id),
                    new ScopedId(ANY_ACCOUNT, ANY_SYMBOL, id));
        }

        /** A map keeps strings in order where their hashes collide, so a client's choice of IDs can't slow it. */
        private String key() {
            return account + "\0" + symbol.toUpperCase(Locale.ROOT) + "\0" + id;
        }
    }

    private record Note(Attempted meaning, long number) {}

    private final SharedCaches sharedCaches;
    /** Oldest first. */
    private final Map<String, Note> namedIds = new LinkedHashMap<>();

    private long lastNumber;

    public InvalidIds(SharedCaches sharedCaches) {
        this.sharedCaches = sharedCaches;
    }

    boolean isEmpty() {
        return namedIds.isEmpty();
    }

    void add(ScopedId own, Attempted meaning) {
        forget(own, Attempted.NO_POSITION);
        if (namedIds.size() >= MIN_KEPT && sharedCaches.hasTooManyInvalidIds()) {
            remove(namedIds.keySet().iterator().next(), Attempted::drop);
        }
        namedIds.put(own.key(), new Note(meaning, ++lastNumber));
        sharedCaches.addInvalidIds(1);
    }

    /** If this is such an amendment's ID, the latest of them. */
    @Nullable
    Attempted meaningOf(ScopedId id) {
        if (isEmpty()) {
            return null;
        }
        return id.withWiderScopes().stream()
                .flatMap(kept -> Stream.ofNullable(namedIds.get(kept.key())))
                .max(Comparator.comparingLong(Note::number))
                .map(Note::meaning)
                .orElse(null);
    }

    /** For an ID that is used again, when its shard is at this position. */
    void forget(ScopedId id, long position) {
        if (!isEmpty()) {
            id.withWiderScopes()
                    .forEach(kept -> remove(kept.key(), note -> sharedCaches.chains.outdate(note, position)));
        }
    }

    void clear() {
        sharedCaches.addInvalidIds(-namedIds.size());
        namedIds.values().forEach(note -> note.meaning.drop());
        namedIds.clear();
    }

    private void remove(String key, Consumer<Attempted> end) {
        Note note = namedIds.remove(key);
        if (note != null) {
            end.accept(note.meaning);
            sharedCaches.addInvalidIds(-1);
        }
    }
}
