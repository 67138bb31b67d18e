package halyard.load;

import halyard.check.CallerNotes;
import halyard.client.Ack;
import halyard.client.AttemptObserver;
import halyard.client.Backoff;
import halyard.client.ClientCore;
import halyard.client.ClientSettings;
import halyard.client.Failure;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ByteReader;
import halyard.orders.OrderTerms;
import halyard.orders.RejectCause;
import halyard.orders.Sharding;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.ControlledMessageHandler;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.jspecify.annotations.Nullable;

/** One sending thread's work: submits each row at its time, retries it as a firm would, and tells the tally what becomes of it. */
final class Sender implements Duty {
    private static final int ROWS_PER_STEP = 512;
    /** A turn sends for as long as it has done other things, or reading thousands of sockets would starve the rows. */
    private static final long LONGEST_SENDING_NS = 20_000_000;
    /** With few sessions, a long turn would only push its rows out of the cache before their acks are read. */
    private static final long SENDING_NS_PER_SEAT = 50_000;

    /** Reading text can take so long with few sessions too. */
    private static final long LONGEST_DIALECT_SENDING_NS = 100_000_000;

    private static final long IDLE_NS = 1_000_000;
    /** By this long after its deadline, an order has been sequenced or never will be. */
    private static final long LAST_LEG_NS = 500_000_000;

    /** The other interfaces get no deadline, so an order lives for a second from each sending. It must be in within two. */
    private static final long LAST_DIALECT_RETRY_NS = 900_000_000;

    /** A reading of the clock costs a thirtieth of a row. */
    private static final int ROWS_PER_CLOCK_READING = 16;

    private static final int MAX_WARNINGS = 10;
    private static final Failure WINDOW_FULL =
            new Failure(Failure.Kind.REJECTED, RejectCause.OVERLOAD, "the window is full");

    private final Loop loop;
    private final LoadSettings settings;
    private final RingBuffer[] rows;
    private final RingBuffer samples;
    private final Supplier<Pace> pace;
    private final Int2ObjectHashMap<Seat> seats = new Int2ObjectHashMap<>();
    private final ControlledMessageHandler onRow = this::onRow;
    private final ByteReader in = new ByteReader();
    private final Action action = new Action();
    private final OrderTerms terms = new OrderTerms();
    private final RetryQueue retries = new RetryQueue(this::onRetry);
    private final @Nullable RejectedOrders rejectedOrders;
    /** Over an interface without streams, a first ack comes as a repeat too. */
    private final boolean acksAreRepeats;

    private long startNs;
    private long startWallMicros;
    private boolean sending;
    private long turnNs;
    private long dueNs;
    private long nextBeatNs;
    private long sentUntilNs;
    private long clockNs;
    private int rowsUntilClockReading;
    private int outstanding;
    private int warnings;

    Sender(Loop loop, LoadSettings settings, RingBuffer[] rows, RingBuffer samples, Supplier<Pace> pace) {
        this.pace = pace;
        this.loop = loop;
        this.settings = settings;
        acksAreRepeats = settings.dialect != null && !settings.dialect.hasStreams();
        this.rows = rows;
        this.samples = samples;
        rejectedOrders = settings.forgetRejected ? new RejectedOrders() : null;
    }

    ClientCore addSeat(int seat, Loop clientLoop, ClientSettings client, Troubles troubles) {
        var added = new Seat(seat, clientLoop, client, troubles);
        seats.put(seat, added);
        return added.core;
    }

    void start(long startNs) {
        this.startNs = startNs;
        startWallMicros = loop.wallMicros() + (startNs - loop.nanoTime()) / 1000;
        sending = true;
    }

    void stop() {
        sending = false;
    }

    @Override
    public long work(long nowNs) {
        long longestNs = settings.dialect != null
                ? LONGEST_DIALECT_SENDING_NS
                : Math.min(LONGEST_SENDING_NS, SENDING_NS_PER_SEAT * seats.size());
        long endNs = nowNs + Math.min(longestNs, nowNs - sentUntilNs);
        // Retries have one step, and then only what new rows leave of the turn. A storm of them must not slow the flow.
        long retryNs = retries.drain(nowNs, ROWS_PER_STEP);
        long rowsNs;
        do {
            rowsNs = sending && !retries.isFull() ? sendDueRows(nowNs) : Long.MAX_VALUE;
            if (rowsNs > nowNs && retryNs <= nowNs) {
                retryNs = retries.drain(nowNs, ROWS_PER_STEP);
            }
            sentUntilNs = loop.nanoTime();
        } while (Math.min(rowsNs, retryNs) <= nowNs && sentUntilNs < endNs);
        return Math.min(rowsNs, retryNs);
    }

