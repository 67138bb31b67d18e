package halyard.gateway.uplink;

import halyard.orders.Site;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import halyard.runtime.Mailbox;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A worker's end of the {@link Uplink}. Each of its turns begins with {@link #receive} and ends with {@link #send}. */
public final class WorkerPort {
    /** From each thread of the uplink. More would keep the worker from its clients. */
    private static final int BYTES_A_TURN = 1 << 20;

    /** It alone logs what all the workers see alike. */
    public final boolean isFirst;

    public final SharedDefinitions definitions;

    private final Loop loop;
    private final List<UplinkThread> threads;
    private final WorkerMailboxes[] mailboxes;
    private final @Nullable Duty hosted;
    private final Int2ObjectHashMap<WorkerChannel> channels = new Int2ObjectHashMap<>();
    private int lastTag;
    private boolean willSend;
    private boolean hasUnread;

    /** {@code hosted} is the uplink's only thread, if this worker's loop runs it. */
    WorkerPort(
            Loop loop,
            List<UplinkThread> threads,
            @Nullable Duty hosted,
            boolean isFirst,
            SharedDefinitions definitions) {
        this.definitions = definitions;
        this.loop = loop;
        this.threads = List.copyOf(threads);
        this.hosted = hosted;
        this.isFirst = isFirst;
        mailboxes = new WorkerMailboxes[threads.size()];
        for (int i = 0; i < mailboxes.length; i++) {
            mailboxes[i] = threads.get(i).addWorker(hosted != null);
            if (hosted == null) {
                mailboxes[i].requests.deliverTo(threads.get(i).loop);
                mailboxes[i].news.deliverTo(loop);
            } else {
                mailboxes[i].news.onFlush(() -> hasUnread = true);
            }
        }
    }

    public void receive(long nowNs) {
        if (hosted != null) {
            hosted.work(nowNs);
        }
        willSend = true;
        hasUnread = false;
        for (WorkerMailboxes each : mailboxes) {
            hasUnread |= read(each);
        }
    }

    /** Returns when the worker must take its next turn. */
    public long send(long nowNs) {
        willSend = false;
        for (WorkerMailboxes each : mailboxes) {
            each.requests.sender.flush();
        }
        long dueNs = hosted == null ? Long.MAX_VALUE : hosted.work(nowNs);
        return hasUnread ? nowNs : dueNs;
    }

    /** It opens once the uplink has a link to that replica, however long that takes. */
    WorkerChannel open(int shard, Site site, ReplicaLink owner) {
        int thread = 0;
        while (!threads.get(thread).shards.contains(shard)) {
            thread++;
        }
        SharedLink link = threads.get(thread).linkTo(shard, site);
        WorkerMailboxes way = mailboxes[thread];
        lastTag = (lastTag + 1) & Integer.MAX_VALUE;
        var channel = new WorkerChannel(this, way, link, lastTag, owner);
        channels.put(channel.tag, channel);
        way.requests.sender.post(() -> way.open(channel, link));
        sendSoon();
        return channel;
    }

    void forget(WorkerChannel channel) {
        channels.remove(channel.tag);
    }

    void sendSoon() {
        if (!willSend) {
            willSend = true;
            loop.wake();
        }
    }

    /** Returns whether more may be waiting. */
    private boolean read(WorkerMailboxes from) {
        Mailbox.Receiver news = from.news.receiver;
        long bytes = from.newsBytesRead.getPlain();
        long limit = bytes + BYTES_A_TURN;
        for (int tag; bytes < limit && (tag = news.peek()) != Mailbox.EMPTY; ) {
            DirectBuffer frame = news.message();
            news.remove(); // First, since the core may fail on it and start anew.
            bytes += frame.capacity();
            from.newsBytesRead.setRelease(bytes);
            WorkerChannel channel = channels.get(tag);
            if (channel != null) {
                channel.owner.onFrame(frame);
            }
        }
        return bytes >= limit;
    }
}
