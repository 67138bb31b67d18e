package halyard.book;

import halyard.book.markets.Market;
import halyard.book.markets.Markets;
import halyard.book.markets.Protections;
import halyard.book.markets.TermsTable;
import halyard.book.records.Book;
import halyard.book.records.Order;
import halyard.book.resting.RestingOrders;
import halyard.book.risk.Exposures;
import halyard.book.risk.RiskLimits;
import halyard.orders.AccountRisk;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.FeatureLevel;
import halyard.orders.FirmRequest;
import halyard.orders.MarketControl;
import halyard.orders.OrderTerms;
import halyard.orders.Outcome;
import halyard.orders.Rules;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What is refused whatever the other side of the book holds. Each method gives the first refusal that applies, or null. */
final class Refusals {
    private static final List<Outcome> RANKS = List.of(
            Outcome.REFUSED_BLOCKED,
            Outcome.REFUSED_HALTED,
            Outcome.REFUSED_CANCEL_ONLY,
            Outcome.REFUSED_TOO_LARGE,
            Outcome.REFUSED_PRICE_BAND,
            Outcome.REFUSED_PHASE,
            Outcome.REFUSED_EXPIRED,
            Outcome.REFUSED_STOP_PRICE,
            Outcome.REFUSED_FROZEN,
            Outcome.REFUSED_RISK,
            Outcome.REFUSED_TOO_MANY,
            Outcome.REFUSED_WOULD_CROSS);

    private final Rules rules;
    private final Markets markets;
    private final TermsTable terms;
    private final Exposures exposures;
    private final Protections protections;
    private final RiskLimits ofFirms = new RiskLimits();
    private final RiskLimits ofOperator = new RiskLimits();

    /** Spares a shard without limits all questions about them. */
    private boolean hasHadLimits;

    Refusals(RestingOrders resting, Rules rules, Protections protections) {
        this.rules = rules;
        this.protections = protections;
        markets = resting.markets();
        terms = resting.terms();
        exposures = resting.exposures();
    }

    boolean hasRoomFor(MarketControl control) {
        boolean wasPromised =
                rules.featureLevel() >= FeatureLevel.PROMISED_ROOM && FirmRequest.needsRoomEverywhere(control);
        return hasRoomFor(control, wasPromised ? RiskLimits.SPARE_ROWS : 0);
    }

    boolean hasRoomFor(MarketControl control, int spareRows) {
        return control instanceof MarketControl.LimitRisk row
                ? setBy(row.by()).hasRoomFor(row, spareRows) && exposures.canEnforce(row)
                : !(control instanceof MarketControl.BlockAccount block)
                        || setBy(block.by()).hasRoomFor(block, spareRows);
    }

    /** Takes a risk limit or an account's block. */
    void set(MarketControl control) {
        hasHadLimits = true;
        if (control instanceof MarketControl.LimitRisk row) {
            setBy(row.by()).set(row);
        } else if (control instanceof MarketControl.BlockAccount block) {
            setBy(block.by()).set(block);
        }
    }

    List<MarketControl> limitsAndBlocks() {
        return Stream.concat(ofFirms.rows(), ofOperator.rows()).toList();
    }

    long hash() {
        return ofFirms.hash() + ofOperator.hash();
    }

    boolean isAccountBlocked(int account) {
        return hasHadLimits && (ofFirms.blocks(account) || ofOperator.blocks(account));
    }

    boolean isOwnerBlocked(long order) {
        return rules.isBlocked(SessionKey.firm(Order.session(order))) || isAccountBlocked(Order.account(order));
    }

    @Nullable
    Outcome ofNew(Market market, long book, Action action) {
        Outcome refusal = byControls(action);
        if (refusal == null && !market.isPlain()) {
            refusal = byTerms(market, book, action);
        }
        if (refusal == null) {
            refusal = byRisk(action, action.side, action.quantity);
        }
        return refusal == null && action.hasTerms() && isBookFull(market, action) ? Outcome.REFUSED_TOO_MANY : refusal;
    }

    @Nullable
    Outcome ofAmendment(Market market, long book, Action action, long order) {
        Outcome refusal = byControls(action);
        return refusal != null || action.kind != ActionKind.REPLACE ? refusal : ofReplace(market, book, action, order);
    }

