package halyard.shardprotocol;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.Generation;
import halyard.orders.SessionValue;

/**
 * A value that a gateway wants in a session's record.
 *
 * @param generation its writer's, or {@link Generation#NONE}. A shard that has journaled a higher one leaves the value out.
 */
public record SessionWrite(SessionValue value, long generation) {
    public static SessionWrite ofAnyone(SessionValue value) {
        return new SessionWrite(value, Generation.NONE);
    }

    public static SessionWrite read(ByteReader in) {
        return new SessionWrite(SessionValue.read(in), in.readVarLong());
    }

    public void write(ByteWriter out) {
        value.write(out);
        out.writeVarLong(generation);
    }
}
