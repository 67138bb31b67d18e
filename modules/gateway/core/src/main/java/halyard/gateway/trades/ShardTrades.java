package halyard.gateway.trades;

import halyard.gateway.base.Position;
import halyard.gateway.reports.Cursor;
import halyard.gateway.reports.FeedUpdate;
import halyard.orders.FeedNotice;
import halyard.orders.Sharding;
import halyard.orders.TradeId;
import halyard.runtime.Loop;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records one shard's trades on a {@link TradeBoard}, from a feed that has at least the updates with trades. For the keeper's thread. */
public final class ShardTrades {
    private static final int MINUTES_A_DAY = 1440;
    /** In place of the time from which it has every trade, until that is known. */
    private static final long UNKNOWN = Long.MAX_VALUE;

    /** All that it needs to go on after a restart. */
    public record Saved(Cursor cursor, TradeBoard.Origin origin, Map<Integer, TradeSummary> summaries) {}

    private final TradeBoard board;
    private final Loop loop;
    private final int shard;
    private final TradeBoard.Limits limits;
    /** The instruments that may be owed a {@link Repricing}, in the order of their turns. */
    private final Set<Integer> unpriced = new LinkedHashSet<>();

    private TradeBoard.Origin origin = TradeBoard.Origin.START;
    private boolean hasPlace;
    private long position;
    private long seen;
    private int era;
    /** Where the shard was when the reading began. */
    private long startPosition;

    /** Where the shard was when the first reading began. No viewer waits for what came before. */
    private long pastEnd = Long.MAX_VALUE;

    private long freshCount;
    private int fillIndex;

    public ShardTrades(TradeBoard board, Loop loop, int shard) {
        this.board = board;
        this.loop = loop;
        this.shard = shard;
        limits = board.limits;
    }

    public void restore(Saved saved) {
        moveTo(saved.cursor);
        setOrigin(saved.origin);
        saved.summaries.forEach((instrument, summary) -> board.of(instrument).restore(summary));
        unpriced.addAll(saved.summaries.keySet());
    }

    /** Empty until it has begun. */
    public Optional<Saved> save() {
        return hasPlace
                ? Optional.of(new Saved(
                        cursor(),
                        origin,
                        own().collect(Collectors.toMap(
                                Map.Entry::getKey, entry -> entry.getValue().summary()))))
                : Optional.empty();
    }

    /** Returns where its feed must start, on a shard that now stands at that position. */
    public Cursor begin(long shardPosition, int shardEra) {
        if (!hasPlace) {
            long after = Math.max(0, shardPosition - limits.lookBackPositions());
            moveTo(new Cursor(shard, after, 0, shardEra, after));
            setOrigin(new TradeBoard.Origin(after, after == 0 ? 0 : UNKNOWN));
        }
        // An update that was cut short comes again.
        own().map(Map.Entry::getValue).forEach(trades -> trades.restore(trades.summary()));
        fillIndex = 0;
        startPosition = shardPosition;
        pastEnd = Math.min(pastEnd, shardPosition);
        return cursor();
    }

    /** Its feed has ended. */
    public void pause() {
        board.setPosition(shard, Position.NONE);
    }

    /** What it has may be of a history that was lost. */
    public void forget() {
        pause();
        hasPlace = false;
        pastEnd = Long.MAX_VALUE;
        own().forEach(entry -> entry.getValue().restore(TradeSummary.empty()));
    }

    /** Its feed has come this far. */
    public void advance(long feedPosition, int feedEra, int instrumentCount) {
        board.setMaxMinutes((int)
                Math.max(1, Math.min(MINUTES_A_DAY, limits.candles() / Math.max(1, instrumentCount))));
        if (feedPosition == Position.NONE) {
            return;
        }
        position = feedPosition;
        era = feedEra;
        if (position >= startPosition) {
            noteStart(loop.wallMicros());
            board.setPosition(shard, position);
        }
    }

    public void onUpdate(FeedUpdate update) {
        seen = update.position();
        noteStart(update.timeMicros() + 1);
        for (int i = 0; i < update.eventCount(); i++) {
            if (update.kind(i) == FeedUpdate.Kind.TRADE) {
                addTrade(update, i);
            }
        }
        if (update.isLast() && fillIndex > 0) {
            fillIndex = 0;
            board.of(update.instrument()).publish(seen);
        }
    }