    private long sendDueRows(long nowNs) {
        if (nowNs < nextBeatNs) {
            return nextBeatNs;
        }
        turnNs = nowNs - startNs;
        rowsUntilClockReading = 0;
        dueNs = nowNs + IDLE_NS;
        int share = ROWS_PER_STEP / rows.length;
        int most = 0;
        for (RingBuffer queue : rows) {
            most = Math.max(most, queue.controlledRead(onRow, share));
        }
        if (most == share) {
            return nowNs;
        }
        nextBeatNs = most == 0 ? nowNs : nowNs + settings.beatNs();
        return Math.max(dueNs, nextBeatNs);
    }

    private ControlledMessageHandler.Action onRow(int typeId, MutableDirectBuffer row, int offset, int length) {
        long scheduledNs =
                settings.oneAtATime ? Math.max(0, turnNs) : pace.get().dueNs(row.getLong(offset));
        if (scheduledNs > turnNs) {
            dueNs = Math.min(dueNs, startNs + scheduledNs);
            return ControlledMessageHandler.Action.ABORT;
        }
        Seat seat = Objects.requireNonNull(seats.get(row.getInt(offset + Feeder.SEAT)));
        action.read(in.wrap(row, offset + Feeder.ACTION, length - Feeder.ACTION));
        if (action.hasTerms()) {
            moveExpiry(startWallMicros + (scheduledNs - row.getLong(offset)) / 1000);
        }
        long tag = RowTag.of(scheduledNs, action.kind == ActionKind.CANCEL);
        if (rejectedOrders != null && rejectedOrders.makesMoot(action)) {
            seat.tell(Sample.SKIPPED, tag, action.instrument, 0);
            return ControlledMessageHandler.Action.CONTINUE;
        }
        if ((settings.oneAtATime && outstanding > 0) || seat.core.isClosed()) {
            return ControlledMessageHandler.Action.ABORT;
        }
        outstanding++;
        if (rowsUntilClockReading-- == 0) {
            rowsUntilClockReading = ROWS_PER_CLOCK_READING - 1;
            clockNs = loop.nanoTime();
        }
        seat.tell(Sample.OFFERED, tag, action.instrument, 0, clockNs, 0);
        if (typeId == Feeder.RESUBMISSION ? seat.core.resubmit(action, tag) : seat.core.submit(action, tag)) {
            seat.notes.onSubmitted(action, true, 0);
        } else {
            seat.onWindowFull(tag, action);
        }
        return ControlledMessageHandler.Action.CONTINUE;
    }

    /** From the flow's clock to the venue's. The order lives as long as its row says, at any speed. */
    private void moveExpiry(long byMicros) {
        terms.set(action.terms());
        if (terms.expiresMicros != OrderTerms.NEVER) {
            terms.expiresMicros += byMicros;
            action.setTerms(terms);
        }
    }

    private boolean onRetry(int number, long tag, Action row) {
        Seat seat = Objects.requireNonNull(seats.get(number));
        long nowNs = loop.nanoTime();
        boolean inDoubt = RowTag.isInDoubt(tag);
        // Past its deadline a resubmission is only a lookup. Over the other interfaces it could enter the market.
        if ((!inDoubt || settings.dialect != null) && seat.isTooLate(tag, row, nowNs)) {
            seat.end(inDoubt ? Sample.UNKNOWN : Sample.ABANDONED, tag, row);
            return true;
        }
        long firstNs = startNs + RowTag.scheduledNs(tag);
        if (seat.core.isClosed() || !seat.core.retry(row, tag, inDoubt, firstNs)) {
            return false;
        }
        seat.notes.onSubmitted(row, false, nowNs - firstNs);
        return true;
    }

    private final class Seat extends Troubles.Listener implements AttemptObserver {
        final ClientCore core;
        final CallerNotes notes;
        private final Loop clientLoop;
        private final Doubts doubts;
        private final int number;
        private final byte site;
        private final long orderLifeNs;

        Seat(int number, Loop clientLoop, ClientSettings client, Troubles troubles) {
            super(troubles);
            this.number = number;
            this.clientLoop = clientLoop;
            notes = CallerNotes.of(clientLoop);
            orderLifeNs = settings.dialect == null ? client.orderLifeNs() : LAST_DIALECT_RETRY_NS;
            site = (byte) client.home().ordinal();
            core = new ClientCore(clientLoop, client, this, this);
            doubts = new Doubts(loop, core, settings.venue.shardCount());
        }

        @Override
        public void onAcked(long tag, Ack ack) {
            notes.onAnswered(ack.account, ack.instrument, ack.clientId, false);
            outstanding--;
            tell(
                    Sample.ACKED,
                    tag,
                    ack.instrument,
                    ack.repeat && !acksAreRepeats ? 0 : ack.position,
                    clientLoop.recentNanoTime(),
                    (ack.timeMicros - startWallMicros) * 1000);
        }

