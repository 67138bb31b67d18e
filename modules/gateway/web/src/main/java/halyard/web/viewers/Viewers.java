package halyard.web.viewers;

import halyard.adapter.Host;
import halyard.gateway.directory.Login;
import halyard.gateway.feed.FeedHub;
import halyard.gateway.feed.WatchedBooks;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.Shard;
import halyard.web.json.Fields;
import halyard.web.net.Closing;
import halyard.web.net.Peer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One thread's viewers. It goes round them once in each tick, after the keeper has made that tick's editions. */
public final class Viewers {
    public static final String NEEDS_KEY = "this venue's market data needs a key";

    private static final long EDITING_NS = 20_000_000;
    /** A crowd's round is spread over this long, so that it takes no core for long. */
    private static final long ROUND_NS = 60_000_000;

    private static final long MAX_TURN_GAP_NS = 1_000_000;
    private static final int VIEWERS_A_TURN = 32;

    private final Host host;
    private final FeedHub hub;
    private final GatewayCore core;
    private final ArrayDeque<Viewer> round = new ArrayDeque<>();
    private final BitSet currentShards = new BitSet();
    private long tick;
    private int leftInRound;
    private long nextTurnNs;
    private int eras;
    private List<Object> reviewedKeys = List.of();

    public Viewers(Host host, GatewayCore core) {
        this.host = host;
        this.core = core;
        hub = host.feed().hub();
    }

    /** Whether the streams, the ticker and candles need no key. */
    public boolean arePublic() {
        return host.venue().current().marketData().isPublic();
    }

    /** Counts a viewer's connection, or returns false. Those without a firm leave half of a gateway's places to its traders. */
    public boolean admit(Peer peer, @Nullable Login login) {
        boolean hasRoom = login != null
                || host.feed().isOfFeedNode()
                || host.limits().connections.taken() < host.limits().settings.sessions() / 2;
        return hasRoom && peer.admit(Objects.requireNonNullElse(login, Login.PUBLIC));
    }

    /** Throws {@link BadRequest}. The viewer is sent nothing during this call, and is closed once it is no longer allowed. */
    public Viewer add(Fields request, Viewer.Output output, BooleanSupplier isAllowed) {
        Watch watch = Watch.read(request, core);
        closeAllIfResumed();
        var viewer = new Viewer(
                hub, watch, output, isAllowed, tickAt(core.context.loop().nanoTime()));
        round.add(viewer);
        return viewer;
    }

    /** Returns its next deadline. */
    public long work(long nowNs) {
        if (round.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (leftInRound == 0 && tickAt(nowNs) > tick) {
            beginRound(nowNs);
        }
        if (leftInRound > 0 && nowNs >= nextTurnNs) {
            nextTurnNs += Math.min(MAX_TURN_GAP_NS, ROUND_NS * VIEWERS_A_TURN / round.size());
            serveSome();
        }
        return leftInRound > 0 ? nextTurnNs : (tick + 1) * WatchedBooks.TICK_NS + EDITING_NS;
    }

    private static long tickAt(long nowNs) {
        return (nowNs - EDITING_NS) / WatchedBooks.TICK_NS;
    }

    private void beginRound(long nowNs) {
        tick = tickAt(nowNs);
        nextTurnNs = tick * WatchedBooks.TICK_NS + EDITING_NS;
        leftInRound = round.size();
        for (Shard shard : core.shards) {
            currentShards.set(shard.index, shard.rules.areCurrent());
        }
        closeAllIfResumed();
        List<Object> keys = List.of(
                host.logins().version(), arePublic(), host.venue().current().operatorKeyDigests());
        if (!keys.equals(reviewedKeys)) {
            reviewedKeys = keys;
            closeIf(
                    viewer -> !viewer.isAllowed.getAsBoolean(),
                    Closing.BAD_KEY,
                    "the key was revoked, or one is now needed");
        }
    }

    private void serveSome() {
        int sent = 0;
        for (int i = 0; i < VIEWERS_A_TURN && leftInRound > 0; i++, leftInRound--) {
            Viewer viewer = round.remove();
            if (!viewer.isClosed()) {
                round.add(viewer);
                sent += viewer.serve(tick, currentShards);
            }
        }
        hub.countSent(sent);
    }

    /** Sequence numbers may then be given out again. */
    private void closeAllIfResumed() {
        int now = Arrays.stream(core.shards).mapToInt(Shard::era).sum();
        if (now != eras) {
            eras = now;
            closeIf(
                    viewer -> true,
                    Closing.UNAVAILABLE,
                    "an operator resumed a shard; connect again, and start afresh");
        }
    }

    private void closeIf(Predicate<Viewer> test, Closing cause, String reason) {
        for (Viewer viewer : round) {
            if (!viewer.isClosed() && test.test(viewer)) {
                viewer.close();
                viewer.output.close(cause, reason);
            }
        }
    }
}
