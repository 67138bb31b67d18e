package halyard.gateway.uplink;

import halyard.gateway.base.AwakeClock;
import halyard.gateway.base.GatewaySettings;
import halyard.runtime.Mailbox;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The two mailboxes between a worker and an {@link UplinkThread}. A message is a frame, and its tag is its channel's. The
 * methods are for the uplink's thread; {@link WorkerPort} is the other end.
 */
final class WorkerMailboxes {
    /** Room for a page of history, so that none makes garbage. */
    private static final int NEWS_CHUNK_BYTES = 288 << 10;

    private static final int REQUEST_CHUNK_BYTES = 64 << 10;
    private static final int UNREAD_REPLICA_BACKLOGS = 4;

    final Mailbox requests = new Mailbox(REQUEST_CHUNK_BYTES);
    final Mailbox news = new Mailbox(NEWS_CHUNK_BYTES);
    /** The worker writes it. */
    final AtomicLong newsBytesRead = new AtomicLong();

    final boolean sharesEvents;

    private final AwakeClock clock;
    private final long maxUnreadBytes;
    private final Int2ObjectHashMap<CarriedChannel> channels = new Int2ObjectHashMap<>();
    private long newsBytes;
    private long keptUpNs;
    private boolean hasNews;
    private boolean isWorthWaking;

    WorkerMailboxes(AwakeClock clock, GatewaySettings settings, boolean sharesEvents) {
        this.sharesEvents = sharesEvents;
        this.clock = clock;
        maxUnreadBytes = (long) UNREAD_REPLICA_BACKLOGS * settings.replicaBacklogBytes();
    }

    void open(WorkerChannel workersEnd, SharedLink link) {
        var channel = new CarriedChannel(this, workersEnd, link);
        channels.put(workersEnd.tag, channel);
        link.add(channel);
    }

    void close(int tag) {
        channels.remove(tag).close();
    }

    void takeRequests() {
        for (int tag; (tag = requests.receiver.peek()) != Mailbox.EMPTY; requests.receiver.remove()) {
            channels.get(tag).onRequest(requests.receiver.message());
        }
    }

    MutableDirectBuffer claim(int maxLength) {
        return news.sender.claim(maxLength);
    }

    /** What doesn't wake the worker waits for its next turn, which is a tick away at most. */
    void commit(int tag, int length, boolean wakes) {
        news.sender.commit(tag, length);
        newsBytes += length;
        hasNews = true;
        isWorthWaking |= wakes;
    }

    void post(Runnable task) {
        news.sender.post(task);
        hasNews = true;
        isWorthWaking = true;
    }

    /** Not at once, since one long answer may be over the limit by itself. */
    boolean isFarBehind() {
        if (newsBytes - newsBytesRead.get() <= maxUnreadBytes) {
            keptUpNs = clock.nowNs();
        }
        return clock.since(keptUpNs) > clock.timeoutNs();
    }

    /** To the worker, its links have broken. Returns whether it had any. */
    boolean endChannels() {
        boolean any = false;
        for (CarriedChannel channel : channels.values()) {
            any |= channel.cutOff();
        }
        return any;
    }

    void flush() {
        if (isWorthWaking) {
            news.sender.flush();
        } else if (hasNews) {
            news.sender.flushQuietly();
        }
        hasNews = false;
        isWorthWaking = false;
    }
}
