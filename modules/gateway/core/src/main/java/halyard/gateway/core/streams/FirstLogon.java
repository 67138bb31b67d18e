package halyard.gateway.core.streams;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.EncodedLists;
import halyard.orders.MalformedDataException;
import halyard.shardprotocol.Moment;
import halyard.shardprotocol.Stamp;
import java.util.Base64;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * All that a gateway could prove of where a logon without cursors starts. Its client keeps it as an opaque text, for the
 * shards that have no cursor yet when it logs on again.
 *
 * @param moment of the logon's answer
 */
public record FirstLogon(Moment moment, List<Bound> shards) {
    /**
     * One shard starts no earlier than this position of this era, nor than this stamp.
     *
     * @param isExact whether it starts at the position
     */
    public record Bound(int era, long position, boolean isExact, Stamp stamp) {
        public static final Bound NONE = new Bound(0, 0, false, Stamp.NONE);

        private static Bound read(ByteReader in) {
            return new Bound(in.readVarInt(), in.readVarLong(), in.readByte() != 0, Stamp.read(in));
        }

        private void write(ByteWriter out) {
            out.writeVarLong(era);
            out.writeVarLong(position);
            out.writeByte(isExact ? 1 : 0);
            stamp.write(out);
        }
    }

    /** Null unless it is the {@link #text} of a logon at a venue with so many shards. */
    public static @Nullable FirstLogon parse(String text, int shardCount) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            var in = new ByteReader().wrap(new UnsafeBuffer(bytes), 0, bytes.length);
            var logon = new FirstLogon(Moment.read(in), EncodedLists.readAll(in, shardCount, Bound::read));
            return logon.shards.size() == shardCount ? logon : null;
        } catch (IllegalArgumentException | MalformedDataException e) {
            return null;
        }
    }

    public String text() {
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(EncodedLists.encode(List.of(this), FirstLogon::write));
    }

    private void write(ByteWriter out) {
        moment.write(out);
        shards.forEach(shard -> shard.write(out));
    }
}
