package halyard.engine.sequencer;

import halyard.engine.RelayedLink;
import halyard.engine.Replies;
import halyard.orders.ActionKind;
import halyard.orders.SessionKey;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * On the primary: keeps what a session sent on an earlier connection from being sequenced behind a later one's actions. A
 * connection's first attempt in an epoch raises its session's fence, and all gateways are told. What they sent for that
 * session before they heard is refused. Whether to send more is their decision, since only they see the connection.
 */
public final class Fences {
    /** A new link is told of the fences this young. Its stream shows what came of older ones. */
    private static final long TOLD_FOR_NS = 10_000_000_000L;

    /** Numbers rise through all epochs. */
    public record Fence(int epoch, long number, int session, long connection, int link, long raisedNs) {}

    private final Int2ObjectHashMap<Fence> bySession = new Int2ObjectHashMap<>();
    private Consumer<Fence> onRaised = fence -> {};
    private int epoch;
    private long openedNs;
    private long lastNumber;

    void onRaised(Consumer<Fence> listener) {
        onRaised = listener;
    }

    /** The last that took attempts here, or 0. */
    int epoch() {
        return epoch;
    }

    void open(int openEpoch, long nowNs) {
        if (openEpoch > epoch) {
            epoch = openEpoch;
            openedNs = nowNs;
            bySession.clear();
        }
    }

    /** For an attempt that has just come in the open epoch. It may raise the fence. */
    boolean admits(Attempt attempt, long nowNs) {
        int session = attempt.action.session;
        if (attempt.action.kind == ActionKind.CANCEL || attempt.isShared || SessionKey.number(session) == 0) {
            return true;
        }
        if (hasMissed(attempt.from, attempt.fencesSeen, session)) {
            return false;
        }
        Fence last = attempt.connection == 0 ? null : bySession.get(session);
        if (attempt.connection != 0 && (last == null || last.connection != attempt.connection)) {
            var fence = new Fence(epoch, ++lastNumber, session, attempt.connection, attempt.from.id, nowNs);
            bySession.put(session, fence);
            onRaised.accept(fence);
        }
        return true;
    }

    /** Whether a gateway spoke for a session without knowing that it has gone on elsewhere. */
    boolean hasMissed(RelayedLink from, long fencesSeen, int session) {
        Fence fence = fencesSeen >= lastNumber ? null : bySession.get(session);
        return fence != null && fence.link != from.id && fencesSeen < fence.number;
    }

    /** Brings a link up to date. {@code position} is the last that has been matched. */
    void tell(Replies replies, long position, long nowNs) {
        long sinceNs = Math.max(openedNs, nowNs - TOLD_FOR_NS);
        for (Fence fence : bySession.values()) {
            if (fence.raisedNs >= sinceNs) {
                replies.fence(fence, nowNs - fence.raisedNs);
            }
        }
        replies.fencesTold(lastNumber, nowNs - sinceNs, position);
    }
}
