package halyard.relay;

import org.agrona.collections.LongArrayQueue;

/** Counts the bytes of one direction from when they are read until their acknowledgement would be back. */
final class Window {
    private final int capacity;
    private final LongArrayQueue ackTimesNs = new LongArrayQueue();
    private final LongArrayQueue ackSizes = new LongArrayQueue();
    private long inFlight;

    Window(int capacity) {
        this.capacity = capacity;
    }

    long room() {
        return capacity - inFlight;
    }

    void onSent(int bytes) {
        inFlight += bytes;
    }

    void onDelivered(long bytes, long ackNs) {
        ackTimesNs.addLong(ackNs);
        ackSizes.addLong(bytes);
    }

    long nextAckNs() {
        return ackTimesNs.isEmpty() ? Lane.NEVER : ackTimesNs.peekLong();
    }

    void takeAck() {
        ackTimesNs.pollLong();
        inFlight -= ackSizes.pollLong();
    }
}
