package halyard.gateway.reports;

import halyard.gateway.base.EndCause;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.Session;
import halyard.gateway.session.Shard;
import halyard.orders.RejectCause;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** One session's way from its logon to its answer, which needs the {@link Starts} of the shards that it has no cursor for. */
public final class SessionStart implements HeldStarts.Hold {

    private static final int MAX_WAITING_ACTIONS = 4096;

    private final GatewayCore core;
    private final Session session;
    private final BitSet unplacedShards = new BitSet(0);
    private final List<Runnable> waitingActions = new ArrayList<>(0);
    private boolean isHeld;
    private boolean isFromNow;
    private boolean mayBeRefused;
    private boolean awaitsOffer;
    private boolean needsOffer;
    private boolean awaitsListings;
    private boolean isPatient = true;

    public SessionStart(GatewayCore core, Session session) {
        this.core = core;
        this.session = session;
    }

    /** Call it as the session opens. */
    public void add(Shard shard, Reader reader) {
        isFromNow = !session.client.defersStart();
        if (isFromNow) {
            unplacedShards.set(shard.index);
            mayBeRefused = !session.client.startsLate();
            hold();
        }
        shard.streams.expect(reader);
        shard.cursors.starts.begin(reader, !isFromNow, () -> onShardPlaced(shard.index));
    }

    /** Holds the logon's answer for its generation's offer too. One that {@code isNeeded} is of no use after the answer. */
    public void awaitOffer(boolean isNeeded) {
        awaitsOffer = true;
        needsOffer = isNeeded;
        hold();
    }

    /** Holds it for as long as it is patient, so that a shard that a starting gateway hears late is listed in it. */
    public void awaitListings() {
        awaitsListings = true;
        hold();
    }

    public void onOffer() {
        awaitsOffer = false;
        needsOffer = false;
        if (isHeld) {
            core.heldStarts.soon(this::advance);
        }
    }

    /** Whether the adapter must hold the logon's answer, and all else that it would send, until {@code Client.onHoldEnded}. */
    public boolean isHeld() {
        return isHeld;
    }

    /** While this is true the logon must not be accepted, and no action may leave: the next logon would skip its reports. */
    public boolean mayBeRefused() {
        return mayBeRefused;
    }

    /** Keeps an action while the logon {@link #mayBeRefused}. It is then sent, or with a refusal never. */
    public void keep(long request, Runnable send) {
        if (waitingActions.size() < MAX_WAITING_ACTIONS) {
            waitingActions.add(send);
        } else {
            session.reject(request, RejectCause.OVERLOAD, null);
        }
    }

    /** A {@link FirstLogon} for the logon's answer, or nothing unless a shard starts from now. */
    public String firstLogon() {
        if (!isFromNow) {
            return "";
        }
        return new FirstLogon(Arrays.stream(core.shards)
                        .map(shard -> shard.cursors.starts.originOf(session.reports(shard.index)))
                        .toList())
                .text();
    }

    /** Starts the reports that the client has deferred where an earlier {@link #firstLogon} says. */
    public void endDeferral(String firstLogon) {
        FirstLogon first = FirstLogon.parse(firstLogon, core.shards.length);
        if (first == null) {
            session.end(EndCause.BAD_CURSOR, Starts.FOREIGN_LOGON);
            return;
        }
        for (int shard = 0; session.isOpen() && shard < core.shards.length; shard++) {
            core.shards[shard].cursors.starts.endDeferral(
                    session.reports(shard), first.shards().get(shard));
        }
    }

    @Override
    public void onPatienceEnded() {
        isPatient = false;
        needsOffer &= core.shards[0].replicas.mayHavePrimarySoon();
        advance();
    }

    @Override
    public void onLimit() {
        needsOffer = false;
        advance();
        if (mayBeRefused && session.isOpen()) {
            session.end(
                    EndCause.UNAVAILABLE,
                    "shard " + unplacedShards.nextSetBit(0) + " gives no position to start from; log on again, or give"
                            + " a cursor for it or set startsLate");
        }
    }

    private void onShardPlaced(int shard) {
        unplacedShards.clear(shard);
        if (isHeld && unplacedShards.isEmpty()) {
            core.heldStarts.soon(this::advance);
        }
    }

    private void hold() {
        if (!isHeld) {
            isHeld = true;
            core.heldStarts.add(this);
        }
    }

    private void advance() {
        if (mayBeRefused && unplacedShards.isEmpty()) {
            mayBeRefused = false;
            sendWaitingActions();
        }
        boolean hasAll = unplacedShards.isEmpty() && !awaitsOffer && !awaitsListings;
        if (isHeld && !mayBeRefused && !needsOffer && (hasAll || !isPatient)) {
            isHeld = false;
            session.client.onHoldEnded();
        }
    }

    private void sendWaitingActions() {
        for (int i = 0; i < waitingActions.size() && session.isOpen(); i++) {
            waitingActions.get(i).run();
        }
        waitingActions.clear();
    }
}
