package halyard.web.net;

import halyard.gateway.base.FairPlaces;
import halyard.gateway.base.SharedLimits;
import halyard.gateway.directory.Login;
import halyard.runtime.ChannelLoop;
import halyard.runtime.SharedBudget;
import io.netty.channel.socket.SocketChannel;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.collections.Int2IntCounterMap;

/** All the sockets on one thread of a port, and their common limits. */
public final class Peers implements Peer.Group {

    private static final long PEER_BACKLOG = 64 << 20;
    private static final long TOTAL_BACKLOG =
            Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 4);

    /** How many connections may be open: without a key, and with one firm's keys. The gateway limits their sum. */
    public record Limits(int strangers, int perFirm) {
        public static final Limits DEFAULT = new Limits(4096, 65_536);
    }

    private final ChannelLoop loop;
    private final Limits limits;
    /** Oldest first. */
    private final Set<Peer> strangers = new LinkedHashSet<>();

    private final Set<Peer> members = new LinkedHashSet<>();
    private final Int2IntCounterMap countByFirm = new Int2IntCounterMap(0);
    /** Strangers are firm 0. */
    private final Map<Integer, Long> backlogByFirm = new HashMap<>();

    private final FairPlaces places;
    private final Consumer<RuntimeException> onFailure;
    private final TreeSet<Peer> bySweep =
            new TreeSet<>(Comparator.<Peer>comparingLong(peer -> peer.sweepNs).thenComparingLong(peer -> peer.serial));
    private final ArrayDeque<Peer> due = new ArrayDeque<>();
    private final SharedBudget.Part backlog;
    private long lastSerial;

    /** {@code onFailure} hears the exception for which a connection is closed. */
    public Peers(ChannelLoop loop, Limits limits, SharedLimits shared, Consumer<RuntimeException> onFailure) {
        this.onFailure = onFailure;
        places = shared.connections;
        backlog = shared.partOf("unsent web bytes", TOTAL_BACKLOG);
        this.loop = loop;
        this.limits = limits;
    }

    public Peer accept(SocketChannel channel) {
        // The oldest gives way, so that idle connections can't lock clients out.
        if (strangers.size() >= limits.strangers()) {
            strangers.iterator().next().abort();
        }
        var peer = new Peer(this, loop, channel, ++lastSerial);
        peer.sweepSoon();
        strangers.add(peer);
        return peer;
    }

    /** Ends a turn. Returns when it wants the next. */
    public long work(long nowNs) {
        while (nextSweepNs() <= nowNs) {
            Peer peer = bySweep.first();
            sweepAt(peer, Peer.NEVER);
            peer.sweep();
        }
        for (int count = due.size(); count > 0; count--) {
            due.remove().finishTurn();
        }
        return due.isEmpty() ? nextSweepNs() : nowNs;
    }

    /** Those whose key has gone become strangers, so they take none of the firm's places and have none of its limits. */
    public void review(Predicate<Login> isValid) {
        for (Peer peer : List.copyOf(members)) {
            if (peer.login == null || isValid.test(peer.login)) {
                continue;
            }
            if (strangers.size() >= limits.strangers()) {
                peer.close();
            } else {
                forget(peer);
                addBacklog(peer, -peer.countedBacklog());
                peer.onKeyRevoked();
                addBacklog(peer, peer.countedBacklog());
                strangers.add(peer);
            }
        }
    }

    public void closeAll() {
        List.copyOf(strangers).forEach(Peer::close);
        List.copyOf(members).forEach(Peer::close);
    }

    @Override
    public boolean admit(Peer peer, Login login) {
        int firm = login.firm().id();
        if (!peer.isOpen() || !places.hasRoomFor(firm) || countByFirm.get(firm) >= limits.perFirm()) {
            return false;
        }
        strangers.remove(peer);
        members.add(peer);
        places.take(firm);
        countByFirm.incrementAndGet(firm);
        addBacklog(peer, -peer.countedBacklog());
        peer.login = login;
        addBacklog(peer, peer.countedBacklog());
        return true;
    }

    @Override
    public void forget(Peer peer) {
        strangers.remove(peer);
        if (members.remove(peer)) {
            places.release(peer.firm());
            countByFirm.decrementAndGet(peer.firm());
        }
    }

    @Override
    public void sweepAt(Peer peer, long loopNs) {
        bySweep.remove(peer);
        peer.sweepNs = loopNs;
        if (loopNs != Peer.NEVER) {
            bySweep.add(peer);
        }
    }

    @Override
    public void markDue(Peer peer) {
        due.add(peer);
    }

    @Override
    public void addBacklog(Peer peer, long bytes) {
        if (bytes != 0) {
            backlog.add(bytes);
            backlogByFirm.merge(peer.firm(), bytes, Long::sum);
        }
    }

    /** Past the total, the firm that holds the most loses its largest. So none is closed for what another holds. */
    @Override
    public void limitBacklog(Peer grown) {
        if (grown.countedBacklog() > PEER_BACKLOG) {
            grown.abort();
        }
        while (backlog.isLargestOver()) {
            int firm = Collections.max(backlogByFirm.entrySet(), Map.Entry.comparingByValue())
                    .getKey();
            (firm == 0 ? strangers : members)
                    .stream()
                            .filter(peer -> peer.firm() == firm)
                            .max(Comparator.comparingLong(Peer::countedBacklog))
                            .orElseThrow()
                            .abort();
        }
    }

    @Override
    public void recoverFrom(RuntimeException failure) {
        onFailure.accept(failure);
    }

    private long nextSweepNs() {
        return bySweep.isEmpty() ? Peer.NEVER : bySweep.first().sweepNs;
    }
}