    /** For one side of a quote, in place of one that has {@code openBefore}. */
    @Nullable
    Outcome ofQuote(Action side, long openBefore) {
        Outcome refusal = byControls(side);
        if (refusal == null && protections.isFrozen(side.instrument, side.account)) {
            return Outcome.REFUSED_FROZEN;
        }
        return refusal != null ? refusal : byRisk(side, side.side, side.quantity - openBefore);
    }

    /** Of two that apply, the one that is given. */
    static @Nullable Outcome firstOf(@Nullable Outcome one, @Nullable Outcome other) {
        return one == null || (other != null && RANKS.indexOf(other) < RANKS.indexOf(one)) ? other : one;
    }

    private @Nullable Outcome byControls(Action action) {
        return isAccountBlocked(action.account) && !action.kind.isUrgent()
                ? Outcome.REFUSED_BLOCKED
                : rules.refusal(action);
    }

    private @Nullable Outcome byTerms(Market market, long book, Action action) {
        OrderTerms asked = action.terms();
        boolean suitsPhase = market.isInCall()
                ? action.mayStayOpen() && !action.timeInForce.isPostOnly() && asked.suit(market.callKind())
                : !asked.auctionOnly;
        if (!suitsPhase) {
            return Outcome.REFUSED_PHASE;
        }
        if (asked.expiresMicros <= markets.nowMicros()) {
            return Outcome.REFUSED_EXPIRED;
        }
        return asked.hasStop() && isReached(book, action.side, asked.stopPrice) ? Outcome.REFUSED_STOP_PRICE : null;
    }

    private @Nullable Outcome ofReplace(Market market, long book, Action action, long order) {
        long peak = terms.peak(order);
        if (!OrderTerms.peakAllows(peak, action.quantity)) {
            return Outcome.REFUSED_TOO_LARGE;
        }
        boolean namesStop = action.hasTerms();
        if (terms.isParked(order)
                ? isReached(book, Order.side(order), namesStop ? action.terms().stopPrice : terms.stopPrice(order))
                : namesStop) {
            return Outcome.REFUSED_STOP_PRICE;
        }
        long added = action.quantity - Order.filledQuantity(order) - Order.openQuantity(order);
        Outcome refusal = byRisk(action, Order.side(order), added);
        boolean hidesTooMuch =
                peak != OrderTerms.NO_PEAK && added > 0 && market.hiddenPeaks.isUsedUpBy(Order.session(order));
        return refusal == null && hidesTooMuch ? Outcome.REFUSED_TOO_MANY : refusal;
    }

    private @Nullable Outcome byRisk(Action action, Side side, long added) {
        if (!exposures.isLimited(action.session) || added <= 0) {
            return null;
        }
        int firm = SessionKey.firm(action.session);
        long limit = Math.min(
                ofFirms.limit(firm, action.account, action.instrument, side),
                ofOperator.limit(firm, action.account, action.instrument, side));
        if (exposures
                        .use(action.session, action.account, action.instrument, side)
                        .add(added)
                        .clamped()
                > limit) {
            return Outcome.REFUSED_RISK;
        }
        return exposures.lacksRoomFor(action) ? Outcome.REFUSED_TOO_MANY : null;
    }

    /** The operator's block of a whole firm counts as one of each account. */
    AccountRisk.Restriction restrictionOf(MarketControl.Authority by, int firm, int account, int instrument) {
        AccountRisk.Restriction own = setBy(by).restrictionOf(firm, account, instrument);
        boolean blocksFirm = by == MarketControl.Authority.OPERATOR && rules.isBlocked(firm);
        return blocksFirm ? new AccountRisk.Restriction(own.limit(), true) : own;
    }

    private RiskLimits setBy(MarketControl.Authority authority) {
        return authority == MarketControl.Authority.FIRM ? ofFirms : ofOperator;
    }

    private static boolean isBookFull(Market market, Action action) {
        OrderTerms asked = action.terms();
        return (asked.hasStop() && market.stops.isUsedUpBy(action.session))
                || (asked.expiresMicros != OrderTerms.NEVER && market.expiring.isUsedUpBy(action.session))
                || (asked.peak != OrderTerms.NO_PEAK && market.hiddenPeaks.isUsedUpBy(action.session));
    }

    private static boolean isReached(long book, Side side, long stopPrice) {
        long last = Book.lastPrice(book);
        return last != 0 && (side == Side.BUY ? last >= stopPrice : last <= stopPrice);
    }
}
