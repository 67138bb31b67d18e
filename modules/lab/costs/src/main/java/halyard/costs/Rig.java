package halyard.costs;

import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * A whole venue of some {@link Build} on the caller's thread, in simulated time. Only the JDK's types and the client protocol's bytes
 * cross this interface, since each build has classes of its own.
 */
public interface Rig {
    int FIRMS = 8;
    int ACCOUNTS_PER_FIRM = 225_000;

    /** One in North, and one in South. */
    int GATEWAYS = 2;

    /** The gauge is a count of the calling thread's that only rises, such as its CPU time. */
    record Plan(int shards, int instruments, Path folder, LongSupplier gauge) {}

    interface Reader {
        /** The bytes are valid only during the call. */
        void onFrame(byte[] frame, int length);
    }

    interface Connection {
        void send(byte[] frame, int length);
    }

    static String keyOf(int firm) {
        return "key-" + firm;
    }

    int protocolVersion();

    /** It is open after the next {@link #advance}. */
    Connection connect(int gateway, Reader reader);

    /** Moves the clock on, and then gives the threads turns until none has anything to do. */
    void advance(long ns);

    /** How far the gauge has risen in the part's turns. */
    long spent(Part part);
}
