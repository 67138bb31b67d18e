package halyard.book.resting;

import static halyard.book.memory.Slab.NONE;

import halyard.book.markets.Market;
import halyard.book.markets.Markets;
import halyard.book.markets.TermsTable;
import halyard.book.memory.BookMemory;
import halyard.book.memory.Hashing;
import halyard.book.memory.Pages;
import halyard.book.memory.SessionRows;
import halyard.book.memory.Slab;
import halyard.book.records.Annexes;
import halyard.book.records.Book;
import halyard.book.records.Ladder;
import halyard.book.records.Ladders;
import halyard.book.records.LevelReserves;
import halyard.book.records.Node;
import halyard.book.records.Order;
import halyard.book.records.OrderIndex;
import halyard.book.records.OrderTable;
import halyard.book.records.OwnerCounts;
import halyard.book.records.SessionLists;
import halyard.book.records.Trails;
import halyard.book.risk.CountedFirms;
import halyard.book.risk.Exposures;
import halyard.book.weights.BookWeights;
import halyard.orders.OpenOrder;
import halyard.orders.OrderDetails;
import halyard.orders.OrderTerms;
import halyard.orders.Rules;
import halyard.orders.Side;
import java.util.Arrays;
import org.agrona.BitUtil;

/**
 * The state of a shard's books. Every change goes through here, which keeps the queues, the level totals, the index, the
 * open views, the surveys, the exposures, the weights and the state hash in step. Where a method takes an order and {@code at}, that is the order's place.
 */
public final class RestingOrders {
    private final Rules rules = new Rules();
    private final OrderTable orders;
    private final Ladders ladders;
    private final OpenViews views;
    private final Surveys surveys;
    private final Markets markets = new Markets();
    private final LevelReserves reserves = new LevelReserves();
    private final TermsTable terms;
    private final Exposures exposures;
    private final BookWeights weights;
    /** The budget counts only what grows with the orders. */
    private final Slab bookRecords = new Slab(new Pages(BookMemory.UNBOUNDED));

    private final OwnerCounts owners = new OwnerCounts();
    private final SessionLists sessions;
    private final Trails trails;
    private final OrderIndex index;
    private int[] books = new int[4];

    /** A second record for each instrument with a {@link Market}. Its ladders hold the parked stops by stop price. */
    private int[] stopBooks = new int[4];

    private long stateHash;
    private long walked;

    public RestingOrders(long hashSeed, BookMemory memory) {
        var pages = new Pages(memory);
        var extras = new Slab(pages);
        var annexes = new Annexes(extras);
        orders = new OrderTable(pages, annexes);
        ladders = new Ladders(pages);
        views = new OpenViews(orders);
        sessions = new SessionLists(orders, new SessionRows(pages));
        trails = new Trails(annexes);
        terms = new TermsTable(extras, annexes, markets);
        surveys = new Surveys(terms);
        weights = new BookWeights(terms, ladders, this::existingBook);
        exposures = new Exposures(orders, owners.byFirm(), new CountedFirms(rules), hashSeed, pages);
        index = new OrderIndex(orders, hashSeed, pages);
    }

    public Rules rules() {
        return rules;
    }

    public OrderTable table() {
        return orders;
    }

    public Ladders ladders() {
        return ladders;
    }

    public OpenViews views() {
        return views;
    }

    public Surveys surveys() {
        return surveys;
    }

    public OrderIndex index() {
        return index;
    }

    public int count() {
        return index.size();
    }

    public OwnerCounts owners() {
        return owners;
    }

    public SessionLists sessions() {
        return sessions;
    }

    public Trails trails() {
        return trails;
    }

    public TermsTable terms() {
        return terms;
    }

    public LevelReserves reserves() {
        return reserves;
    }

    public Markets markets() {
        return markets;
    }

    public Exposures exposures() {
        return exposures;
    }

    public BookWeights weights() {
        return weights;
    }

    public long stateHash() {
        return stateHash;
    }

    /** No instrument from this one up has a book. */
    public int instrumentLimit() {
        return books.length;
    }

    /** The place of a book, only to be read. An instrument that has none gets an empty one. */
    public long existingBook(int instrument) {
        return bookRecords.at(instrument >= 0 && instrument < books.length ? books[instrument] : NONE);
    }

    /** The place of a book, good until another is made. */
    public long book(int instrument) {
        int book = instrument < books.length ? books[instrument] : NONE;
        return bookRecords.at(book != NONE ? book : addBook(instrument));
    }

    /** The instrument's own, which is made if it was plain. That makes books. */
    public Market market(int instrument) {
        markets.setWatched(instrument, true);
        Market market = markets.of(instrument);
        if (!market.isPlain()) {
            return market;
        }
        book(instrument);
        stopBooks[instrument] = bookRecords.allocate(Book.WORDS);
        return markets.add(instrument);
    }

