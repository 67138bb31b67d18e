package halyard.runtime;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Netty's direct buffers tell their address only while it may use Unsafe, which a client's application can forbid. */
final class PooledMemory {
    static final boolean HAS_ADDRESSES = hasAddresses();

    private PooledMemory() {}

    static void wrap(UnsafeBuffer view, ByteBuf direct, int index, int length) {
        if (HAS_ADDRESSES) {
            view.wrap(direct.memoryAddress() + index, length);
        } else {
            ByteBuffer shared = direct.internalNioBuffer(index, length);
            view.wrap(shared, shared.position(), length);
        }
    }

    private static boolean hasAddresses() {
        ByteBuf sample = Sockets.allocator().directBuffer(1);
        try {
            return sample.hasMemoryAddress();
        } finally {
            sample.release();
        }
    }
}
