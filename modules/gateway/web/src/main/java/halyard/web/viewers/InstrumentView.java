package halyard.web.viewers;

import halyard.gateway.base.Position;
import halyard.gateway.feed.BookEdition;
import halyard.gateway.feed.FeedHub;
import halyard.gateway.feed.WatchedBooks;
import halyard.gateway.trades.InstrumentTrades;
import halyard.gateway.trades.TradeSummary;
import halyard.orders.Sharding;
import halyard.venue.Instrument;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one viewer has been sent of one instrument. Viewers who stand at the same sequence number share each message. */
final class InstrumentView {
    private static final int FIRST_CANDLES = 120;
    private static final int CHANNELS = Channel.values().length;

    final int shard;

    /** The channels whose present state has yet to be sent. */
    final Set<Channel> unopened = EnumSet.noneOf(Channel.class);

    private final FeedHub hub;
    private final Instrument instrument;
    private final WatchedBooks.@Nullable Watched book;
    private final InstrumentTrades trades;
    /** By channel: the last that was covered, or -1 before the first message. */
    private final long[] sequences = new long[CHANNELS];

    /** By channel, for those that may stay the same while the sequence number moves, or change while it stands. */
    private final @Nullable Object[] contents = new Object[CHANNELS];

    private @Nullable TradeMessages burst;

    InstrumentView(FeedHub hub, Instrument instrument, Watch watch) {
        unopened.addAll(watch.channels());
        this.hub = hub;
        this.instrument = instrument;
        shard = Sharding.shardOf(instrument.id(), hub.shardCount);
        book = watch.needsBooks() ? hub.watched.watch(instrument.id(), watch.levels()) : null;
        trades = hub.trades.of(instrument.id());
        Arrays.fill(sequences, -1);
    }

    /** False while the node lacks the book, or still reads past trades. A bust may have it read some again. */
    boolean has(Channel channel) {
        return channel.needsBook()
                ? book != null && book.edition() != null
                : hub.trades.position(shard) != Position.NONE && isPriced(channel, trades.summary());
    }

    /** Null if there is nothing new. */
    byte @Nullable [] next(Channel channel, int levels) {
        if (channel == Channel.TRADES) {
            // A stream that has begun keeps up with a node that catches up, since the tape holds a trade only briefly.
            return (has(channel) || !unopened.contains(channel)) ? nextTrades(trades.summary()) : null;
        }
        if (!channel.needsBook()) {
            TradeSummary summary = trades.summary();
            return has(channel) && isPriced(channel, summary) ? nextOfTrades(channel, summary) : null;
        }
        BookEdition edition = book == null ? null : book.edition();
        return edition == null || edition.levels() < levels
                ? null
                : nextOfBook(channel, edition, channel == Channel.DEPTH ? levels : 1);
    }

    boolean isAmidBurst() {
        return burst != null;
    }

    /** Has the tape hold the trades that it has yet to take. Once it is out of the tape's budget, it may keep no older ones either. */
    void keepPlace() {
        long taken = sequences[Channel.TRADES.ordinal()];
        if (taken >= 0 && !trades.holdAfter(taken)) {
            setBurst(null);
        }
    }

    void close() {
        setBurst(null);
        if (book != null) {
            hub.watched.unwatch(book);
        }
    }

    private static boolean isPriced(Channel channel, TradeSummary summary) {
        return channel == Channel.TICKER
                ? summary.hasTicker()
                : channel != Channel.CANDLES || summary.candles().areMinutesPriced();
    }

    private byte @Nullable [] nextOfBook(Channel channel, BookEdition edition, int levels) {
        Object content = switch (channel) {
            case TOP ->
                List.of(
                        edition.bids().stream().findFirst(),
                        edition.asks().stream().findFirst());
            case STATUS ->
                List.of(edition.status().state(), edition.status().phase(), Optional.ofNullable(edition.indicative()));
            default -> null;
        };
        long first = advance(channel, edition.sequence(), content);
        if (first == 0) {
            return null;
        }
        int form = levels * CHANNELS + channel.ordinal();
        byte[] shared = edition.renderings().find(form, first);
        return shared != null
                ? shared
                : edition.renderings()
                        .keep(form, first, ViewerMessages.ofBook(channel, instrument, first, edition, levels));
    }

    private byte @Nullable [] nextTrades(TradeSummary summary) {
        TradeMessages messages = burst;
        if (messages == null) {
            long first = advance(Channel.TRADES, summary.sequence(), null);
            if (first == 0) {
                return null;
            }
            messages = new TradeMessages(instrument, summary, lacking(summary, first));
        }
        byte[] message = messages.next();
        setBurst(messages.hasNext() ? messages : null);
        return message;
    }

    private TradeSummary.Stretch lacking(TradeSummary summary, long first) {
        if (unopened.contains(Channel.TRADES)) {
            return summary.opening(trades.staleThrough());
        }
        long skipped = hub.mayQueueStaleTrades() ? 0 : Math.min(trades.staleThrough(), summary.sequence() - 1);
        return summary.after(Math.max(first - 1, skipped));
    }

    private void setBurst(@Nullable TradeMessages next) {
        int change = (next == null ? 0 : next.count) - (burst == null ? 0 : burst.count);
        if (change != 0) {
            hub.countQueuedTrades(change);
        }
        burst = next;
    }

    private byte @Nullable [] nextOfTrades(Channel channel, TradeSummary summary) {
        long first = advance(
                channel,
                summary.sequence(),
                channel == Channel.TICKER
                        ? List.of(summary.sequence(), summary.lastPrice(), summary.officialPrices())
                        : null);
        if (first == 0) {
            return null;
        }
        byte[] shared = summary.renderings().find(channel.ordinal(), first);
        return shared != null
                ? shared
                : summary.renderings()
                        .keep(
                                channel.ordinal(),
                                first,
                                switch (channel) {
                                    case TICKER ->
                                        ViewerMessages.ticker(
                                                instrument,
                                                first,
                                                summary,
                                                hub.trades.origin(shard).timeMicros());
                                    default ->
                                        ViewerMessages.candles(
                                                instrument,
                                                first,
                                                summary,
                                                hub.trades.sinceMicros(shard, summary),
                                                first == 1 ? FIRST_CANDLES : Integer.MAX_VALUE);
                                });
    }

    /** Returns the first sequence number that a message must cover, or 0 if none is due. */
    private long advance(Channel channel, long sequence, @Nullable Object content) {
        long covered = sequences[channel.ordinal()];
        if (sequence < covered
                || (content == null ? sequence == covered : content.equals(contents[channel.ordinal()]))) {
            return 0;
        }
        sequences[channel.ordinal()] = sequence;
        contents[channel.ordinal()] = content;
        return Math.max(0, covered) + 1;
    }
}
