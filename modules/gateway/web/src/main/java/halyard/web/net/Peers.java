package halyard.web.net;

import halyard.runtime.NettyLoop;
import halyard.venue.Firm;
import io.netty.channel.socket.SocketChannel;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.agrona.collections.Int2IntCounterMap;

/** All the sockets of one port, and their common limits. */
public final class Peers {
    private static final long SWEEP_NS = 500_000_000;
    private static final long PEER_BACKLOG = 64 << 20;
    private static final long TOTAL_BACKLOG = 128 << 20;
    private static final long STRANGERS_BACKLOG = TOTAL_BACKLOG / 4;

    /** How many connections may be open: without a key, with one firm's keys, and with any. */
    public record Limits(int strangers, int perFirm, int members) {
        public static final Limits DEFAULT = new Limits(4096, 8192, 20_000);
    }

    private final NettyLoop loop;
    private final Limits limits;
    /** Oldest first. */
    private final Set<Peer> strangers = new LinkedHashSet<>();

    private final Set<Peer> members = new LinkedHashSet<>();
    private final Int2IntCounterMap countByFirm = new Int2IntCounterMap(0);
    private final ArrayDeque<Peer> due = new ArrayDeque<>();
    private long backlog;
    private long nextSweepNs;

    public Peers(NettyLoop loop, Limits limits) {
        this.loop = loop;
        this.limits = limits;
    }

    public Peer accept(SocketChannel channel) {
        // The oldest gives way, so that idle connections can't lock clients out.
        if (strangers.size() >= limits.strangers()) {
            strangers.iterator().next().abort();
        }
        var peer = new Peer(this, channel);
        strangers.add(peer);
        return peer;
    }

    /** Ends a turn. Returns when it wants the next. */
    public long work(long nowNs) {
        if (nowNs >= nextSweepNs) {
            nextSweepNs = nowNs + SWEEP_NS;
            List.copyOf(strangers).forEach(Peer::sweep);
            List.copyOf(members).forEach(Peer::sweep);
        }
        for (int count = due.size(); count > 0; count--) {
            due.remove().finishTurn();
        }
        return due.isEmpty() ? nextSweepNs : nowNs;
    }

    long nowNs() {
        return loop.nanoTime();
    }

    boolean admit(Peer peer, Firm firm) {
        if (!peer.isOpen() || members.size() >= limits.members() || countByFirm.get(firm.id()) >= limits.perFirm()) {
            return false;
        }
        strangers.remove(peer);
        members.add(peer);
        countByFirm.incrementAndGet(firm.id());
        peer.firm = firm;
        return true;
    }

    void forget(Peer peer) {
        strangers.remove(peer);
        if (members.remove(peer) && peer.firm != null) {
            countByFirm.decrementAndGet(peer.firm.id());
        }
    }

    void markDue(Peer peer) {
        due.add(peer);
    }

    void addBacklog(long bytes) {
        backlog += bytes;
    }

    /** Past the total, whoever holds the most is dropped, and strangers go first. */
    void limitBacklog(Peer grown) {
        if (grown.countedBacklog() > PEER_BACKLOG) {
            grown.abort();
        }
        while (backlog > TOTAL_BACKLOG) {
            boolean strangersFirst =
                    strangers.stream().mapToLong(Peer::countedBacklog).sum() > STRANGERS_BACKLOG;
            Collections.max(strangersFirst ? strangers : members, Comparator.comparingLong(Peer::countedBacklog))
                    .abort();
        }
    }

    void later(Runnable task) {
        loop.execute(task);
    }

    void fail(Throwable cause) {
        loop.fail(cause);
    }
}
