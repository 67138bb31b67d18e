package halyard.web.market;

import halyard.adapter.TextCore;
import halyard.gateway.directory.Login;
import halyard.gateway.feed.FeedHub;
import halyard.gateway.reports.Streams;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.trades.TradeBoard;
import halyard.gateway.trades.TradeSummary;
import halyard.orders.RejectCause;
import halyard.orders.Sharding;
import halyard.runtime.Loop;
import halyard.runtime.SharedBudget;
import halyard.venue.Instrument;
import halyard.web.json.BadRequest;
import halyard.web.json.Field;
import halyard.web.json.Fields;
import halyard.web.json.JsonOut;
import halyard.web.json.Reply;
import halyard.web.json.Requests;
import halyard.web.net.Allowance;
import halyard.web.net.Peer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers for instruments, depth and recent trades, from views that follow the public feed while they are in demand. */
public final class MarketData {
    private static final int DEFAULT_LEVELS = 10;
    private static final int MAX_LEVELS = 1000;
    private static final int MINUTES_A_DAY = 1440;
    private static final int MAX_BOOKS = 4096;
    /** Each new book costs a replica a snapshot. */
    private static final int STRANGERS_BOOKS_PER_SECOND = 10;
    /** Each costs a replica a query. */
    private static final int STRANGERS_STATUSES_PER_SECOND = 50;

    private static final int RETRY_MS = 100;

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Listing(int version, List<Integer> missingShards, byte[] json) {}

    private final TextCore text;
    private final int shardCount;
    private final Loop loop;
    private final TradeBoard trades;
    private final Map<Integer, BookView> books = new HashMap<>();
    private final Map<Integer, Tape> tapes = new HashMap<>();
    private final SharedBudget.Part budget;
    private final Allowance strangersBooks = new Allowance(STRANGERS_BOOKS_PER_SECOND);
    private final Allowance strangersStatuses = new Allowance(STRANGERS_STATUSES_PER_SECOND);
    private final Map<Integer, StatusDesk> desksByFirm = new HashMap<>();
    private final Set<FeedView> asked = new LinkedHashSet<>();
    /** The latest for each core. */
    private final Map<GatewayCore, Listing> listings = new WeakHashMap<>();

    public MarketData(TextCore text, FeedHub hub, Loop loop) {
        this.text = text;
        budget = text.core.context.limits().shared.partOf("orders in books", BookView.MAX_ORDERS_IN_ALL_BOOKS);
        shardCount = hub.shardCount;
        trades = hub.trades;
        this.loop = loop;
    }

    /** Gives {@code answer} the encoded list, or rejects: a core that has heard no shard can't say that none is listed. */
    public void instruments(GatewayCore core, Reply reply, Consumer<byte[]> answer) {
        if (!core.directory.hasListingsToTell()) {
            reply.reject(RejectCause.UNREACHABLE, RETRY_MS, null);
            return;
        }
        Peer peer = reply.peer();
        core.names.awaitListings(peer.loginOrPublic().firm().id(), reply.answerByNs(), missing -> {
            if (peer.isOpen()) {
                // Many long lists may come due at once.
                peer.inShare(() -> answer.accept(listOf(core, missing)));
            }
        });
    }

    private byte[] listOf(GatewayCore core, List<Integer> missing) {
        int version = core.instruments().version();
        Listing listing = listings.get(core);
        if (listing == null || listing.version != version || !listing.missingShards.equals(missing)) {
            listing = new Listing(
                    version,
                    missing,
                    describe(core.instruments().all(), missing).finish());
            listings.put(core, listing);
        }
        return listing.json;
    }

    /** Throws {@link BadRequest} for what is wrong at first sight. */
    public void depth(Fields fields, boolean forStranger, Reply reply) {
        int levels = (int) fields.number(Field.LEVELS, 1, MAX_LEVELS, DEFAULT_LEVELS);
        ask(fields, reply, (core, instrument) -> {
            int id = instrument.id();
            if (!books.containsKey(id)
                    && (books.size() >= MAX_BOOKS
                            || core.isFullFor(Login.PUBLIC)
                            || (forStranger && !strangersBooks.take(loop.nanoTime())))) {
                FeedView.rejectForRoom(reply);
                return;
            }
            BookView book = books.computeIfAbsent(
                    id, absent -> new BookView(core, instrument, shardOf(instrument), budget, () -> books.remove(id)));
            asked.add(book);
            book.ask(reply, () -> book.describe(levels));
        });
    }