    public void onNotice(FeedNotice notice) {
        seen = notice.position();
        InstrumentTrades trades = board.of(notice.instrument());
        if (notice.news() instanceof FeedNotice.OfficialPrice official) {
            trades.setOfficialPrice(official.kind(), new TradeSummary.Official(official.price(), notice.timeMicros()));
            trades.publish(seen);
        } else if (notice.news() instanceof FeedNotice.CorrectedLastPrice last
                && seen > trades.summary().position()) {
            trades.correctLastPrice(last.price());
            trades.publish(seen);
        } else if (notice.news() instanceof FeedNotice.Bust bust
                && notice.sequence() > trades.summary().sequence()) {
            trades.addBust(new TapeEntry(
                    seen,
                    notice.sequence(),
                    bust.trade(),
                    notice.timeMicros(),
                    bust.price(),
                    bust.quantity(),
                    null,
                    olderThan(notice.sequence(), trades)));
            trades.publish(seen);
            unpriced.add(notice.instrument());
        }
    }

    /** Null if none is owed. One that is not finished comes again, behind the other instruments'. */
    public @Nullable Repricing nextRepricing() {
        while (!unpriced.isEmpty()) {
            int instrument = unpriced.iterator().next();
            unpriced.remove(instrument);
            Optional<Repricing> owed = board.of(instrument).summary().candles().owedRepricing(instrument);
            if (owed.isPresent()) {
                unpriced.add(instrument);
                return owed.get();
            }
        }
        return null;
    }

    /** Returns false amid an update, of which no part may be published. */
    public boolean tryToFinish(Repricing done) {
        if (fillIndex > 0) {
            return false;
        }
        InstrumentTrades trades = board.of(done.instrument);
        trades.reprice(done);
        trades.publish(trades.summary().position());
        return true;
    }

    /** Lets go of bursts that are no longer fresh. It counts calls, so neither a late trade nor a pause costs viewers their turn. */
    public void trim() {
        trimEach(InstrumentTrades::age);
    }

    private void trimEach(Consumer<InstrumentTrades> how) {
        own().map(Map.Entry::getValue).forEach(how);
        freshCount = own().mapToLong(entry -> entry.getValue().freshCount()).sum();
    }

    /** The oldest go first, held or not, so that a viewer who is far behind costs no other its trades. */
    private void makeRoom() {
        for (long span = seen; span > 0 && freshCount > limits.freshTrades() * 3 / 4; ) {
            span = span * 3 / 4;
            long through = seen - span;
            trimEach(trades -> trades.trimWhile(entry -> entry.position <= through));
        }
    }

    private void addTrade(FeedUpdate update, int event) {
        InstrumentTrades trades = board.of(update.instrument());
        long sequence = update.sequence();
        if (sequence > trades.summary().sequence()) {
            var id = new TradeId(update.instrument(), sequence, fillIndex++);
            trades.addTrade(
                    new TapeEntry(
                            seen,
                            sequence,
                            id,
                            update.timeMicros(),
                            update.price(event),
                            update.quantity(event),
                            update.side(event).opposite(),
                            olderThan(sequence, trades)),
                    board.maxMinutes());
            if (seen <= pastEnd) {
                trades.trimThrough(sequence);
            } else if (trades.freshCount() > 0 && ++freshCount > limits.freshTrades()) {
                makeRoom();
            }
        }
    }

    private long olderThan(long sequence, InstrumentTrades trades) {
        return trades.lastSequence(origin.position() == 0 ? 0 : sequence - 1);
    }

    private void noteStart(long micros) {
        if (origin.timeMicros() == UNKNOWN) {
            setOrigin(new TradeBoard.Origin(origin.position(), micros));
        }
    }

    private void setOrigin(TradeBoard.Origin next) {
        origin = next;
        board.setOrigin(shard, next);
    }

    private Cursor cursor() {
        return new Cursor(shard, position, 0, era, seen);
    }

    private void moveTo(Cursor cursor) {
        hasPlace = true;
        position = cursor.position();
        seen = cursor.seen();
        era = cursor.era();
    }

    private Stream<Map.Entry<Integer, InstrumentTrades>> own() {
        return board.all().entrySet().stream()
                .filter(entry -> Sharding.shardOf(entry.getKey(), board.shardCount) == shard);
    }
}
