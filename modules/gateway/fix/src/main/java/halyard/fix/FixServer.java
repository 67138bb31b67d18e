package halyard.fix;

import halyard.adapter.CoreThread;
import halyard.adapter.Host;
import halyard.adapter.TextCore;
import halyard.fix.reports.SharedCaches;
import halyard.fix.server.Connection;
import halyard.fix.server.ThreadShares;
import halyard.fix.session.FixThread;
import halyard.fix.session.Logon;
import halyard.gateway.base.FairPlaces;
import halyard.gateway.directory.Login;
import halyard.gateway.pool.PoolSize;
import halyard.gateway.pool.PoolThread;
import halyard.gateway.session.GatewayCore;
import halyard.runtime.Address;
import halyard.runtime.ChannelLoop;
import halyard.runtime.DetachedChannel;
import halyard.runtime.Duty;
import io.netty.channel.socket.SocketChannel;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The FIX connections on one thread. */
public final class FixServer implements Duty, Connection.Acceptor {
    static final int MAX_STRANGERS = 4096;

    /** A busy session keeps about 160 KB, mostly for resends, so all take half of the heap at most. */
    private static final int MAX_SESSIONS =
            (int) Math.max(1024, Runtime.getRuntime().maxMemory() / (400 << 10));

    private static final long LOGON_LIMIT_NS = 5_000_000_000L;
    /** Longer than any takeover. */
    private static final long CUT_OFF_NS = 2_500_000_000L;

    private static final long TICK_NS = 100_000_000;
    private static final long POLL_NS = 1_000_000;

    private final ChannelLoop loop;
    private final PoolThread<FixServer> thread;
    public final TextCore text;
    public final ThreadShares shares;

    private final Address address;
    /** Connections that have not shown a key, oldest first. */
    private final Set<Connection> strangers = new LinkedHashSet<>();

    /** With the firm of each. */
    private final Map<Connection, Integer> members = new LinkedHashMap<>();

    private final FairPlaces places;
    private final FairPlaces connections;
    private boolean withdrawn;
    private long reachedNs;
    private long nextTickNs;

    FixServer(Host host, CoreThread core, PoolThread<FixServer> thread, Address address) {
        this.thread = thread;

        loop = core.loop;
        this.address = address;
        text = new TextCore(host, core, thread.meters());
        shares = new ThreadShares(
                new FixThread(loop, text.core, text.meters),
                new SharedCaches(
                        host.limits(),
                        PoolSize.usualOf(host.workers()),
                        loop.random().nextLong()));
        places = host.limits().placesOf("FIX sessions", MAX_SESSIONS);
        connections = host.limits().connections;
    }

    void listen() {
        loop.listenForText(address, this::accept);
    }

    @Override
    public void awaitStart(boolean asksForGuard, Runnable step) {
        text.awaitStart(asksForGuard, step);
    }

    @Override
    public boolean serves(Login login) {
        return thread.workerOfFirm(login).equals(thread);
    }

    @Override
    public boolean passOn(Login login, Logon logon, Supplier<DetachedChannel> detach) {
        PoolThread<FixServer> worker = thread.workerOfFirm(login);
        Consumer<SocketChannel> acceptor = arrived -> worker.server().accept(arrived);
        return thread.passLogon(login.firm().id(), logon.senderCompId(), detach::get, worker, acceptor);
    }

    @Override
    public boolean admit(Connection connection, Login login) {
        if (members.isEmpty()) {
            reachedNs = text.core.awakeNs();
        }
        strangers.remove(connection);
        int firm = login.firm().id();
        if (!members.containsKey(connection) && places.hasRoomFor(firm) && connections.hasRoomFor(firm)) {
            places.take(firm);
            connections.take(firm);
            members.put(connection, firm);
        }
        return members.containsKey(connection);
    }

    @Override
    public void forget(Connection connection) {
        strangers.remove(connection);
        Integer firm = members.remove(connection);
        if (firm != null) {
            places.release(firm);
            connections.release(firm);
        }
    }

    @Override
    public long work(long nowNs) {
        try {
            return takeTurn(nowNs);
        } catch (RuntimeException failure) {
            text.core.recoverFrom(failure);
            logOutAll("the gateway had an internal error; log on again"); // Any one's work may have been cut short.
            return nowNs;
        }
    }

    private void logOutAll(String reason) {
        List.copyOf(members.keySet()).forEach(member -> member.logOut(reason));
    }

    private long takeTurn(long nowNs) {
        long dueNs = text.work(nowNs);
        if (nowNs >= nextTickNs) {
            nextTickNs = nowNs + TICK_NS;
            tick(nowNs);
        }
        boolean isStirred = shares.thread().endTurn();
        boolean idle = strangers.isEmpty() && members.isEmpty() && !withdrawn;
        return Math.min(dueNs, isStirred ? nowNs + POLL_NS : idle ? dueNs : nextTickNs);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing more can be done if closing fails.
    public void accept(SocketChannel channel) {
        if (withdrawn) {
            loop.execute(channel::close); // It came while the port was closing, and may not be registered yet.
            return;
        }
        // The oldest gives way, so that idle connections can't lock clients out.
        if (strangers.size() >= MAX_STRANGERS) {
            strangers.iterator().next().close();
        }
        strangers.add(new Connection(this, shares, channel));
    }

    private void tick(long nowNs) {
        while (!strangers.isEmpty() && nowNs - strangers.iterator().next().acceptedNs > LOGON_LIMIT_NS) {
            strangers.iterator().next().close();
        }
        if (withdrawn || !members.isEmpty()) {
            watchReach(text.core);
        }
    }

    /** A stock initiator tries its next host only when a connection is refused, never when a Logon is. */
    private void watchReach(GatewayCore core) {
        if (IntStream.range(0, core.shards.length).anyMatch(core::canReach)) {
            reachedNs = core.awakeNs();
            if (withdrawn) {
                listenAgain();
            }
        } else if (core.awakeNs() - reachedNs > CUT_OFF_NS) {
            // The port closes first, or a client that dials at once would log on here again.
            thread.atListener(listener -> {
                listener.withdraw();
                loop.execute(() -> shares.thread().stir(() -> logOutAll("this gateway reaches no shard; use another")));
            });
        }
    }

    private void withdraw() {
        if (!withdrawn) {
            loop.log("refuses FIX connections until it reaches a primary");
            loop.stopListening(address);
            withdrawn = true;
        }
    }

    private void listenAgain() {
        try {
            listen();
            withdrawn = false;
            loop.log("takes FIX connections again");
        } catch (UncheckedIOException e) {
            loop.log(String.valueOf(e.getMessage()));
        }
    }
}
