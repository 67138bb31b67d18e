package halyard.web.http;

import halyard.gateway.reports.Cursor;
import halyard.web.json.BadRequest;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How far a firm has read one shard's fills.
 *
 * @param position it has read all up to here
 * @param fills and so many of the firm's at the next position, since one action's may not fit a page
 */
record FillCursor(int era, long position, int fills) {
    private static final Pattern PART = Pattern.compile("([0-9]{1,5})\\.([0-9]{1,18})\\.([0-9]{1,9})");

    /** One for each shard. No text means the start. */
    static FillCursor[] parse(@Nullable String text, int shardCount) {
        var cursors = new FillCursor[shardCount];
        if (text == null) {
            Arrays.fill(cursors, new FillCursor(0, 0, 0));
            return cursors;
        }
        String[] parts = text.split("-", -1);
        for (int shard = 0; shard < shardCount; shard++) {
            Matcher part = PART.matcher(parts.length == shardCount ? parts[shard] : "");
            if (!part.matches()) {
                throw new BadRequest("cursor must be that of an earlier page of this venue");
            }
            cursors[shard] = new FillCursor(
                    Integer.parseInt(part.group(1)), Long.parseLong(part.group(2)), Integer.parseInt(part.group(3)));
        }
        return cursors;
    }

    static String format(FillCursor[] cursors) {
        return Arrays.stream(cursors)
                .map(cursor -> cursor.era + "." + cursor.position + "." + cursor.fills)
                .collect(Collectors.joining("-"));
    }

    Cursor forCore(int shard) {
        return new Cursor(shard, position, 0, era, fills == 0 ? position : position + 1);
    }
}
