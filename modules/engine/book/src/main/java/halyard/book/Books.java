package halyard.book;

import halyard.book.markets.Market;
import halyard.book.markets.Markets;
import halyard.book.markets.ObeyedCommands;
import halyard.book.markets.ObeyedRequests;
import halyard.book.markets.Trips;
import halyard.book.memory.BookMemory;
import halyard.book.memory.Pages;
import halyard.book.memory.SessionRows;
import halyard.book.memory.Slab;
import halyard.book.records.Book;
import halyard.book.records.FirmOrderCounts;
import halyard.book.records.Order;
import halyard.book.resting.OrderFilter;
import halyard.book.resting.OrderView;
import halyard.book.resting.Prefetcher;
import halyard.book.resting.RestingOrders;
import halyard.book.risk.AccountPosition;
import halyard.book.risk.PositionView;
import halyard.book.weights.BookWeights;
import halyard.orders.AccountRisk;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.CommandStep;
import halyard.orders.Control;
import halyard.orders.EncodedLists;
import halyard.orders.FirmRequest;
import halyard.orders.InstrumentStatus;
import halyard.orders.MalformedDataException;
import halyard.orders.MarketControl;
import halyard.orders.MarketStatus;
import halyard.orders.Notice;
import halyard.orders.OpenOrder;
import halyard.orders.QuoteFence;
import halyard.orders.Result;
import halyard.orders.Rules;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.StepKind;
import java.lang.ref.Reference;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** All the order books of one shard. Deterministic, for one thread, and free of garbage once it has grown. */
@SuppressWarnings(
        "ReachabilityFenceUsage") // The fences keep the memory from being freed. Nothing is read after a throw.
public final class Books {
    /** The most actions that {@link #prefetch} takes. */
    public static final int PREFETCH_GROUP = Prefetcher.GROUP;

    /** The direct memory that the books take at worst, for each plain order of the most that they ever held. */
    public static final int MOST_BYTES_AN_ORDER = Pages.MOST_BYTES_AN_ORDER;

    private final Parts parts;
    private final Prefetcher prefetcher;
    private final RestingOrders resting;
    private final Markets markets;
    private final Steps steps;
    private final Matcher matcher;
    private final Consequences consequences;
    private final Quotes quotes;
    private final Auctions auctions;
    private final Busts busts;
    private final Desk desk;
    private final DueEntries dueEntries;
    private final ObeyedRequests obeyed = new ObeyedRequests();
    private final ObeyedCommands commands = new ObeyedCommands();

    /** The seed keeps clients from choosing IDs that collide. It affects neither results nor the state hash. */
    public Books(long hashSeed) {
        this(hashSeed, BookMemory.UNBOUNDED);
    }

    public Books(long hashSeed, BookMemory memory) {
        this(new RestingOrders(hashSeed, memory));
    }

    Books(RestingOrders resting) {
        this.resting = resting;
        parts = Parts.of(resting);
        markets = resting.markets();
        steps = parts.steps();
        matcher = parts.matcher();
        consequences = new Consequences(parts);
        quotes = new Quotes(parts, consequences);
        auctions = new Auctions(parts, consequences);
        busts = new Busts(resting, steps);
        desk = new Desk(parts, consequences, auctions, busts);
        dueEntries = new DueEntries(parts);
        prefetcher = new Prefetcher(resting);
    }

    /** Makes the next {@code count} actions quicker to match. It changes nothing, and may be left out. */
    public void prefetch(Action[] actions, int count) {
        prefetcher.prefetch(actions, count);
        resting.exposures().prefetch(actions, count);
        Reference.reachabilityFence(resting);
    }