    /** Buy stops go from the lowest price, as offers do. */
    public long stopLadder(int instrument, Side side) {
        int stopBook = instrument >= 0 && instrument < stopBooks.length ? stopBooks[instrument] : NONE;
        return Book.ladder(bookRecords.at(stopBook), side.opposite());
    }

    public long ladderOf(long at) {
        return ladderOf(existingBook(Order.instrument(at)), at);
    }

    public long ladderOf(long book, long at) {
        return terms.isParked(at)
                ? stopLadder(Order.instrument(at), Order.side(at))
                : Book.ladder(book, Order.side(at));
    }

    public long limitOf(long ladder, long at) {
        return terms.isParked(at) ? terms.limitOfParked(at) : Ladder.limit(ladder, levelOf(at));
    }

    public long levelOf(long at) {
        return ladders.at(Order.level(at));
    }

    public long rankOf(int order) {
        return Node.rank(levelOf(orders.at(order)));
    }

    /** Whether one order trades before another on the same side. */
    boolean isAhead(int order, int other) {
        return isAhead(
                rankOf(order), Order.priority(orders.at(order)), rankOf(other), Order.priority(orders.at(other)));
    }

    static boolean isAhead(long rank, long priority, long otherRank, long otherPriority) {
        return rank != otherRank ? rank < otherRank : priority < otherPriority;
    }

    /** Returns the new sequence number. */
    public long advanceSequence(int instrument, long book, long steps) {
        long sequence = Book.sequence(book) + steps;
        Book.setSequence(book, sequence);
        stateHash += steps * (Hashing.hash(Hashing.hash(instrument)) | 1);
        return sequence;
    }

    public void setLastPrice(int instrument, long book, long price) {
        stateHash += (price - Book.lastPrice(book)) * (Hashing.hash(instrument) | 1);
        Book.setLastPrice(book, price);
    }

    public void setStaticReference(int instrument, long book, long price) {
        stateHash += (price - Book.staticReference(book)) * (Hashing.hash(-instrument) | 1);
        Book.setStaticReference(book, price);
    }

    /** They exist only if the order has terms. */
    public void readDetailsIfAny(long at, OrderDetails out) {
        if (Order.hasTerms(at) || Order.has(at, Order.QUOTE)) {
            readDetails(at, out);
        } else {
            out.clear();
        }
    }

    public void readDetails(long at, OrderDetails out) {
        out.exists = true;
        terms.read(at, out.terms);
        out.price = limitOf(ladderOf(at), at);
        out.priority = Order.priority(at);
        out.reserve = terms.reserve(at);
        out.shownBefore = out.shownOf(Order.openQuantity(at));
    }

    public void read(int order, OpenOrder out) {
        long at = orders.at(order);
        out.instrument = Order.instrument(at);
        out.account = Order.account(at);
        out.session = Order.session(at);
        orders.readId(at, out.clientId);
        out.orderId = Order.orderId(at);
        out.priority = Order.priority(at);
        out.side = Order.side(at);
        out.postOnly = Order.has(at, Order.POST_ONLY);
        out.forTheDay = Order.has(at, Order.FOR_THE_DAY);
        out.isUntied = Order.has(at, Order.UNTIED);
        out.price = limitOf(ladderOf(at), at);
        out.openQuantity = Order.openQuantity(at);
        out.filledQuantity = Order.filledQuantity(at);
        trails.read(at, out.trail);
        readDetailsIfAny(at, out.details);
    }

    /** Follows {@link #admit}, for an order with terms. Its instrument must have a {@link #market}. */
    public void giveTerms(int order, long at, OrderTerms given, long limit) {
        if (given.quote) {
            Order.markAsQuote(at);
        } else {
            weights.onTerms(given);
            terms.create(order, at, given, limit);
            weights.countTerms(markets.of(Order.instrument(at)), given.expiresMicros, 1);
        }
    }

    /** Follows {@link OrderTable#create}. {@link OrderIndex#add}, {@link #place} and {@link #enqueue} must follow it. */
    public void admit(long book, int order, long at, int session, long orderId) {
        Order.setOrigin(at, session, orderId);
        sessions.add(order, at);
        views.stamp(at);
        Book.countOrders(book, 1);
        owners.add(Order.account(at), session);
        weights.countOwner(at, 1);
    }

