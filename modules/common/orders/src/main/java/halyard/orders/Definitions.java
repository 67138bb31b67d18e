package halyard.orders;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What one shard's stored numbers mean: its instruments' terms, and every firm's name and accounts. Nothing here is ever
 * changed or removed, so of two definitions that disagree the first stands.
 */
public final class Definitions {
    private final List<Setting.Definition> inOrder = new ArrayList<>();
    private final Int2ObjectHashMap<Setting.Listing> byId = new Int2ObjectHashMap<>();
    private final Map<String, Setting.Listing> bySymbol = new HashMap<>();
    private final List<Setting.Accounts> accounts = new ArrayList<>();
    private final Int2ObjectHashMap<List<Setting.Accounts>> accountsByFirm = new Int2ObjectHashMap<>();
    private final Map<String, Setting.Accounts> accountsByName = new HashMap<>();
    /** By first account. One firm's ranges may overlap, but none that is here lies within another. */
    private final TreeMap<Integer, Setting.Accounts> outermost = new TreeMap<>();

    private final AccessHistory access = new AccessHistory();

    private Setting.@Nullable Seeded seeded;

    /** Whether it is new, and agrees with all before it. */
    public boolean admits(Setting.Definition definition) {
        if (definition instanceof Setting.Listing listing) {
            return listingOf(listing.instrument()) == null && listingOf(listing.symbol()) == null;
        }
        if (definition instanceof Setting.Accounts range) {
            return !covers(range) && rivalOf(range) == null;
        }
        if (definition instanceof Setting.Access change) {
            return access.admits(change);
        }
        return firstInstrument() == 0 && !definition.equals(seeded);
    }

    /** Returns false, and changes nothing, unless {@link #admits}. */
    public boolean add(Setting.Definition definition) {
        if (!admits(definition)) {
            return false;
        }
        if (definition instanceof Setting.Listing listing) {
            byId.put(listing.instrument(), listing);
            bySymbol.put(folded(listing.symbol()), listing);
        } else if (definition instanceof Setting.Accounts range) {
            accounts.add(range);
            accountsByFirm
                    .computeIfAbsent(range.firm(), firm -> new ArrayList<>())
                    .add(range);
            accountsByName.putIfAbsent(range.name(), range);
            outermost
                    .subMap(range.first(), true, range.last(), true)
                    .values()
                    .removeIf(each -> each.last() <= range.last());
            outermost.put(range.first(), range);
            access.add(range);
        } else if (definition instanceof Setting.Access change) {
            access.add(change);
        } else {
            seeded = (Setting.Seeded) definition;
        }
        return inOrder.add(definition);
    }

    /** A live view, in the order in which they were added. */
    public List<Setting.Definition> all() {
        return Collections.unmodifiableList(inOrder);
    }

    /** By rising ID. */
    public List<Setting.Listing> listings() {
        return byId.values().stream()
                .sorted(Comparator.comparingInt(Setting::subject))
                .toList();
    }

    public Setting.@Nullable Listing listingOf(int instrument) {
        return byId.get(instrument);
    }

    /** In any letter case. */
    public Setting.@Nullable Listing listingOf(String symbol) {
        return bySymbol.get(folded(symbol));
    }

    public List<Setting.Accounts> accounts() {
        return Collections.unmodifiableList(accounts);
    }

    /** The firm that has an account, or 0. */
    public int firmOf(int account) {
        var below = outermost.floorEntry(account);
        return below != null && account <= below.getValue().last()
                ? below.getValue().firm()
                : 0;
    }

    /** The name that a firm's ID has, if any. */
    public @Nullable String nameOf(int firm) {
        List<Setting.Accounts> own = accountsByFirm.get(firm);
        return own == null ? null : own.get(0).name();
    }

    /** For reading only. */
    public AccessHistory access() {
        return access;
    }

    /** Whether the whole range is already that firm's. */
    public boolean covers(Setting.Accounts range) {
        return accountsByFirm.getOrDefault(range.firm(), List.of()).stream()
                .anyMatch(each -> each.name().equals(range.name())
                        && each.first() <= range.first()
                        && each.last() >= range.last());
    }

    /** An entry that has the firm's ID under another name, or gives its name or one of its accounts to another ID. */
    public Setting.@Nullable Accounts rivalOf(Setting.Accounts range) {
        List<Setting.Accounts> own = accountsByFirm.get(range.firm());
        if (own != null && !own.get(0).name().equals(range.name())) {
            return own.get(0);
        }
        Setting.Accounts named = accountsByName.get(range.name());
        if (named != null && named.firm() != range.firm()) {
            return named;
        }
        int from = Objects.requireNonNullElse(outermost.floorKey(range.first()), range.first());
        for (Setting.Accounts each :
                outermost.subMap(from, true, range.last(), true).values()) {
            if (each.firm() != range.firm() && each.last() >= range.first()) {
                return each;
            }
        }
        return null;
    }

    /** Whether the shard has taken all of a venue file's definitions. */
    public boolean isSeeded() {
        return seeded != null;
    }

    /** See {@link Setting.Seeded}. */
    public int firstInstrument() {
        return seeded == null ? 0 : seeded.firstInstrument();
    }

    /** Whether the shard had an instrument from its first seed on. Once it is seeded, this never changes. */
    public boolean wasSeededWithAnInstrument() {
        return isSeeded() && !inOrder.contains(new Setting.Seeded(0));
    }

    private static String folded(String symbol) {
        return symbol.toUpperCase(Locale.ROOT);
    }
}
