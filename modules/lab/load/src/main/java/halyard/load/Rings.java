package halyard.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.OneToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;

/** Makes the queues between the run's threads. */
final class Rings {
    private Rings() {}

    static RingBuffer[] create(int count, int bytesEach) {
        var rings = new RingBuffer[count];
        Arrays.setAll(
                rings,
                unused -> new OneToOneRingBuffer(
                        new UnsafeBuffer(ByteBuffer.allocateDirect(bytesEach + RingBufferDescriptor.TRAILER_LENGTH))));
        return rings;
    }
}
