package halyard.gateway.core.orders;

import halyard.events.EventReader;
import halyard.gateway.core.GatewayCore;
import halyard.orders.ClientId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an ID means by an action that has had no ack. A failed request's ID may be used again, so a reference is bound to
 * the note that its ID had when it was made.
 */
public final class Attempted {
    /** Behind every position. */
    public static final long NO_POSITION = Long.MAX_VALUE;

    /** By then an attempt has been answered. */
    private static final long IN_FLIGHT_NS = 2_000_000_000;

    /** The time of day of its first sending. */
    private final long madeMicros;

    /** An earlier ID of its chain, or null if it is a new. A search moves it towards the first. */
    private @Nullable ClientId named;
    /** The note that {@link #named} is bound to. */
    private @Nullable Attempted via;
    /** Its reference, as the client spelled it. */
    private @Nullable ClientId given;

    private long atNs;
    /** When its ID last came with another meaning. */
    private @Nullable Long rivalAtNs;

    private boolean outdated;
    /** What is sequenced with its ID behind this position is a later request. */
    private long reusedAfter = NO_POSITION;

    private boolean dropped;

    Attempted(long madeMicros) {
        this.madeMicros = madeMicros;
    }

    @Nullable
    ClientId named() {
        return named;
    }

    @Nullable
    Attempted via() {
        return via;
    }

    void onSent(@Nullable ClientId reference, long nowNs) {
        given = reference;
        atNs = nowNs;
    }

    void pointTo(@Nullable ClientId id, @Nullable Attempted meaning) {
        named = id;
        via = dropped ? null : meaning;
    }

    /** Whether a reference with this spelling, or one that leads to this earlier ID, is to the same order. */
    boolean agreesWith(@Nullable ClientId spelling, @Nullable ClientId earlier) {
        return Objects.equals(given, spelling) || Objects.equals(named, earlier);
    }

    /** If so, the same request would mean another order if it came now. */
    boolean namesReusedId() {
        return via != null && via.outdated;
    }

    void succeed(Attempted rival) {
        rivalAtNs = rival.atNs;
    }

    /** For an alias whose ID is also that of a request under way. */
    public void contest(GatewayCore core) {
        rivalAtNs = ChainResolver.nowNs(core);
    }

    /** Its ID has been given to another request, which will be sequenced behind this position if at all. */
    void outdate(long position) {
        outdated = true;
        // If it had a rival of its own, that may be what is sequenced.
        reusedAfter = isContested(atNs) ? NO_POSITION : position;
    }

    boolean isOutdated() {
        return outdated;
    }

    /**
     * Whether the action that has its ID says nothing about a reference that is bound to it. A gateway's positions lag and
     * its clock may be off, so both must say so.
     */
    boolean precedes(EventReader event) {
        return event.position > reusedAfter && event.timeMicros >= madeMicros;
    }

    /** Nobody counts it any longer, so it may keep no other note in memory. */
    public void drop() {
        dropped = true;
        via = null;
    }

    /** Whether a reference that is bound to it must be resolved afresh. */
    boolean isVoid() {
        return dropped && !outdated;
    }

    /** Whether another request with its ID and another meaning may yet be sequenced, or it in that one's place. */
    boolean isContested(long nowNs) {
        return rivalAtNs != null && nowNs - rivalAtNs < IN_FLIGHT_NS;
    }

    boolean isNewInFlight(long nowNs) {
        return named == null && nowNs - atNs < IN_FLIGHT_NS;
    }
}
