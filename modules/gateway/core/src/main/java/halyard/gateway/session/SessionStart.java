package halyard.gateway.session;

import halyard.gateway.base.ByShard;
import halyard.gateway.base.Caller;
import halyard.gateway.base.EndCause;
import halyard.gateway.reports.FirstLogon;
import halyard.gateway.reports.HeldStarts;
import halyard.gateway.reports.Reader;
import halyard.gateway.reports.SessionReports;
import halyard.gateway.reports.ShardReports;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** One session's way from its logon to its answer, which needs the {@code Starts} of the shards that it has no cursor for. */
public final class SessionStart implements HeldStarts.Hold {

    private static final int MAX_WAITING_ACTIONS = 4096;

    private final ByShard<ShardReports> shards;
    private final HeldStarts heldStarts;
    private final Caller caller;
    private final Client client;
    private final SessionReports reports;
    private final BitSet unplacedShards = new BitSet(0);
    private final List<Runnable> waitingActions = new ArrayList<>(0);
    private boolean isFromNow;
    private boolean awaitsOffer;
    private boolean needsOffer;
    private boolean awaitsListings;
    private boolean isPatient = true;

    SessionStart(ByShard<ShardReports> shards, HeldStarts heldStarts, Client client, SessionReports reports) {
        this.shards = shards;
        this.heldStarts = heldStarts;
        this.client = client;
        this.reports = reports;
        caller = reports.recipient.caller;
    }

    /** Call it as the session opens, for each shard that it has no cursor for. */
    void add(ShardReports shard) {
        Reader reader = reports.of(shard.index);
        isFromNow = !client.defersStart();
        if (isFromNow) {
            unplacedShards.set(shard.index);
            caller.set(Caller.MAY_BE_REFUSED, !client.startsLate());
            hold();
        }
        shard.streams.expect(reader);
        shard.cursors.starts.begin(reader, !isFromNow, () -> onShardPlaced(shard.index));
    }

    /** Holds the logon's answer for its generation's offer too. One that {@code isNeeded} is of no use after the answer. */
    void awaitOffer(boolean isNeeded) {
        awaitsOffer = true;
        needsOffer = isNeeded;
        hold();
    }

    /** Holds it for as long as it is patient, so that a shard that a starting gateway hears late is listed in it. */
    public void awaitListings() {
        awaitsListings = true;
        hold();
    }

    void onOffer() {
        awaitsOffer = false;
        needsOffer = false;
        if (isHeld()) {
            heldStarts.soon(this::advance);
        }
    }

    /** Whether the adapter must hold the logon's answer, and all else that it would send, until {@code Client.onHoldEnded}. */
    public boolean isHeld() {
        return caller.is(Caller.HELD);
    }

    /** While this is true the logon must not be accepted, and no action may leave: the next logon would skip its reports. */
    public boolean mayBeRefused() {
        return caller.is(Caller.MAY_BE_REFUSED);
    }

    /** Keeps an action while the logon {@link #mayBeRefused}. It is then sent, or with a refusal never. Returns whether there was room. */
    boolean keep(Runnable send) {
        return waitingActions.size() < MAX_WAITING_ACTIONS && waitingActions.add(send);
    }

    /** A {@link FirstLogon} for the logon's answer, or nothing unless a shard starts from now. */
    public String firstLogon() {
        if (!isFromNow) {
            return "";
        }
        return new FirstLogon(shards.stream()
                        .map(shard -> shard.cursors.starts.originOf(reports.of(shard.index)))
                        .toList())
                .text();
    }

    /** Starts the reports that the client has deferred where an earlier {@link #firstLogon} says. */
    public void endDeferral(String firstLogon) {
        FirstLogon first = FirstLogon.parse(firstLogon, shards.size());
        if (first == null) {
            caller.end(EndCause.BAD_CURSOR, FirstLogon.FOREIGN);
            return;
        }
        for (int shard = 0; caller.isOpen() && shard < shards.size(); shard++) {
            shards.get(shard)
                    .cursors
                    .starts
                    .endDeferral(reports.of(shard), first.shards().get(shard));
        }
    }

    @Override
    public void onPatienceEnded() {
        isPatient = false;
        needsOffer &= shards.get(0).rules.replicas.mayHavePrimarySoon();
        advance();
    }

    @Override
    public void onLimit() {
        needsOffer = false;
        advance();
        if (mayBeRefused() && caller.isOpen()) {
            caller.end(
                    EndCause.UNAVAILABLE,
                    "shard " + unplacedShards.nextSetBit(0) + " gives no position to start from; log on again, or give"
                            + " a cursor for it or set startsLate");
        }
    }

    private void onShardPlaced(int shard) {
        unplacedShards.clear(shard);
        if (isHeld() && unplacedShards.isEmpty()) {
            heldStarts.soon(this::advance);
        }
    }

    private void hold() {
        if (!isHeld()) {
            caller.set(Caller.HELD, true);
            heldStarts.add(this);
        }
    }

    private void advance() {
        if (mayBeRefused() && unplacedShards.isEmpty()) {
            caller.set(Caller.MAY_BE_REFUSED, false);
            sendWaitingActions();
        }
        boolean hasAll = unplacedShards.isEmpty() && !awaitsOffer && !awaitsListings;
        if (isHeld() && !mayBeRefused() && !needsOffer && (hasAll || !isPatient)) {
            caller.set(Caller.HELD, false);
            client.onHoldEnded();
        }
    }

    private void sendWaitingActions() {
        for (int i = 0; i < waitingActions.size() && caller.isOpen(); i++) {
            waitingActions.get(i).run();
        }
        waitingActions.clear();
    }
}
