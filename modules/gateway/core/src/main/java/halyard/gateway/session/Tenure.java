package halyard.gateway.session;

import halyard.gateway.base.Caller;
import halyard.gateway.base.EndCause;
import halyard.gateway.orders.Sender;
import halyard.gateway.queries.RankSearch;
import halyard.gateway.queries.SessionRecords;
import halyard.orders.ActionKind;
import halyard.orders.EraPosition;
import halyard.orders.Generation;
import halyard.orders.RejectCause;
import halyard.orders.SessionValue;
import halyard.orders.Setting;
import halyard.runtime.Loop;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One connection's way to its {@link Generation}. It judges nothing: the shards say who holds the session.
 *
 * <p>A generation counts only for what its client sends after the offer. A logon can be read long after its client has moved on, and
 * its rank would then stop the successor.
 */
public final class Tenure {
    /** What a logon says of its generation. */
    public enum Claim {
        SHARES,
        WANTS_OFFER,
        /** It has had an offer, and counts up from that. */
        BRINGS_OWN,
        /** The logon's answer stands for the offer, and whatever comes next for its echo. */
        LEAVES_TO_GATEWAY
    }

    private enum State {
        /** Session 0, or one that many HTTP requests use. It is a sharer that has no connection. */
        UNCONNECTED,
        SHARING,
        /** Shard 0 has yet to give its rank. */
        RANKING,
        /** The client has yet to show that it has had the offer. */
        OFFERED,
        AWAITING_OWN,
        /** It has the generation that the gateway gave it, and has yet to use it. So it is in nobody's way, and nobody ends it. */
        LISTENING,
        NUMBERED,
        /** A shard has a higher generation, so it is about to end. */
        PASSED
    }

    private static final String LATER_CONNECTION = "a later connection has the session";

    private final Loop loop;
    private final Shard[] shards;
    private final Sender sender;
    private final Client client;
    private final SessionStart start;
    private final Presence.Connection presence;

    private State state = State.UNCONNECTED;
    private Claim claim = Claim.SHARES;
    private @Nullable RankSearch search;
    private long offer = Generation.NONE;

    private LogonPositions logonPositions = LogonPositions.NONE;

    private boolean isAnswered;
    private boolean hasSpokenSinceAnswer;
    private boolean isStated;

    Tenure(Loop loop, Shard[] shards, Sender sender, Client client, SessionStart start, Presence.Connection presence) {
        this.loop = loop;
        this.shards = shards;
        this.sender = sender;
        this.client = client;
        this.start = start;
        this.presence = presence;
    }

    /** Call it as a connection logs on. */
    public void begin(Claim itsClaim) {
        if (!sender.isNamed()) {
            return;
        }
        claim = itsClaim;
        sender.onLogon(
                presence.knownOnArrival().stream()
                        .mapToLong(EraPosition::position)
                        .toArray(),
                presence.silencesOnArrival());
        enter(
                switch (claim) {
                    case SHARES -> State.SHARING;
                    case BRINGS_OWN -> State.AWAITING_OWN;
                    case WANTS_OFFER, LEAVES_TO_GATEWAY -> State.RANKING;
                });
        if (state == State.RANKING) {
            if (client.keepsCursors()) {
                start.awaitOffer(claim == Claim.LEAVES_TO_GATEWAY);
            }
            search = Shard.findRank(shards, sender.key, () -> state == State.RANKING && sender.isOpen(), this::onRank);
        }
    }

    /** Call it just before the logon's answer is sent. */
    public void onAnswer() {
        isAnswered = true;
        if (state == State.RANKING) {
            logonPositions = LogonPositions.of(shards);
        }
        if (state == State.OFFERED && claim == Claim.WANTS_OFFER) {
            client.onOffer(offer);
        }
    }

    /** Takes the generation that the client gives. Returns why that can't be done, or null. */
    public @Nullable String take(long stated) {
        if (state == State.UNCONNECTED || state == State.SHARING || isStated) {
            return "a connection has one generation, and a sharer or session 0 has none";
        }
        String problem = Generation.problem(stated, loop.wallMicros());
        if (problem == null && state != State.PASSED) {
            isStated = true;
            start.onOffer();
            number(stated);
        }
        return problem;
    }

    /** What its requests carry from now on. Without one they are a sharer's. */
    public long generation() {
        return sender.generation;
    }

    /** What tells earlier actions from the present request, if its logon was answered with no rank. */
    LogonPositions logonPositions() {
        return hasSpokenSinceAnswer ? logonPositions : LogonPositions.NONE;
    }

    /** The generation that its rank gives it, though it may not have taken that yet. */
    public long offer() {
        return offer;
    }

    /** Until then its client may have given the logon up. */
    public boolean hasSpokenSinceAnswer() {
        return hasSpokenSinceAnswer;
    }

    public boolean isRanking() {
        return state == State.RANKING;
    }

    /** Whether its logon has promised a generation that it has yet to give. */
    boolean owesGeneration() {
        return state == State.AWAITING_OWN;
    }

