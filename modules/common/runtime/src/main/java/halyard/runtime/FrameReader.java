package halyard.runtime;

import io.netty.buffer.ByteBuf;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Cuts a stream into frames. It reads them where they lie, and copies only one that straddles two reads. */
final class FrameReader {
    static final int HEADER_LENGTH = Integer.BYTES;

    private static final int FIRST_PARTIAL_CAPACITY = 1024;

    /** Where the frames go. */
    interface Sink {
        boolean wantsFrames();

        void onFrame(DirectBuffer frame, int length);

        void onOversizedFrame(long length);
    }

    private final int maxFrameLength;
    private final Sink sink;
    private final UnsafeBuffer view = new UnsafeBuffer();

    /** The start of a frame. It grows with what has arrived, not with what the header announces. */
    private @Nullable ByteBuf partial;

    FrameReader(int maxFrameLength, Sink sink) {
        this.maxFrameLength = maxFrameLength;
        this.sink = sink;
    }

    void read(ByteBuf input) {
        while (input.isReadable() && sink.wantsFrames()) {
            // A handler before us, such as TLS, can pass memory that has no address.
            if (partial != null || !input.hasMemoryAddress() || !deliverOne(input)) {
                gather(input);
            }
        }
    }

    int keptBytes() {
        return partial == null ? 0 : partial.capacity();
    }

    int maxFrameLength() {
        return maxFrameLength;
    }

    /** Valid while it is being delivered. */
    DirectBuffer lastFrame() {
        return view;
    }

    void release() {
        if (partial != null) {
            partial.release();
            partial = null;
        }
    }

    /** Returns false if the first frame is still incomplete. */
    private boolean deliverOne(ByteBuf bytes) {
        if (bytes.readableBytes() < HEADER_LENGTH) {
            return false;
        }
        int start = bytes.readerIndex();
        long length = bytes.getUnsignedIntLE(start);
        if (length > maxFrameLength) {
            sink.onOversizedFrame(length);
            return true;
        }
        if (length > bytes.readableBytes() - HEADER_LENGTH) {
            return false;
        }
        bytes.skipBytes(HEADER_LENGTH + (int) length);
        PooledMemory.wrap(view, bytes, start + HEADER_LENGTH, (int) length);
        sink.onFrame(view, (int) length);
        return true;
    }

    private void gather(ByteBuf input) {
        ByteBuf frame = partial != null ? partial : Sockets.allocator().directBuffer(FIRST_PARTIAL_CAPACITY);
        long wanted = HEADER_LENGTH + (frame.readableBytes() < HEADER_LENGTH ? 0 : frame.getUnsignedIntLE(0));
        frame.writeBytes(input, (int) Math.min(wanted - frame.readableBytes(), input.readableBytes()));
        // The handler may close the link, and that must not free the frame under it.
        partial = null;
        try {
            if (!deliverOne(frame)) {
                partial = frame.retain();
            }
        } finally {
            frame.release();
        }
    }
}
