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
 * What stored numbers mean: instruments' terms, and each firm's name and the accounts that it has ever had. Nothing here
 * is changed or removed, so of two entries that disagree the first stands.
 */
public abstract sealed class Catalogue permits Definitions, Directory {
    private final Int2ObjectHashMap<Setting.Listing> byId = new Int2ObjectHashMap<>();
    private final Map<String, Setting.Listing> bySymbol = new HashMap<>();
    private final List<Setting.Accounts> accounts = new ArrayList<>();
    private final Int2ObjectHashMap<List<Setting.Accounts>> accountsByFirm = new Int2ObjectHashMap<>();
    private final Map<String, Setting.Accounts> accountsByName = new HashMap<>();

    /** By first account. One firm's ranges may overlap, but none that is here lies within another. */
    private final TreeMap<Integer, Setting.Accounts> outermost = new TreeMap<>();

    /** By rising ID. */
    public List<Setting.Listing> listings() {
        return byId.values().stream()
                .sorted(Comparator.comparingInt(Setting::subject))
                .toList();
    }

    public int listingCount() {
        return byId.size();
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

    /** Whether neither its ID nor its symbol is taken. */
    boolean isFree(Setting.Listing listing) {
        return listingOf(listing.instrument()) == null && listingOf(listing.symbol()) == null;
    }

    void record(Setting.Listing listing) {
        byId.put(listing.instrument(), listing);
        bySymbol.put(folded(listing.symbol()), listing);
    }

    void record(Setting.Accounts range) {
        if (covers(range)) {
            return;
        }
        accounts.add(range);
        accountsByFirm.computeIfAbsent(range.firm(), firm -> new ArrayList<>()).add(range);
        accountsByName.putIfAbsent(range.name(), range);
        outermost
                .subMap(range.first(), true, range.last(), true)
                .values()
                .removeIf(each -> each.last() <= range.last());
        outermost.put(range.first(), range);
    }

    private static String folded(String symbol) {
        return symbol.toUpperCase(Locale.ROOT);
    }
}