    /**
     * Gives the action its instrument's next sequence number and matches it. The action must be well formed, its client
     * ID new, and its {@link Action#reservation} decided. The result has its sequence number before the first fill,
     * and the rest after the last.
     */
    public void apply(Action action, Result result, StepListener listener) {
        steps.listener = listener;
        parts.match().beginEntry();
        Market market = action.hasTerms() ? marketForTerms(action) : markets.of(action.instrument);
        long book = resting.book(action.instrument);
        if (!market.isPlain()) {
            consequences.expire(market, book);
        }
        if (action.isQuote()) {
            quotes.enter(market, book, action, result);
        } else {
            matcher.apply(market, book, action, result);
            parts.match().foresight.confirm(result);
            listener.onStep(StepKind.ACTION, CancelCause.NONE, action, result);
        }
        if (!market.isPlain()) {
            consequences.note(market, book, result);
            consequences.run(market, book);
            consequences.endEntry();
        }
        Reference.reachabilityFence(resting);
    }

    /** Carries out the entry at a position of the journal. The caller starts the sweep of a block or a delisting. */
    public void apply(MarketControl control, long position, StepListener listener) {
        steps.listener = listener;
        setPosition(position);
        desk.apply(control, position);
        Reference.reachabilityFence(resting);
    }

    /** Carries out a step with a fingerprint, unless its instrument has obeyed an unfinished run of the same command. */
    public void applyOnce(CommandStep step, long position, StepListener listener) {
        steps.listener = listener;
        setPosition(position);
        desk.applyOnce(step, position);
        Reference.reachabilityFence(resting);
    }

    /** Like {@link Rules#apply}, but a call hears of a reopening or a wider band. It must not be one that {@link #declines}. */
    public boolean apply(Setting setting, StepListener listener) {
        steps.listener = listener;
        boolean changed = desk.apply(setting);
        Reference.reachabilityFence(resting);
        return changed;
    }

    /** Whether it would change a delisted instrument's state. */
    public boolean declines(Setting setting) {
        return (setting instanceof Setting.Trading || setting instanceof Setting.AskedState)
                && isDelisted(setting.subject());
    }

    /** Cancels an order, or the sides of a quote, for a sweep. Returns how many were open and had not just expired. */
    public int cancel(int account, int instrument, ClientId id, CancelCause cause, StepListener listener) {
        if (openOrderCount(instrument) == 0) {
            return 0;
        }
        steps.listener = listener;
        long book = resting.book(instrument);
        consequences.expire(markets.of(instrument), book);
        int order = resting.index().findOrderOrQuote(account, instrument, id, 0);
        int count = 0;
        for (; order != Slab.NONE; count++) {
            boolean isQuote = Order.has(resting.table().at(order), Order.QUOTE);
            steps.cancel(book, order, cause);
            order = isQuote ? resting.index().findOrderOrQuote(account, instrument, id, 0) : Slab.NONE;
        }
        Reference.reachabilityFence(resting);
        return count;
    }

    /** Cancels an account's quotes in one instrument, or with 0 in all. Returns how many sides were open. */
    public int cancelQuotes(int account, int instrument, StepListener listener) {
        steps.listener = listener;
        int count = consequences.pullQuotes(account, instrument, CancelCause.MASS_CANCEL);
        Reference.reachabilityFence(resting);
        return count;
    }

    /** A later quote keeps no side that is swept, since it would go with it. No amendment changes what a disconnect takes. */
    public void setSweptOrders(SweptOrders byAny, SweptOrders byDisconnects) {
        quotes.swept = byAny;
        matcher.disconnected = byDisconnects;
    }

    /** Whether {@link #cancel} would find anything. Unlike {@link #isOpen}, it knows quotes. */
    public boolean hasOrderOrQuote(int account, int instrument, ClientId id) {
        boolean found = resting.index().findOrderOrQuote(account, instrument, id, 0) != Slab.NONE;
        Reference.reachabilityFence(resting);
        return found;
    }

    /** Gives the position of the action that follows. */
    public void setPosition(long position) {
        consequences.fences.position = position;
    }

    /** Gives the stamp of the entries that follow. */
    public void setClock(long stampMicros) {
        desk.clock.onStamp(stampMicros);
    }

    /** Gives the stamp of an epoch's start record. Timers go on from where the last entry left them. */
    public void startEpoch(long stampMicros) {
        desk.clock.onEpochStart(stampMicros);
    }

