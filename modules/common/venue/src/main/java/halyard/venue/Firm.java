package halyard.venue;

import halyard.orders.AccountRanges;
import halyard.orders.Directory;
import halyard.orders.KeyRole;
import halyard.orders.Setting;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A member, with its accounts and the SHA-256 digests, in hex, of the keys that log on as it. */
public record Firm(int id, String name, AccountRanges accounts, Map<KeyRole, List<String>> keys) {
    public Firm {
        var given = new EnumMap<KeyRole, List<String>>(KeyRole.class);
        given.putAll(keys);
        given.values().removeIf(List::isEmpty);
        keys = Collections.unmodifiableMap(given);
    }

    /** With one range of accounts, and only trading keys. */
    public Firm(int id, String name, int firstAccount, int lastAccount, List<String> keyDigests) {
        this(
                id,
                name,
                lastAccount < firstAccount ? AccountRanges.NONE : AccountRanges.of(firstAccount, lastAccount),
                Map.of(KeyRole.TRADING, keyDigests));
    }

    public boolean owns(int account) {
        return accounts.contains(account);
    }

    /** Of its lowest range, or 1 if it has none. */
    public int firstAccount() {
        return accounts.ranges().isEmpty() ? 1 : accounts.ranges().get(0).first();
    }

    /** Of its lowest range, or 0 if it has none. */
    public int lastAccount() {
        return accounts.ranges().isEmpty() ? 0 : accounts.ranges().get(0).last();
    }

    /** Of every role. */
    public List<String> keyDigests() {
        return keys.values().stream().flatMap(List::stream).toList();
    }

    public List<String> keyDigests(KeyRole role) {
        return keys.getOrDefault(role, List.of());
    }

    Setting.Accounts toAccounts(AccountRanges.Range range) {
        return new Setting.Accounts(id, name, range.first(), range.last());
    }

    /** Every firm that it has ever had, by ID, without keys. */
    public static List<Firm> allIn(Directory directory) {
        var byId = new TreeMap<Integer, Firm>();
        for (Setting.Accounts each : directory.accounts()) {
            byId.computeIfAbsent(each.firm(), id -> new Firm(id, each.name(), directory.accountsOf(id), Map.of()));
        }
        return List.copyOf(byId.values());
    }

    public static String digestOf(String key) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(key.getBytes(StandardCharsets.UTF_8));
            return HexFormat.of().formatHex(digest);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
