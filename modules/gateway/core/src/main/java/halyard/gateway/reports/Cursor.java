package halyard.gateway.reports;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a client resumes a shard's stream. The feed has no report numbers.
 *
 * @param era of the history that the client has read
 * @param seen the highest position that the client knows anything of, which is at least {@code position}
 */
public record Cursor(int shard, long position, long reportNumber, int era, long seen) {
    public Cursor {
        seen = Math.max(seen, position);
    }

    /** A cursor from a client that knows of no eras, and so can be of the first one only. */
    public Cursor(int shard, long position, long reportNumber) {
        this(shard, position, reportNumber, 0, position);
    }

    /** Why the cursors make no sense, or null. */
    public static @Nullable String problem(List<Cursor> cursors, int shardCount) {
        var named = new boolean[shardCount];
        for (Cursor cursor : cursors) {
            if (cursor.shard < 0 || cursor.shard >= shardCount) {
                return "there is no shard " + cursor.shard;
            }
            if (named[cursor.shard]) {
                return "shard " + cursor.shard + " has two cursors";
            }
            if (cursor.position < 0 || cursor.reportNumber < 0) {
                return "the cursor of shard " + cursor.shard + " is negative";
            }
            named[cursor.shard] = true;
        }
        return null;
    }

    public static @Nullable Cursor find(List<Cursor> cursors, int shard) {
        for (Cursor cursor : cursors) {
            if (cursor.shard == shard) {
                return cursor;
            }
        }
        return null;
    }
}
