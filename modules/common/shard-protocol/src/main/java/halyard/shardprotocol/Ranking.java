package halyard.shardprotocol;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.EncodedLists;
import halyard.orders.MalformedDataException;
import halyard.orders.SessionKey;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** A rank for a session's new program: the least that will do, or the one that shard 0 has given. */
public record Ranking(int session, long rank) {
    public static final int MAX_IN_A_MESSAGE = 1024;

    /** The shard had no room for it. */
    public static final long NONE = 0;

    public Ranking {
        if (session <= 0 || SessionKey.number(session) == 0 || rank < 0 || rank > Integer.MAX_VALUE) {
            throw new MalformedDataException("a rank or its session is out of range");
        }
    }

    public static byte[] encode(List<Ranking> rankings) {
        return EncodedLists.encode(rankings, Ranking::write);
    }

    public static List<Ranking> decode(byte[] bytes) {
        return EncodedLists.readAll(
                new ByteReader().wrap(new UnsafeBuffer(bytes), 0, bytes.length), MAX_IN_A_MESSAGE, Ranking::read);
    }

    public static Ranking read(ByteReader in) {
        return new Ranking(in.readVarInt(), in.readVarLong());
    }

    public void write(ByteWriter out) {
        out.writeVarLong(session);
        out.writeVarLong(rank);
    }
}
