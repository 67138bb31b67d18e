package halyard.engine.sequencer;

import halyard.engine.Pulse;
import halyard.engine.RelayedLink;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ByteReader;
import halyard.orders.Generation;
import halyard.orders.MalformedDataException;
import halyard.orders.MassCancel;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Sharding;
import halyard.shardprotocol.SubmitEntry;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads and checks attempts, and admits them in small groups, so that their ID lookups share their cache misses. Most frames have
 * only a few, so a group is of any of a turn's frames. It must be admitted before any other request is read.
 */
public final class Arrivals {
    /** The longest that anything but a cancel may have been held up on its way. */
    private static final long MAX_AGE_NS = 1_000_000_000;

    private final Admission admission;
    private final Pulse pulse;
    private final int shard;
    private final int shardCount;
    private final Attempt[] group = new Attempt[KnownIds.GROUP];
    private final SubmitEntry entry = new SubmitEntry();
    private int count;

    /** How many were there before the read that is under way. */
    private int countBeforeRead;

    // Of the frame being read.
    private @Nullable RelayedLink from;
    private Credits.@Nullable Account account;

    private ByteReader in = new ByteReader();
    private int epoch;
    private long arrivedNs;

    private IntPredicate knowsAccessOf = firm -> false;

    public Arrivals(Admission admission, Pulse pulse, int shard, int shardCount) {
        this.pulse = pulse;
        this.admission = admission;
        this.shard = shard;
        this.shardCount = shardCount;
    }

    /** {@code arrivedNs} is when the frame would have arrived if no buffer had held it up. */
    void begin(
            RelayedLink from,
            Credits.Account account,
            int epoch,
            long arrivedNs,
            IntPredicate knowsAccessOf,
            ByteReader in) {

        this.knowsAccessOf = knowsAccessOf;
        this.from = from;
        this.account = account;

        this.epoch = epoch;
        this.arrivedNs = arrivedNs;
        this.in = in;
    }

    /** Returns whether the frame has more. Throws {@link MalformedDataException}. */
    boolean readGroup() {
        while (count < group.length && in.hasMore()) {
            entry.read(in);
            Attempt attempt = next(entry.attempt, entry.resubmission, entry.graceMs);
            Action action = attempt.action;
            action.read(in);
            requireValid(action);
            attempt.expiresNs =
                    action.kind == ActionKind.CANCEL ? Long.MAX_VALUE : arrivedNs + Math.min(MAX_AGE_NS, entry.lifeNs);
            expireIfAccessIsInDoubt(attempt);

            attempt.generation = generationOf(action, entry.generation);
            attempt.keepsGuard = entry.keepsGuard;
            attempt.firstOrderSeen = entry.firstOrderSeen;
            attempt.mayBeRoot = entry.mayBeRoot && !action.hasRef();
            attempt.setNaming(action.hasRef() ? entry.naming : null);
            attempt.convoy = entry.followsMassCancel ? attempt.from.convoys.get(action.session) : null;
            if (epoch != 0) {
                attempt.credit = Objects.requireNonNull(account).take(action.kind.isUrgent());
            }
        }
        return in.hasMore();
    }

    /** Throws {@link MalformedDataException}. */
    void readMassCancel(long number, int session, long generation, boolean followsAnother) {
        MassCancel request = MassCancel.read(in);
        int instrument = request.instrument();
        if (session < 0 || (instrument != 0 && Sharding.shardOf(instrument, shardCount) != shard)) {
            throw new MalformedDataException("a mass cancel has no session, or is for another shard");
        }
        Attempt attempt = next(number, true, 0);
        request.toStandIn(session, attempt.action);

        attempt.generation = generationOf(attempt.action, generation);
        attempt.keepsGuard = false;
        attempt.firstOrderSeen = SubmitEntry.NOT_FIRST;
        attempt.mayBeRoot = false;
        attempt.setNaming(null);
        if (!followsAnother) {
            attempt.from.convoys.put(session, new Convoy());
        }
        attempt.convoy = SessionKey.number(session) == 0 ? null : attempt.from.convoys.get(session);
        attempt.expiresNs = arrivedNs + MAX_AGE_NS; // A late one would cover orders that came after it.
        expireIfAccessIsInDoubt(attempt);
    }

    /** Passes on what has been read. */
    public void admit(long nowNs) {
        if (count > 0) {
            admission.offer(group, count, nowNs);
            count = 0;
            countBeforeRead = 0;
            pulse.onProgress();
        }
    }

    /** Call it after each read. */
    void admitIfFull(long nowNs) {
        if (count == group.length) {
            admit(nowNs);
        }
        countBeforeRead = count;
    }

    /** Forgets what the last read added. */
    void discard() {
        count = countBeforeRead;
    }

    /** Its key may have been revoked. */
    private void expireIfAccessIsInDoubt(Attempt attempt) {
        if (!knowsAccessOf.test(SessionKey.firm(attempt.action.session))) {
            attempt.expiresNs = Long.MIN_VALUE;
        }
    }

    private Attempt next(long number, boolean resubmission, int graceMs) {
        RelayedLink link = Objects.requireNonNull(from);
        if (group[count] == null) {
            group[count] = new Attempt(link);
        }
        Attempt attempt = group[count++];
        attempt.from = link;
        attempt.number = number;
        attempt.epoch = epoch;

        attempt.resubmission = resubmission;
        attempt.credit = null;
        attempt.graceMs = graceMs;
        return attempt;
    }

    private static long generationOf(Action action, long given) {
        if (given < 0 || (given != Generation.NONE && SessionKey.number(action.session) == 0)) {
            throw new MalformedDataException("a generation is negative, or has no session");
        }
        return given;
    }

    /** What is journaled is matched on all three replicas, so one bad action could stop them all. */
    private void requireValid(Action action) {
        String problem = action.problem();
        if (problem != null || Sharding.shardOf(action.instrument, shardCount) != shard) {
            throw new MalformedDataException(problem != null ? problem : "the instrument is in another shard");
        }
        if (!action.clientId.hasValidText() || (action.hasRef() && !action.refId.hasValidText())) {
            throw new MalformedDataException("an ID must unpack to 1 to 36 printable ASCII characters");
        }
        if (entry.graceMs != 0
                && (SessionKey.number(action.session) == 0 || Setting.Guard.problem(entry.graceMs) != null)) {
            throw new MalformedDataException("a session or its grace period is out of range");
        }
    }
}
