package halyard.gateway.base;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A map from sessions' keys, for the order path. A firm numbers its sessions close together, so they share pages. A search then
 * costs one cache miss where a hash table's costs two, and a branch that can't be predicted.
 */
public final class BySession<T> {
    private static final int PAGE_BITS = 5;
    private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;

    /** So sparse that a search seldom takes a second step. */
    private final Int2ObjectHashMap<@Nullable Object[]> pages = new Int2ObjectHashMap<>(8, 0.2f);

    private int size;

    public int size() {
        return size;
    }

    @SuppressWarnings("unchecked") // Only put stores any.
    public @Nullable T get(int session) {
        @Nullable Object[] page = pages.get(session >>> PAGE_BITS);
        return page == null ? null : (T) page[session & PAGE_MASK];
    }

    /** Null removes the session. */
    public void put(int session, @Nullable T value) {
        @Nullable
        Object[] page = pages.computeIfAbsent(session >>> PAGE_BITS, (int absent) -> new Object[PAGE_MASK + 1]);
        size += (value == null ? 0 : 1) - (page[session & PAGE_MASK] == null ? 0 : 1);
        page[session & PAGE_MASK] = value;
        if (value == null && Arrays.stream(page).allMatch(Objects::isNull)) {
            pages.remove(session >>> PAGE_BITS);
        }
    }

    public void clear() {
        pages.clear();
        size = 0;
    }
}
