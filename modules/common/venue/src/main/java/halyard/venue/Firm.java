package halyard.venue;

import halyard.orders.Setting;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;

/** A member, with its range of accounts and the SHA-256 digests, in hex, of the keys that log on as it. */
public record Firm(int id, String name, int firstAccount, int lastAccount, List<String> keyDigests) {
    public boolean owns(int account) {
        return account >= firstAccount && account <= lastAccount;
    }

    public Setting.Accounts toAccounts() {
        return new Setting.Accounts(id, name, firstAccount, lastAccount);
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
