package halyard.gateway.core;

import halyard.orders.ClientId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an ID means by an action that has had no ack. A failed request's ID may be used again, so a reference is bound to
 * the note that its ID had when it was made.
 */
public final class Attempted {
    /** By then an attempt has been answered. */
    private static final long IN_FLIGHT_NS = 2_000_000_000;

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
    private boolean dropped;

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
        return (Objects.equals(given, spelling) || Objects.equals(named, earlier)) && (via == null || !via.outdated);
    }

    void succeed(Attempted rival) {
        rivalAtNs = rival.atNs;
    }

    /** For an alias whose ID is also that of a request under way. */
    public void contest(GatewayCore core) {
        rivalAtNs = ChainResolver.nowNs(core);
    }

    /** Its ID has been given to another request. */
    void outdate() {
        outdated = true;
    }

    /** Nobody counts it any longer, so it may keep no other note in memory. */
    void drop() {
        dropped = true;
        via = null;
    }

    /** Whether a reference that is bound to it must be resolved afresh. */
    boolean isVoid() {
        return dropped && !outdated;
    }

    /** Whether it alone knows the order that is meant: the venue may know its ID as a later request's. */
    boolean outranksTheVenue() {
        return outdated && named != null;
    }

    /** The last of the outdated notes in a row that this one begins. It shortens the row, which a client may make long, or a ring. */
    Attempted lastOutdated() {
        Attempted at = this;
        for (Attempted next = via; next != null && !next.equals(at) && next.outranksTheVenue(); next = at.via) {
            at.pointTo(next.named, next.via);
            at = next;
        }
        return at;
    }

    /** Whether another request with its ID and another meaning may yet be sequenced, or it in that one's place. */
    boolean isContested(long nowNs) {
        return rivalAtNs != null && nowNs - rivalAtNs < IN_FLIGHT_NS;
    }

    boolean isNewInFlight(long nowNs) {
        return named == null && nowNs - atNs < IN_FLIGHT_NS;
    }
}