    public long nowMicros() {
        return markets.nowMicros();
    }

    /** Each last price becomes the static reference, closing calls lapse, and bought and sold count from this position. */
    public void endDay(long position) {
        resting.exposures().endDay(position);
        parts.phases().endDay();
        markets.clockGainMicros = 0;
        for (int instrument = 1; instrument < resting.instrumentLimit(); instrument++) {
            long book = resting.existingBook(instrument);
            if (Book.lastPrice(book) != 0) {
                resting.setStaticReference(instrument, book, Book.lastPrice(book));
            }
        }
        Reference.reachabilityFence(resting);
    }

    public long clockGainMicros() {
        return markets.clockGainMicros;
    }

    /** Whether time alone could make anything due. */
    public boolean needsTicks() {
        return !markets.all().isEmpty();
    }

    /**
     * Some of what a primary should journal with this stamp. Ask again once they have been matched.
     *
     * @param doubtMicros how much later the time of day may be
     */
    public List<Control> dueEntries(long stampMicros, long doubtMicros, RandomGenerator random) {
        List<Control> entries = dueEntries.next(stampMicros, doubtMicros, random);
        Reference.reachabilityFence(resting);
        return entries;
    }

    public boolean isDelisted(int instrument) {
        return markets.of(instrument).isDelisted;
    }

    public boolean isAccountBlocked(int account) {
        return parts.refusals().isAccountBlocked(account);
    }

    public AccountRisk riskOf(int firm, int account, int instrument, long position) {
        int session = SessionKey.of(firm, 0);
        var risk = new AccountRisk(
                position,
                resting.exposures().use(session, account, instrument, Side.BUY).clamped(),
                resting.exposures().use(session, account, instrument, Side.SELL).clamped(),
                parts.refusals().restrictionOf(MarketControl.Authority.FIRM, firm, account, instrument),
                parts.refusals().restrictionOf(MarketControl.Authority.OPERATOR, firm, account, instrument),
                parts.protections().settingOf(instrument, account),
                parts.protections().isFrozen(instrument, account));
        Reference.reachabilityFence(resting);
        return risk;
    }

    /** Like {@link #verdictOn}, but it promises none of the spare room. */
    public FirmRequest.Verdict forecastOn(FirmRequest request) {
        FirmRequest.Verdict verdict = verdictOn(request);
        return verdict == FirmRequest.Verdict.DONE && !parts.refusals().hasRoomFor(request.control(), 0)
                ? FirmRequest.Verdict.NO_ROOM
                : verdict;
    }

    /** What would become of a firm's request now. */
    public FirmRequest.Verdict verdictOn(FirmRequest request) {
        if (obeyed.contains(request)) {
            return FirmRequest.Verdict.REPEATED;
        }
        int owner = rules().definitions().directory().firmOf(request.account());
        if (owner != 0 && owner != request.firm()) {
            return FirmRequest.Verdict.NOT_OWNED;
        }
        boolean fits = request.control() instanceof MarketControl.Protect setting
                ? parts.protections().hasRoomFor(setting, owner)
                : parts.refusals().hasRoomFor(request.control());
        return fits ? FirmRequest.Verdict.DONE : FirmRequest.Verdict.NO_ROOM;
    }

    public ObeyedCommands obeyedCommands() {
        return commands;
    }

    public Trips trips() {
        return consequences.trips;
    }

    public ObeyedRequests obeyedRequests() {
        return obeyed;
    }

    /** Of each instrument that is not trading continuously without limits, by rising ID. With none named, it looks at all. */
    public List<InstrumentStatus> restrictedStatuses(int[] instruments) {
        IntStream candidates = instruments.length > 0
                ? IntStream.of(instruments)
                : IntStream.concat(rules().restricted(), markets.all().stream().mapToInt(market -> market.instrument));
        return candidates
                .distinct()
                .sorted()
                .mapToObj(instrument ->
                        rules().statusOf(instrument).in(parts.phases().lastTold(markets.of(instrument))))
                .filter(status -> !status.equals(InstrumentStatus.unrestricted(status.instrument())))
                .toList();
    }

