package halyard.relay;

import halyard.orders.Site;
import io.netty.channel.socket.SocketChannel;

/**
 * One relayed connection: a handshake, then a pipe each way. The operating system accepts the caller at once, so the
 * handshake's round trip is added before the first bytes.
 */
final class Connection {
    private final Lane lane;
    private final Passage passage;
    private final Site callerSite;
    private final Site targetSite;
    private final Pipe outbound;
    private final Pipe inbound;
    private long dialNs = Lane.NEVER;
    private boolean busy;

    Connection(Lane lane, Passage passage) {
        this.lane = lane;
        this.passage = passage;
        callerSite = passage.route().from();
        targetSite = lane.settings().opposite(callerSite);
        outbound = new Pipe(lane, passage, callerSite, this::markBusy);
        inbound = new Pipe(lane, passage, targetSite, this::markBusy);
    }

    void accept(SocketChannel caller) {
        outbound.readFrom(caller);
        dialNs = lane.loop().nanoTime() + lane.drawCrossingNs();
        markBusy();
    }

    /** Does what is due. Returns when something next will be. */
    long advance(long nowNs) {
        if (dialNs == Lane.NEVER) {
            return Math.min(outbound.advance(nowNs, inbound), inbound.advance(nowNs, outbound));
        }
        long handshakeNs = passage.arrivalNs(targetSite, passage.arrivalNs(callerSite, dialNs));
        if (handshakeNs == Lane.NEVER && outbound.hasEnded()) {
            // The caller gave up on a blocked link, and the target will never know.
            outbound.abandon();
            dialNs = Lane.NEVER;
        } else if (nowNs >= handshakeNs) {
            dial(nowNs);
            return nowNs;
        }
        return handshakeNs;
    }

    void onHealed(Passage healed, Site from) {
        if (healed == passage) {
            (from == callerSite ? outbound : inbound).onHealed();
        }
    }

    boolean leaveIfIdle() {
        busy = dialNs != Lane.NEVER || outbound.isBusy() || inbound.isBusy();
        return !busy;
    }

    /** The opening packet has reached the target. Its answer must go back before the caller's bytes can come. */
    private void dial(long nowNs) {
        dialNs = Lane.NEVER;
        outbound.holdDataUntil(nowNs + 2 * lane.oneWayNs());
        inbound.holdDataUntil(nowNs + 3 * lane.oneWayNs());
        lane.loop().sockets().dial(passage.route().target(), inbound::readFrom, inbound::onEnd);
    }

    private void markBusy() {
        if (!busy) {
            busy = true;
            lane.onBusy(this);
        }
    }
}
