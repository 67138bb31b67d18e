package halyard.orders;

import java.util.HashMap;
import java.util.Map;

/** How much of one shard's copy of the directory somebody has. Both of its lists only grow. */
public record DirectoryMark(int changes, int revocations) {
    public static final DirectoryMark START = new DirectoryMark(0, 0);

    /** In place of a firm, for a revoked key whose owner this copy doesn't know. */
    public static final int ANY_FIRM = -1;

    public static DirectoryMark endOf(Directory copy) {
        return new DirectoryMark(copy.number(), copy.revocations().size());
    }

    /** By firm, where it last lost a key or an account, or where a key's role changed. */
    public static Map<Integer, DirectoryMark> lastLossesIn(Directory copy) {
        var losses = new HashMap<Integer, DirectoryMark>();
        var owners = new HashMap<Revocation, Integer>();
        for (DirectoryChange change : copy.changesAfter(0)) {
            var here = new DirectoryMark(change.number(), 0);
            if (change.edit() instanceof DirectoryChange.AddKey key) {
                if (owners.put(Revocation.of(key.digest()), key.firm()) != null) {
                    losses.put(key.firm(), here);
                }
            } else if (change.edit() instanceof DirectoryChange.RemoveKey key) {
                losses.put(key.firm(), here);
            } else if (change.edit() instanceof DirectoryChange.Withdraw lost) {
                losses.put(lost.firm(), here);
            }
        }
        int count = 0;
        for (Revocation revocation : copy.revocations()) {
            int firm = owners.getOrDefault(revocation, ANY_FIRM);
            losses.put(firm, new DirectoryMark(losses.getOrDefault(firm, START).changes, ++count));
        }
        return losses;
    }

    public boolean reaches(DirectoryMark other) {
        return changes >= other.changes && revocations >= other.revocations;
    }
}
