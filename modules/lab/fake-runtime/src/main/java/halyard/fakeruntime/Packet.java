package halyard.fakeruntime;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A frame or a signal on its way. */
record Packet(Kind kind, long arrivalNs, UnsafeBuffer frame) {
    enum Kind {
        CONNECT,
        CONNECTED,
        FRAME,
        CLOSE
    }

    static int wireLength(DirectBuffer frame) {
        return Integer.BYTES + frame.capacity();
    }
}
