package halyard.runtime;

import java.util.ArrayDeque;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The links of one loop that need something from its turn. Idle links are in no list, so they cost nothing. */
final class Links {
    private final NettyLoop loop;
    private final ArrayDeque<NettyLink> unflushed = new ArrayDeque<>();
    private final ArrayDeque<NettyLink> ended = new ArrayDeque<>();
    private final UnsafeBuffer discardedView = new UnsafeBuffer();
    private byte[] discardedBytes = new byte[0];

    Links(NettyLoop loop) {
        this.loop = loop;
    }

    void flushLater(NettyLink link) {
        unflushed.add(link);
    }

    void announceLater(NettyLink link) {
        ended.add(link);
        loop.wake();
    }

    /** Room for a frame that will never be sent. */
    MutableDirectBuffer discarded(int maxLength) {
        if (discardedBytes.length < maxLength) {
            discardedBytes = new byte[maxLength];
        }
        discardedView.wrap(discardedBytes, 0, maxLength);
        return discardedView;
    }

    void announceClosed() {
        for (int count = ended.size(); count > 0 && loop.isRunning(); count--) {
            ended.remove().announceClosed();
        }
    }

    void flush() {
        while (!unflushed.isEmpty() && loop.isRunning()) {
            if (unflushed.remove().finishTurn()) {
                loop.wake();
            }
        }
    }
}