    /** Sets the level and quantities of an order that is in no queue, and returns the level's place. */
    public long place(long ladder, long at, long price, long priority, long open, long filled, long reserve) {
        int level = ladders.levelAt(ladder, Ladder.rankOf(ladder, price));
        long levelAt = ladders.at(level);
        Order.setPlace(at, level, priority);
        Order.setQuantities(at, open, filled);
        if (Order.hasTerms(at)) {
            terms.setReserve(at, reserve);
        }
        addOpen(ladder, levelAt, at, open);
        count(at, price, 1);
        weights.noteFront(ladder, at);
        return levelAt;
    }

    /** Puts a placed order at the back of its level. */
    public void enqueue(long level, int order, long at) {
        int last = Node.tail(level);
        Order.setPrevious(at, last);
        Order.setNext(at, NONE);
        Node.setTail(level, order);
        if (last == NONE) {
            Node.setHead(level, order);
        } else {
            Order.setNext(orders.at(last), order);
        }
        surveys.afterEnqueue(order, at);
    }

    /** Changes a queued order's quantities, keeping its place. Something must stay open. */
    public void resize(long ladder, int order, long at, long open, long filled, long reserve) {
        views.beforeChange(order);
        surveys.beforeResize(order, at, open, reserve);
        long level = levelOf(at);
        long price = Ladder.price(ladder, level);
        addOpen(ladder, level, at, open - Order.openQuantity(at));
        count(at, price, -1);
        Order.setQuantities(at, open, filled);
        terms.setReserve(at, reserve);
        count(at, price, 1);
    }

    /** For a queued order. */
    public void setUntied(long ladder, int order, long at, boolean isUntied) {
        views.beforeChange(order);
        long price = Ladder.price(ladder, levelOf(at));
        count(at, price, -1);
        Order.setUntied(at, isUntied);
        count(at, price, 1);
    }

    /** Takes an order out of its queue, to be placed again or discarded. */
    public void withdraw(long ladder, int order, long at) {
        views.beforeChange(order);
        surveys.beforeWithdrawal(order, at);
        long level = levelOf(at);
        addOpen(ladder, level, at, -Order.openQuantity(at));
        count(at, Ladder.price(ladder, level), -1);
        int previous = Order.previous(at);
        int next = Order.next(at);
        if ((previous | next) == NONE) {
            ladders.remove(ladder, Order.level(at));
            weights.noteFront(ladder, at);
            return;
        }
        if (previous == NONE) {
            Node.setHead(level, next);
        } else {
            Order.setNext(orders.at(previous), next);
        }
        if (next == NONE) {
            Node.setTail(level, previous);
        } else {
            Order.setPrevious(orders.at(next), previous);
        }
    }

    /** Forgets a withdrawn order. */
    public void discard(long book, int order, long at) {
        owners.remove(Order.session(at));
        weights.countOwner(at, -1);
        views.beforeChange(order); // A replace's trades may have brought a tour of its session to it since.
        sessions.remove(order, at);
        if (Order.hasTerms(at)) {
            terms.forget(order, at);
            weights.countTerms(markets.of(Order.instrument(at)), terms.expiresMicros(at), -1);
        }
        index.remove(order, at);
        orders.free(order, at);
        Book.countOrders(book, -1);
    }

    /** The order that trades first on this side, if any. */
    public int first(long ladder) {
        return Node.head(ladders.at(Ladder.best(ladder)));
    }

    /** The same, if it is at this price or a better one. */
    public int firstThrough(long ladder, long price) {
        return Ladder.hasLevelThrough(ladder, Ladder.rankOf(ladder, price)) ? first(ladder) : NONE;
    }

    /** The order that trades after the one at this place, if any. */
    public int behind(long at) {
        walked++;
        int next = Order.next(at);
        return next != NONE ? next : Node.head(ladders.at(ladders.after(levelOf(at))));
    }

    /** How many steps have been taken along the queues. */
    public long walked() {
        return walked;
    }

    private void addOpen(long ladder, long level, long at, long change) {
        ladders.addQuantity(ladder, level, change);
        exposures.addOpen(at, change);
    }

    /** Adds a placed order to the state hash, the reserves and the weights, or with -1 takes it out. */
    private void count(long at, long price, int sign) {
        long digest = orders.digest(at, price);
        if (Order.hasTerms(at)) {
            digest = terms.digest(at, digest);
            reserves.add(Order.level(at), sign * terms.reserve(at));
        }
        stateHash += sign * digest;
        weights.count(at, price, sign);
    }

    private int addBook(int instrument) {
        if (instrument >= books.length) {
            books = Arrays.copyOf(books, BitUtil.findNextPositivePowerOfTwo(instrument + 1));
            stopBooks = Arrays.copyOf(stopBooks, books.length);
        }
        books[instrument] = bookRecords.allocate(Book.WORDS);
        weights.addBook(instrument);
        return books[instrument];
    }
}
