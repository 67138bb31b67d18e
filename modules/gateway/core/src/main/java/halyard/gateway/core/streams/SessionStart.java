package halyard.gateway.core.streams;

import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.Shard;
import halyard.gateway.core.session.Client;
import halyard.gateway.core.session.EndCause;
import halyard.gateway.core.session.Session;
import halyard.runtime.Loop;
import halyard.shardprotocol.Moment;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One session's way from its logon to the {@link Starts} of the shards that it has no cursor for. */
public final class SessionStart {
    private final GatewayCore core;
    private final Session session;
    private int unplacedShards;
    private boolean isHeld;
    private boolean isFromNow;
    private boolean awaitsOffer;
    private boolean awaitsListings;

    public SessionStart(GatewayCore core, Session session) {
        this.core = core;
        this.session = session;
    }

    /** Why a client that drops the reports from before {@link GatewayCore#venueMicros} can't log on now, or null. */
    public static @Nullable String barToCuttingByTime(GatewayCore core, int number, List<Cursor> cursors) {
        boolean isSafe = number == 0
                || Arrays.stream(core.shards)
                        .allMatch(shard -> shard.replicas.knowsTime() || Cursor.find(cursors, shard.index) != null);
        return isSafe ? null : "this gateway has yet to hear a shard's clock, which a client this old needs";
    }

    /** Call it as the session opens. */
    public void add(Shard shard, Reader reader) {
        unplacedShards++;
        isFromNow = !session.client.defersStart();
        if (isFromNow) {
            hold();
        }
        shard.streams.expect(reader);
        shard.cursors.starts.begin(reader, !isFromNow, this::onShardPlaced);
    }

    /** Holds the logon's answer for a generation's offer too. */
    public void awaitOffer() {
        awaitsOffer = true;
        hold();
    }

    /** Holds it for as long as it may be held, so that a shard that a starting gateway hears late is listed in it. */
    public void awaitListings() {
        awaitsListings = true;
        hold();
    }

    public void onOffer() {
        awaitsOffer = false;
        releaseIfReady();
    }

    /** Whether the adapter must hold the logon's answer, and all else that it would send, until {@link Client#onHoldEnded}. */
    public boolean isHeld() {
        return isHeld;
    }

    /** A {@link FirstLogon} for the logon's answer, or nothing unless a shard starts from now. */
    public String firstLogon() {
        if (!isFromNow) {
            return "";
        }
        Moment now = momentAt(Long.MAX_VALUE);
        return new FirstLogon(
                        now,
                        Arrays.stream(core.shards)
                                .map(shard -> shard.cursors.starts.boundOf(session.reports(shard.index), now))
                                .toList())
                .text();
    }

    /**
     * Starts the reports that the client {@linkplain Client#defersStart has deferred}, if that has yet to be done.
     *
     * @param firstLogon as an earlier {@link #firstLogon} gave it, or empty
     * @param clockNs when that was on this gateway's clock, or 0 if the client doesn't know
     */
    public void endDeferral(String firstLogon, long clockNs) {
        FirstLogon first = FirstLogon.parse(firstLogon, core.shards.length);
        if (first == null && !firstLogon.isEmpty()) {
            session.end(EndCause.BAD_CURSOR, "the first logon is not one that this venue gave");
            return;
        }
        Moment moment = first != null && clockNs == 0 ? first.moment() : momentAt(clockNs);
        for (int shard = 0; session.isOpen() && shard < core.shards.length; shard++) {
            FirstLogon.Bound bound =
                    first == null ? FirstLogon.Bound.NONE : first.shards().get(shard);
            core.shards[shard].cursors.starts.endDeferral(session.reports(shard), moment, bound);
        }
    }

    private void onShardPlaced() {
        unplacedShards--;
        releaseIfReady();
    }

    private void hold() {
        if (!isHeld) {
            isHeld = true;
            core.heldStarts.add(this::endHold);
        }
    }

    private void releaseIfReady() {
        if (isHeld && unplacedShards == 0 && !awaitsOffer && !awaitsListings) {
            core.heldStarts.onPlaced(this::endHold);
        }
    }

    /** A shard that has given no fresh position starts from this moment. */
    private void endHold() {
        if (isHeld) {
            isHeld = false;
            Moment now = momentAt(Long.MAX_VALUE);
            for (int shard = 0; isFromNow && session.isOpen() && shard < core.shards.length; shard++) {
                core.shards[shard].cursors.starts.placeAt(session.reports(shard), now);
            }
            session.client.onHoldEnded();
        }
    }

    /** It is no later than now. */
    Moment momentAt(long clockNs) {
        Loop loop = core.context.loop();
        return new Moment(loop.clockId(), Math.min(clockNs, loop.nanoTime()));
    }
}