    /** Throws {@link BadRequest} for what is wrong at first sight. */
    public void trades(Fields fields, Reply reply) {
        int limit = (int) fields.number(Field.LIMIT, 1, TradeSummary.TRADES_KEPT, TradeSummary.TRADES_KEPT);
        askTape(fields, reply, (tape, instrument) -> tape.trades(instrument, limit));
    }

    /** Likewise. */
    public void ticker(Fields fields, Reply reply) {
        askTape(fields, reply, Tape::ticker);
    }

    /** Likewise. */
    public void candles(Fields fields, Reply reply) {
        int minutes = (int) fields.number(Field.MINUTES, 1, MINUTES_A_DAY, 1);
        int limit = (int) fields.number(Field.LIMIT, 1, MINUTES_A_DAY, MINUTES_A_DAY);
        if (MINUTES_A_DAY % minutes != 0) {
            throw new BadRequest("minutes must divide a day, as 1, 5, 15, 60 and 1440 do");
        }
        askTape(fields, reply, (tape, instrument) -> tape.candles(instrument, minutes, limit));
    }

    /** Returns its next deadline. */
    public long work(long nowNs) {
        if (!asked.isEmpty()) {
            List.copyOf(asked).stream().filter(view -> !view.poll()).forEach(asked::remove);
        }
        return asked.isEmpty() ? Long.MAX_VALUE : nowNs + Streams.POLL_NS;
    }

    /** Of one instrument, or of all. Throws {@link BadRequest} for what is wrong at first sight. */
    public void tradingStatus(Fields fields, boolean forStranger, Reply reply) {
        String symbol = fields.optional(Field.INSTRUMENT);
        onCore(fields, reply, core -> {
            int instrument =
                    symbol == null ? 0 : Requests.instrument(symbol, core).id();
            Login login = reply.peer().loginOrPublic();
            int firm = login.firm().id();
            if ((!desksByFirm.containsKey(firm) && core.isFullFor(login))
                    || (forStranger && !strangersStatuses.take(loop.nanoTime()))) {
                FeedView.rejectForRoom(reply);
                return;
            }
            desksByFirm
                    .computeIfAbsent(firm, absent -> new StatusDesk(core, login, () -> desksByFirm.remove(firm)))
                    .ask(instrument, reply);
        });
    }

    private void askTape(Fields fields, Reply reply, BiFunction<Tape, Instrument, @Nullable JsonOut> answer) {
        ask(fields, reply, (core, instrument) -> {
            Tape tape = tapes.computeIfAbsent(
                    shardOf(instrument), shard -> new Tape(core, shard, trades, () -> tapes.remove(shard)));
            asked.add(tape);
            tape.ask(reply, () -> answer.apply(tape, instrument));
        });
    }

    private void ask(Fields fields, Reply reply, BiConsumer<GatewayCore, Instrument> work) {
        String symbol = fields.text(Field.INSTRUMENT);
        onCore(fields, reply, core -> work.accept(core, Requests.instrument(symbol, core)));
    }

    private void onCore(Fields fields, Reply reply, Consumer<GatewayCore> work) {
        fields.requireAllRead();
        try {
            work.accept(text.core);
        } catch (BadRequest e) {
            e.tell(reply);
        }
        loop.wake(); // The request may have come from the other core's turn.
    }

    private JsonOut describe(List<Instrument> all, List<Integer> missingShards) {
        JsonOut out = JsonOut.of("instruments").array("missing_shards");
        missingShards.forEach(shard -> out.object().integer("shard", shard).end());
        out.end().array("instruments");
        for (Instrument instrument : all) {
            out.object()
                    .text("instrument", instrument.symbol())
                    .integer("shard", shardOf(instrument))
                    .text("tick", instrument.tick().toString())
                    .text("lot", instrument.lot().toString())
                    .end();
        }
        return out.end();
    }

    private int shardOf(Instrument instrument) {
        return Sharding.shardOf(instrument.id(), shardCount);
    }
}
