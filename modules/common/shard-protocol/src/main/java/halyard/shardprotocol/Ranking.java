package halyard.shardprotocol;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.MalformedDataException;
import halyard.orders.SessionKey;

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

    public static Ranking read(ByteReader in) {
        return new Ranking(in.readVarInt(), in.readVarLong());
    }

    public void write(ByteWriter out) {
        out.writeVarLong(session);
        out.writeVarLong(rank);
    }
}