    /** How many instruments have {@link MarketStatus#hasMissedClose}. */
    public int missedCloses() {
        return parts.phases().missedCloses();
    }

    public MarketStatus statusOf(int instrument) {
        Market market = markets.of(instrument);
        long book = resting.existingBook(instrument);
        var status = new MarketStatus(
                instrument,
                market.shownPhase(),
                market.callKind(),
                market.isDelisted,
                market.hasMissedClose,
                Book.lastPrice(book),
                Book.staticReference(book),
                market.interruptionMicros,
                Arrays.stream(market.widths).boxed().toList(),
                auctions.indicative(instrument, book),
                List.copyOf(market.officialPrices.values()));
        Reference.reachabilityFence(resting);
        return status;
    }

    /** From now on, orders get a {@link halyard.orders.Trail}. Journals from before format 5 must replay without. */
    public void keepTrails() {
        resting.trails().keep();
    }

    /** From now on, results have a {@link Result#orderPrice}, and trades set the last price. Journals from before format 6 must replay without. */
    public void describeOrders() {
        steps.describesOrders = true;
    }

    /** Gives an open order what its trail lacks, as far as the entry still holds for it. */
    public void restore(Control.RestoreTrail past) {
        int order = find(past.account(), past.instrument(), past.firstId());
        if (order != Slab.NONE) {
            resting.views().beforeChange(order);
            resting.trails().restore(resting.table().at(order), past);
        }
        Reference.reachabilityFence(resting);
    }

    /** What {@link #apply} refuses. They are no part of {@link #stateHash}. */
    public Rules rules() {
        return parts.rules();
    }

    /** No instrument from this one up has had an action. */
    public int instrumentLimit() {
        return resting.instrumentLimit();
    }

    public int openOrderCount(int instrument) {
        int count = Book.orderCount(resting.existingBook(instrument));
        Reference.reachabilityFence(resting);
        return count;
    }

    /** The instrument's last sequence number, or 0. */
    public long sequence(int instrument) {
        long sequence = Book.sequence(resting.existingBook(instrument));
        Reference.reachabilityFence(resting);
        return sequence;
    }

    /** Gives the sequence numbers above 0, by rising instrument. */
    public void forEachSequence(SequenceConsumer consumer) {
        for (int instrument = 1; instrument < resting.instrumentLimit(); instrument++) {
            if (sequence(instrument) > 0) {
                consumer.accept(instrument, sequence(instrument));
            }
        }
    }

    public long openOrderCount() {
        return resting.count();
    }

    public BookWeights weights() {
        return resting.weights();
    }

    /** Says where {@link halyard.orders.FeatureLevel#COUNTED_POSITIONS} begins, so that the bust of an earlier trade is not counted. */
    public void countEveryFirmFrom(long position) {
        resting.exposures().countEveryFirmFrom(position);
    }

    public FirmOrderCounts firmOrderCounts() {
        return resting.owners().byFirm();
    }

    public SessionRows sessionRows() {
        return resting.sessions().rows();
    }

    public int openOrdersOfSession(int session) {
        return resting.sessions().count(session);
    }

    public boolean isOpen(int account, int instrument, ClientId id) {
        return find(account, instrument, id) != Slab.NONE;
    }

    /** Returns false, leaving {@code out} as it was, if no open order has this name. */
    public boolean findOpen(int account, int instrument, ClientId id, OpenOrder out) {
        return read(find(account, instrument, id), out);
    }

    /** The same for the order with this order ID, which may be a quote's side. */
    public boolean findOpen(int account, int instrument, ClientId id, long orderId, OpenOrder out) {
        return openOrderCount(instrument) > 0
                && read(resting.index().findOrderOrQuote(account, instrument, id, orderId), out);
    }

    /** The same for one side of an account's quote. */
    public boolean findQuote(int account, int instrument, Side side, OpenOrder out) {
        return openOrderCount(instrument) > 0 && read(resting.index().findQuote(account, instrument, side), out);
    }

