package halyard.book;

import static halyard.book.memory.Slab.NONE;

import halyard.book.markets.Market;
import halyard.book.records.Book;
import halyard.book.resting.RestingOrders;
import halyard.orders.CancelCause;
import halyard.orders.CommandStep;
import halyard.orders.MarketControl;
import halyard.orders.Notice;
import halyard.orders.QuoteFence;
import halyard.orders.Rules;
import halyard.orders.Setting;
import halyard.orders.TradingState;
import java.util.Objects;
import java.util.function.LongUnaryOperator;

/** Hands each control to the rule that it concerns. */
final class Desk {
    final BookClock clock;

    private final Parts parts;
    private final RestingOrders resting;
    private final Rules rules;
    private final Steps steps;
    private final Phases phases;
    private final Consequences consequences;
    private final Auctions auctions;
    private final Busts busts;

    Desk(Parts parts, Consequences consequences, Auctions auctions, Busts busts) {
        this.parts = parts;
        clock = new BookClock(parts);
        this.consequences = consequences;
        this.auctions = auctions;
        this.busts = busts;
        resting = parts.resting();
        rules = parts.rules();
        steps = parts.steps();
        phases = parts.phases();
    }

    void apply(MarketControl control, long position) {
        if (control instanceof MarketControl.OfInstrument named) {
            Market market = resting.market(named.instrument());
            long book = resting.book(named.instrument());
            parts.match().beginEntry();
            consequences.expire(market, book);
            run(market, book, named);
            consequences.endEntry();
        } else if (control instanceof MarketControl.AnnounceState announce) {
            announceState(resting.markets().of(announce.instrument()));
        } else if (control instanceof MarketControl.FinishCommand finish) {
            resting.markets().all().forEach(market -> market.unfinished.finish(finish.fingerprint()));
        } else if (control instanceof MarketControl.ClockStep step) {
            clock.step(step.micros());
        } else if (control instanceof MarketControl.Recount step) {
            if (!resting.exposures().recount(step)) {
                steps.decline(0, Notice.Reason.NO_RECOUNT);
            }
        } else if (control instanceof MarketControl.PullQuotes pull) {
            if (consequences.trips.obey(pull)) {
                consequences.fences.raise(pull.account(), QuoteFence.ON_ANOTHER_SHARD);
                consequences.pullQuotes(pull.account(), MarketControl.EVERY, CancelCause.PROTECTION);
            } else {
                steps.decline(0, Notice.Reason.REPEATED_TRIP);
            }
        } else if (!parts.refusals().hasRoomFor(control)) {
            steps.decline(0, Notice.Reason.TOO_MANY);
        } else {
            parts.refusals().set(control);
            if (control instanceof MarketControl.LimitRisk row && row.limit() != null) {
                resting.exposures().onLimit(row.firm(), position);
            }
        }
    }

    void applyOnce(CommandStep step, long position) {
        Market market = resting.market(((MarketControl.OfInstrument) step.control()).instrument());
        if (market.unfinished.contains(step.fingerprint())) {
            steps.decline(market.instrument, Notice.Reason.REPEATED_CALL);
            return;
        }
        long draw = market.draw;
        apply(step.control(), position);
        boolean failedToUncross =
                step.control() instanceof MarketControl.Uncross && market.isInCall() && market.draw == draw;
        if (!failedToUncross) {
            market.unfinished.add(step);
        }
    }

    /** Returns whether it changed anything. */
    boolean apply(Setting setting) {
        if (!(setting instanceof Setting.Trading || setting instanceof Setting.Limits)
                || resting.markets().of(setting.subject()).isPlain()) {
            return rules.apply(setting);
        }
        int instrument = setting.subject();
        Market market = resting.markets().of(instrument);
        boolean wasOpen = rules.stateOf(instrument) == TradingState.OPEN;
        Setting.Limits before = bandOf(instrument);
        boolean changed = rules.apply(setting);
        Setting.Limits after = bandOf(instrument);
        if (setting instanceof Setting.Trading) {
            phases.onStateSet(market, resting.book(instrument), wasOpen);
        } else if (market.isHeldByBand
                && (after.minPrice() < before.minPrice() || after.maxPrice() > before.maxPrice())) {
            phases.enter(market, resting.book(instrument), market.phase);
            market.owesStateChange = true;
        }
        if (setting instanceof Setting.Trading && market.isInCall()) {
            tellState(market); // By itself, the setting would say that trading is continuous.
        }
        return changed;
    }