    /** Why it may not send such an action for now, or null. After the logon's answer, an action must keep its place. */
    public @Nullable RejectCause barTo(ActionKind kind) {
        if (state == State.NUMBERED || kind == ActionKind.CANCEL) {
            return null;
        }
        return switch (state) {
            case UNCONNECTED, SHARING, LISTENING, NUMBERED -> null;
            case PASSED -> RejectCause.OVERLOAD;
            case RANKING ->
                claim == Claim.LEAVES_TO_GATEWAY && !isAnswered
                        ? null
                        : Objects.requireNonNull(search).delay();
            // Had it come after the answer, it would have ended this state.
            case OFFERED -> claim == Claim.LEAVES_TO_GATEWAY ? null : RejectCause.NO_PRIMARY;
            case AWAITING_OWN -> RejectCause.NO_PRIMARY;
        };
    }

    /** Hears that a shard has journaled a generation of its session. */
    public void onHolder(int shard, long holder) {
        if (state == State.NUMBERED && sender.generation < holder) {
            enter(State.PASSED);
            if (isStated && sender.isOpen()) {
                client.onLaterGeneration(shard, holder);
            }
            presence.dismiss(EndCause.SUPERSEDED, LATER_CONNECTION);
        }
    }

    /** The same, when that holder's acks may come next. If it is a later program, this one must hear none, and ends at once. */
    public void onSuccession(int shard, long holder) {
        if (holder > sender.generation && !Generation.areOfOneProgram(holder, sender.generation)) {
            onHolder(shard, holder);
            if (state == State.PASSED) {
                sender.end(EndCause.SUPERSEDED, LATER_CONNECTION);
            }
        }
    }

    /** Call it before anything that is to carry its generation. */
    public void onUse() {
        if (state == State.LISTENING) {
            number(sender.generation);
        }
    }

    /**
     * Has the session's orders cancelled once it has been connected nowhere for this long. Call it before the first
     * order. Returns why that can't be done, or null.
     */
    public @Nullable String cancelOnDisconnect(long periodMs) {
        String problem =
                sender.isNamed() ? Setting.Guard.problem(periodMs) : "session 0 has no orders to cancel on disconnect";
        if (problem == null && sender.isOpen()) {
            sender.graceMs = (int) periodMs;
            presence.onRequest();
            onUse();
            announce();
        }
        return problem;
    }

    /** Whether the shard has confirmed this connection's cancel-on-disconnect, and is in reach. */
    public boolean isGuardedOn(int shard) {
        return sender.graceMs != 0 && presence.isGuardedOn(shards[shard]) && shards[shard].replicas.primary() != null;
    }

    /** For a client that has no barriers. It tries until each shard has its generation or a higher one. */
    public void claimAllShards() {
        Arrays.stream(shards).forEach(this::claimShard);
    }

    /** Has its generation journaled. Behind that entry, the shard takes only cancels from earlier ones. */
    void journalOn(Shard shard, SessionRecords.Listener listener) {
        shard.records.write(SessionValue.generation(sender.key, sender.generation), record -> {
            if (record != null) {
                onHolder(shard.index, record.versionOf(SessionValue.Slot.GENERATION));
            }
            listener.onRecord(record);
        });
    }

    /** Call it when its generation, its grace period or its right to its number has changed. */
    void announce() {
        if (sender.isOpen() && (state == State.NUMBERED || sender.graceMs != 0)) {
            // While it has no rank, its request is a sharer's.
            boolean hasPlace = state == State.SHARING || state == State.NUMBERED;
            boolean mayAsk = hasPlace || (state == State.RANKING && hasSpokenSinceAnswer);
            // One that may have a FIX name's number must not give that name an option.
            presence.update(
                    sender.generation,
                    sender.graceMs,
                    sender.graceMs != 0 && mayAsk && !sender.is(Caller.CLAIMING),
                    hasPlace);
        }
    }

    void onInput() {
        if (hasSpokenSinceAnswer || !isAnswered) {
            return;
        }
        hasSpokenSinceAnswer = true;
        if (state == State.OFFERED && claim == Claim.LEAVES_TO_GATEWAY) {
            enter(State.LISTENING);
            sender.generation = offer;
        }
        if (sender.graceMs != 0) {
            onUse();
            announce();
        }
    }

    private void claimShard(Shard shard) {
        if (sender.isOpen()) {
            onUse();
            journalOn(shard, record -> {
                if (record == null || record.versionOf(SessionValue.Slot.GENERATION) < sender.generation) {
                    shard.records.retryLater(this, () -> claimShard(shard));
                }
            });
        }
    }

    private void enter(State next) {
        state = next;
        sender.isConnection = true;
        sender.set(Caller.UNRANKED, next != State.SHARING && next != State.NUMBERED);
    }

    private void onRank(long rank) {
        if (isAnswered && claim == Claim.LEAVES_TO_GATEWAY) {
            // It has no way to show that it outlived this rank, which may be above its own next connection's.
            presence.dismiss(EndCause.UNAVAILABLE, "shard 0 is back; log on again to place orders");
            return;
        }
        enter(State.OFFERED);
        offer = Generation.firstOf(rank, loop.random());
        if (isAnswered) {
            client.onOffer(offer);
        } else {
            start.onOffer();
        }
    }

    private void number(long itsGeneration) {
        enter(State.NUMBERED);
        sender.generation = itsGeneration;
        announce();
    }
}