    private boolean read(int order, OpenOrder out) {
        if (order == Slab.NONE) {
            return false;
        }
        resting.read(order, out);
        Reference.reachabilityFence(resting);
        return true;
    }

    /** Opens a picture of the selected orders as they are now. Nothing is delivered before this returns. */
    public OrderView view(OrderFilter filter, Consumer<OpenOrder> consumer) {
        return resting.views().open(resting, filter, consumer);
    }

    /** The same for the accounts' positions. */
    public PositionView viewPositions(Consumer<AccountPosition> consumer) {
        return resting.exposures().view(consumer);
    }

    /** A hash of all that a checkpoint keeps of the books, however it came about. Its cost doesn't depend on the orders. */
    public long stateHash() {
        return resting.stateHash()
                + markets.hash()
                + resting.exposures().hash()
                + parts.refusals().hash()
                + parts.protections().hash()
                + obeyed.hash()
                + trips().hash()
                + consequences.fences.hash()
                + commands.hash()
                + busts.hash();
    }

    /** Writes all but the rules, the sequence numbers, the orders and the positions, for {@link BooksLoader#markets}. */
    public void writeMarkets(ByteWriter out) {
        out.writeVarLong(markets.nowMicros());
        for (int instrument = 1; instrument < resting.instrumentLimit(); instrument++) {
            long book = resting.existingBook(instrument);
            if (Book.lastPrice(book) != 0 || Book.staticReference(book) != 0) {
                out.writeVarLong(instrument);
                out.writeVarLong(Book.lastPrice(book));
                out.writeVarLong(Book.staticReference(book));
            }
        }
        out.writeByte(0);
        EncodedLists.writeCounted(markets.all(), Markets::write, out);
        EncodedLists.writeCounted(
                Stream.of(
                                parts.refusals().limitsAndBlocks().stream(),
                                obeyed.all(),
                                commands.all(),
                                consequences.fences.all(),
                                trips().after(0, Integer.MAX_VALUE))
                        .<Control>flatMap(kept -> kept)
                        .toList(),
                Control::write,
                out);
        resting.exposures().writeFirms(out);
        parts.protections().write(out);
        busts.write(out);
        Reference.reachabilityFence(resting);
    }

    void readMarkets(ByteReader in) {
        markets.setNow(in.readVarLong());
        for (int instrument = in.readVarInt(); instrument != 0; instrument = in.readVarInt()) {
            long book = resting.book(BooksLoader.checked(instrument));
            resting.setLastPrice(instrument, book, in.readVarLong());
            resting.setStaticReference(instrument, book, in.readVarLong());
        }
        for (int left = in.readVarInt(); left > 0; left--) {
            resting.market(BooksLoader.checked(in.readVarInt())).read(in);
        }
        for (Control kept : EncodedLists.readCounted(in, Control::read)) {
            if (kept instanceof FirmRequest request) {
                obeyed.add(request);
            } else if (kept instanceof CommandStep step) {
                commands.advanceTo(step);
            } else if (kept instanceof QuoteFence fence) {
                consequences.fences.add(fence);
            } else if (kept instanceof Notice.Freeze freeze) {
                trips().add(freeze);
            } else if (kept instanceof MarketControl.PullQuotes pull) {
                trips().obey(pull);
            } else if (kept instanceof MarketControl row) {
                parts.refusals().set(row);
            } else {
                throw new MalformedDataException("a limit, a block or a firm's request was expected");
            }
        }
        resting.exposures().readFirms(in);
        parts.protections().read(in);
        busts.read(in);
        Reference.reachabilityFence(resting);
    }

    private Market marketForTerms(Action action) {
        resting.weights().onTerms(action.terms());
        return resting.market(action.instrument);
    }

    private int find(int account, int instrument, ClientId id) {
        boolean possible = instrument >= 0 && instrument < resting.instrumentLimit();
        int order = possible ? resting.index().find(account, instrument, id) : Slab.NONE;
        Reference.reachabilityFence(resting);
        return order;
    }
}