    private void run(Market market, long book, MarketControl control) {
        if (control instanceof MarketControl.Tick) {
            auctions.tick(market, book);
        } else if (control instanceof MarketControl.DrawEnd draw) {
            Phases.onDraw(market, draw);
        } else if (control instanceof MarketControl.StartCall call) {
            phases.start(market, book, call);
        } else if (control instanceof MarketControl.Uncross uncross) {
            auctions.force(market, book, uncross.forVenue());
        } else if (control instanceof MarketControl.Cancel cancel) {
            cancel(book, cancel);
        } else if (control instanceof MarketControl.Bust bust) {
            busts.bust(book, bust, rules.featureLevel());
        } else if (control instanceof MarketControl.Delist) {
            delist(market, book);
        } else {
            set(market, book, control);
        }
    }

    private void set(Market market, long book, MarketControl control) {
        if (control instanceof MarketControl.SetCorridor width) {
            market.widths[width.corridor().ordinal()] = width.basisPoints();
        } else if (control instanceof MarketControl.SetLastPrice last) {
            resting.setLastPrice(market.instrument, book, last.price());
        } else if (control instanceof MarketControl.SetStaticReference reference) {
            resting.setStaticReference(market.instrument, book, reference.price());
        } else if (control instanceof MarketControl.CorrectPrice price) {
            correct(market, book, price);
        } else if (control instanceof MarketControl.SetInterruption length) {
            market.interruptionMicros = length.minimumMicros();
        } else if (control instanceof MarketControl.Unfreeze reset) {
            parts.protections().unfreeze(market.instrument, reset.account());
        } else if (control instanceof MarketControl.Protect setting
                && !parts.protections()
                        .set(setting, rules.definitions().directory().firmOf(setting.account()))) {
            steps.decline(market.instrument, Notice.Reason.TOO_MANY);
        }
    }

    private void correct(Market market, long book, MarketControl.CorrectPrice price) {
        LongUnaryOperator corrected = kept -> kept == price.wrong() ? price.right() : kept;
        switch (price.kept()) {
            case LAST -> resting.setLastPrice(market.instrument, book, corrected.applyAsLong(Book.lastPrice(book)));
            case STATIC ->
                resting.setStaticReference(market.instrument, book, corrected.applyAsLong(Book.staticReference(book)));
            default -> {
                Notice.OfficialPrice official =
                        market.officialPrices.get(price.kept().callKind());
                if (official != null && official.price() == price.wrong()) {
                    phases.correctOfficial(market, book, official, price.right());
                }
            }
        }
    }

    private void cancel(long book, MarketControl.Cancel cancel) {
        int order =
                resting.index().findOrderOrQuote(cancel.account(), cancel.instrument(), cancel.id(), cancel.orderId());
        if (order == NONE) {
            steps.decline(cancel.instrument(), Notice.Reason.NO_OPEN_ORDER);
        } else {
            steps.cancel(book, order, CancelCause.OPERATOR);
        }
    }

    private void delist(Market market, long book) {
        if (!market.isDelisted) {
            market.isDelisted = true;
            phases.restrict(market, TradingState.HALTED, false);
            steps.listener.onNotice(new Notice.Delisting(market.instrument, Book.sequence(book)));
            tellState(market);
        }
    }

    private void announceState(Market market) {
        if (market.owesStateChange) {
            market.owesStateChange = false;
            tellState(market);
        }
    }

    private void tellState(Market market) {
        phases.onTold(market);
        long sequence = Book.sequence(resting.book(market.instrument));
        steps.listener.onNotice(new Notice.StateChange(
                market.instrument, sequence, rules.stateOf(market.instrument), market.publicPhase()));
    }

    private Setting.Limits bandOf(int instrument) {
        return Objects.requireNonNullElse(rules.tradeBand(instrument), Setting.Limits.widest(instrument));
    }
}