        @Override
        public void onAnyAck(Ack ack) {
            doubts.onAck(ack);
        }

        @Override
        public void onFailed(long tag, Action failed, Failure failure) {
            notes.onAnswered(
                    failed.account, failed.instrument, failed.clientId, failure.kind() == Failure.Kind.UNKNOWN);
            retryOrEnd(tag, failed, failure);
        }

        void onWindowFull(long tag, Action refused) {
            onReject(tag, refused, 1, RejectCause.OVERLOAD);
            retryOrEnd(tag, refused, WINDOW_FULL);
        }

        private void retryOrEnd(long tag, Action failed, Failure failure) {
            boolean unknown = failure.kind() == Failure.Kind.UNKNOWN;
            if (failure.kind() == Failure.Kind.INVALID) {
                end(Sample.INVALID, tag, failed);
                if (warnings++ < MAX_WARNINGS) {
                    settings.warnings.accept("the venue refused " + failed + ": " + failure.reason());
                }
                return;
            }
            if (!unknown && RowTag.isCancel(tag) && RowTag.failures(tag) == 0) {
                tell(Sample.CANCEL_GIVEN_BACK, tag, failed.instrument, 0);
            }
            boolean isFollowedUp = settings.followUp && (unknown || RowTag.isInDoubt(tag));
            if (!settings.retry && !isFollowedUp) {
                end(unknown ? Sample.UNKNOWN : Sample.REJECTED, tag, failed);
                return;
            }
            long next = RowTag.afterFailure(tag, unknown);
            long nowNs = loop.nanoTime();
            long pauseNs = Backoff.afterNs(RowTag.failures(next), failure.retryAfterMs());
            // The other interfaces settle no doubt: their rows end unknown.
            if (unknown && !RowTag.isInDoubt(tag) && !failed.kind.isUrgent() && settings.dialect == null) {
                doubts.add(failed);
            }
            long lastChanceNs = startNs + RowTag.scheduledNs(tag) + orderLifeNs + LAST_LEG_NS;
            // Other causes may mean that the shard has no primary, and the next one could inherit the row.
            boolean hopeless = RowTag.isInDoubt(next)
                    ? failure.cause() == RejectCause.OVERLOAD && doubts.disprove(failed, lastChanceNs)
                    : isTooLate(tag, failed, nowNs + pauseNs);
            if (hopeless) {
                end(Sample.ABANDONED, tag, failed);
            } else {
                retries.add(number, next, failed, nowNs, pauseNs);
            }
        }

        boolean isTooLate(long tag, Action row, long atNs) {
            return !row.kind.isUrgent() && atNs - startNs - RowTag.scheduledNs(tag) >= orderLifeNs;
        }

        void end(Sample sample, long tag, Action row) {
            outstanding--;
            tell(sample, tag, row.instrument, 0);
            if (sample == Sample.REJECTED && rejectedOrders != null) {
                rejectedOrders.add(row);
            }
        }

        @Override
        public void onAttempt(long tag, Action sent, int attempt, boolean resubmission) {
            if (attempt > 1 || RowTag.failures(tag) > 0) {
                tell(Sample.RETRIED, tag, sent.instrument, 0);
            }
        }

        @Override
        public void onReject(long tag, Action rejected, int attempt, RejectCause cause) {
            if (attempt == 1 && RowTag.failures(tag) == 0) {
                tell(Sample.FIRST_REJECT, tag, rejected.instrument, cause.ordinal());
            }
        }

        @Override
        public void onUnknown(long tag, Action doubted, int attempt) {
            tell(Sample.DOUBTED, tag, doubted.instrument, 0);
        }

        void tell(Sample sample, long tag, int instrument, long detail) {
            tell(sample, tag, instrument, detail, loop.nanoTime(), 0);
        }

        void tell(Sample sample, long tag, int instrument, long detail, long nowNs, long sequencedNs) {
            int offset;
            while ((offset = samples.tryClaim(sample.typeId(), Sample.LENGTH)) < 0) {
                LockSupport.parkNanos(IDLE_NS);
            }
            MutableDirectBuffer out = samples.buffer();
            out.putLong(offset + Sample.NOW_NS, nowNs - startNs);
            out.putLong(offset + Sample.SCHEDULED_NS, RowTag.scheduledNs(tag));
            out.putLong(offset + Sample.DETAIL, detail);
            out.putLong(offset + Sample.SEQUENCED_NS, sequencedNs);
            out.putInt(offset + Sample.SHARD, Sharding.shardOf(instrument, settings.venue.shardCount()));
            out.putByte(offset + Sample.SITE, site);
            out.putByte(offset + Sample.IS_CANCEL, (byte) (RowTag.isCancel(tag) ? 1 : 0));
            samples.commit(offset);
        }
    }
}
