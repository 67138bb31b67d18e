package halyard.gateway.reports;

import halyard.orders.ByteReader;
import halyard.orders.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Where a logon without cursors started on each shard. Its client keeps it as an opaque text, for the shards that it still
 * has no cursor for when it logs on again.
 */
public record FirstLogon(List<Origin> shards) {

    /** One shard's reports begin after this position of this era. */
    public record Origin(int era, long position) {
        /** The shard was away, and starts at the first fresh position that it gives. */
        static final Origin LATE = new Origin(0, -1);

        private static final String LATE_TEXT = "late";
        private static final Pattern TEXT = Pattern.compile("([0-9]{1,5})_([0-9]{1,18})");

        private static Origin parse(String text) {
            Matcher parts = TEXT.matcher(text);
            if (parts.matches()) {
                return new Origin(Integer.parseInt(parts.group(1)), Long.parseLong(parts.group(2)));
            }
            if (text.equals(LATE_TEXT)) {
                return LATE;
            }
            throw new MalformedDataException("a shard's start is neither a position nor late");
        }

        private String text() {
            return equals(LATE) ? LATE_TEXT : era + "_" + position;
        }
    }

    public static final String FOREIGN = "the first logon is not one that this venue gave";

    private static final String PREFIX = "from.";

    /** Null unless it is the {@link #text} of a logon at a venue with so many shards. */
    public static @Nullable FirstLogon parse(String text, int shardCount) {
        try {
            List<Origin> shards = text.startsWith(PREFIX)
                    ? Arrays.stream(text.substring(PREFIX.length()).split("\\.", -1))
                            .map(Origin::parse)
                            .toList()
                    : readDated(Base64.getUrlDecoder().decode(text));
            return shards.size() == shardCount ? new FirstLogon(shards) : null;
        } catch (IllegalArgumentException | MalformedDataException e) {
            return null;
        }
    }

    public String text() {
        return shards.stream().map(Origin::text).collect(Collectors.joining(".", PREFIX, ""));
    }

    /** Programs have stored 0.4.0's text with their cursors. Its positions may be early, never late, so its dates are skipped. */
    private static List<Origin> readDated(byte[] bytes) {
        var in = new ByteReader().wrap(new UnsafeBuffer(bytes), 0, bytes.length);
        in.readWord(Long.BYTES);
        in.readWord(Long.BYTES);
        var shards = new ArrayList<Origin>();
        while (in.hasMore()) {
            shards.add(new Origin(in.readVarInt(), Math.max(0, in.readVarLong())));
            in.readByte();
            in.readVarInt();
            in.readWord(Long.BYTES);
        }
        return shards;
    }
}
