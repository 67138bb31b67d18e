package halyard.simulator;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.CancelCause;
import halyard.orders.Control;
import halyard.orders.MarketControl;
import halyard.orders.MassCancel;
import halyard.orders.Notice;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.Setting;
import halyard.orders.StepKind;
import halyard.orders.TradingPhase;
import halyard.referencebook.Cause;
import halyard.referencebook.Input;
import halyard.referencebook.ReferenceBooks;
import halyard.referencebook.RestingOrder;
import halyard.referencebook.Ruling;
import halyard.referencebook.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives the reference book the entry behind each group of a shard's history, and requires the same steps. */
final class StepAudit {
    final ReferenceBooks books = new ReferenceBooks();

    private final Tally tally;
    private final List<String> told = new ArrayList<>();
    private final List<String> due = new ArrayList<>();
    private final Map<Integer, Long> lastTripBySource = new HashMap<>();
    private boolean hasEntry;

    StepAudit(Tally tally) {
        this.tally = tally;
    }

    /** A trigger may find its owner blocked too, and a mass cancel of quotes has them in its start. */
    private boolean isSwept(EventReader event) {
        return switch (event.cancelCause) {
            case DISCONNECT, END_OF_DAY, DELISTING -> true;
            case BLOCK, MASS_CANCEL -> !hasEntry;
            default -> false;
        };
    }

    /** Returns whether it is a sweep's cancel. */
    boolean onEvent(EventReader event) {
        if (event.kind == EventKind.EPOCH_START) {
            books.startEpoch(event.timeMicros);
        }
        books.setClock(event.timeMicros); // An entry that no rule takes still lets time pass.
        if (event.kind == EventKind.CONTROL && event.control instanceof MarketControl.ClockStep step) {
            books.shift(step.micros());
        }
        boolean isSwept = event.kind == EventKind.ACTION && isSwept(event);
        Input entry = isSwept
                ? new Input.Cancel(event.action.instrument, event.result.orderId, Cause.OPERATOR)
                : entryOf(event);
        if (entry != null && !repeatsATrip(event)) {
            hasEntry = !isSwept;
            apply(event, entry);
        }
        note(event);
        if (event.endsGroup) {
            if (due.isEmpty() && !told.isEmpty() && !hasEntry) {
                // A sweep came for an order that had just expired.
                apply(event, new Input.Cancel(event.action.instrument, 0, Cause.OPERATOR));
            }
            if (!told.equals(due)) {
                throw new SimulationFailure(
                        "position " + event.position + " has " + told + ", and the rules give " + due);
            }
            told.clear();
            due.clear();
            hasEntry = false;
        }
        return isSwept;
    }

    private boolean repeatsATrip(EventReader event) {
        if (event.kind != EventKind.CONTROL
                || !(event.control instanceof MarketControl.PullQuotes pull && pull.trip() != 0)) {
            return false;
        }
        boolean isOld = pull.trip() <= lastTripBySource.getOrDefault(pull.source(), 0L);
        lastTripBySource.merge(pull.source(), pull.trip(), Math::max);
        return isOld;
    }

    private void note(EventReader event) {
        Result result = event.result;
        if (event.kind == EventKind.ACTION) {
            told.add(words(
                    event.action.instrument,
                    result.sequence,
                    result.outcome,
                    result.orderId,
                    result.openQuantity,
                    result.filledQuantity,
                    result.fillCount,
                    result.cutCount));
            tally.add(Milestone.RULE_REFUSAL, result.outcome.isByRule() ? 1 : 0);
            tally.add(Milestone.RISK_REFUSAL, result.outcome == Outcome.REFUSED_RISK ? 1 : 0);
            tally.add(Milestone.TRIGGER, event.stepKind == StepKind.TRIGGER ? 1 : 0);
            tally.add(Milestone.AUCTION_TRADE, event.stepKind == StepKind.UNCROSS ? result.fillCount : 0);
            tally.add(Milestone.EXPIRY, event.cancelCause == CancelCause.EXPIRY ? 1 : 0);
            tally.add(Milestone.PULLED_QUOTE, event.cancelCause == CancelCause.PROTECTION ? 1 : 0);
            tally.add(Milestone.SELF_TRADE_CUT, event.action.isQuote() ? 0 : result.cutCount);
        } else if (event.kind == EventKind.FILL) {
            tally.add(Milestone.ICEBERG_TRADE, event.fill.makerDetails.reserve > 0 ? 1 : 0);
        } else if (event.kind == EventKind.BUST) {
            told.add(words(event.action.instrument, result.sequence, "bust"));
            tally.add(Milestone.BUST, 1);
        } else if (event.kind == EventKind.CONTROL && event.control instanceof Notice.PhaseChange change) {
            told.add(words(change.instrument(), change.phase(), change.state()));
            tally.add(Milestone.INTERRUPTION, change.phase() == TradingPhase.VOLATILITY ? 1 : 0);
        }
    }

    private void apply(EventReader event, Input entry) {
        books.setPosition(event.position);
        if (event.kind == EventKind.CONTROL && event.control instanceof MarketControl.PullQuotes pull) {
            books.noteTripElsewhere(pull.account());
        }
        for (Step step : books.apply(event.timeMicros, entry)) {
            if (step instanceof Step.OfOrder own) {
                Ruling ruling = own.ruling();
                RestingOrder order = ruling.order();
                due.add(words(
                        step.instrument(),
                        step.sequence(),
                        ruling.outcome(),
                        order == null ? words(0, 0, 0) : words(order.id(), order.open(), order.filled()),
                        ruling.trades().size(),
                        ruling.cuts().size()));
            } else if (step instanceof Step.Bust) {
                due.add(words(step.instrument(), step.sequence(), "bust"));
            } else if (step instanceof Step.PhaseChange change) {
                due.add(words(change.instrument(), change.phase(), change.state()));
            }
        }
    }

    private static @Nullable Input entryOf(EventReader event) {
        Action action = event.action;
        if (!event.beginsAnswer()) {
            return event.kind == EventKind.CONTROL ? entryOf(Objects.requireNonNull(event.control)) : null;
        }
        if (!action.isQuote()) {
            return new Input.Order(action, action.terms());
        }
        var owner = new RestingOrder.Owner(action.account, action.session, action.clientId.copy());
        return new Input.Quote(
                action.instrument,
                owner,
                action.quantity,
                action.price,
                action.terms().offerQuantity,
                action.terms().offerPrice,
                action.reservation,
                action.terms().unheardFrom);
    }

    /** The end of a day is the caller's, since a repeat of it doesn't count. */
    private static @Nullable Input entryOf(Control control) {
        if (control instanceof MarketControl.OfInstrument named) {
            return entryOf(named.instrument(), named);
        } else if (control instanceof MarketControl.LimitRisk row) {
            MarketControl.RiskLimit limit = row.limit();
            return new Input.LimitRisk(
                    Input.Authority.valueOf(row.by().name()),
                    row.firm(),
                    row.account(),
                    row.instrument(),
                    limit == null ? null : new Input.RiskLimit(limit.maxLong(), limit.maxShort()));
        } else if (control instanceof MarketControl.BlockAccount block) {
            return new Input.BlockAccount(Input.Authority.valueOf(block.by().name()), block.account(), block.blocked());
        } else if (control instanceof MarketControl.PullQuotes pull) {
            return new Input.PullQuotes(pull.account());
        } else if (control instanceof Control.StartMassCancel start
                && start.request().scope() == MassCancel.Scope.QUOTES) {
            return new Input.PullQuotes(
                    start.request().target(), start.request().instrument());
        }
        return control instanceof Setting setting ? new Input.Configure(setting) : null;
    }

    private static Input entryOf(int instrument, MarketControl control) {
        if (control instanceof MarketControl.Tick) {
            return new Input.Tick(instrument);
        } else if (control instanceof MarketControl.DrawEnd draw) {
            return new Input.DrawEnd(instrument, draw.draw(), draw.extraMicros());
        } else if (control instanceof MarketControl.StartCall call) {
            return new Input.StartCall(instrument, call.kind(), call.minimumMicros(), call.after());
        } else if (control instanceof MarketControl.Uncross uncross) {
            return new Input.ForceUncross(instrument, uncross.forVenue());
        } else if (control instanceof MarketControl.SetCorridor width) {
            return new Input.SetCorridor(instrument, width.corridor(), width.basisPoints());
        } else if (control instanceof MarketControl.SetInterruption length) {
            return new Input.SetInterruption(instrument, length.minimumMicros());
        } else if (control instanceof MarketControl.SetLastPrice last) {
            return new Input.SetLastPrice(instrument, last.price());
        } else if (control instanceof MarketControl.Protect set) {
            return new Input.Protect(
                    instrument, set.account(), set.windowMicros(), set.maxVolume(), set.maxNet(), set.freezeMicros());
        } else if (control instanceof MarketControl.Unfreeze reset) {
            return new Input.Unfreeze(instrument, reset.account());
        } else if (control instanceof MarketControl.Cancel cancel) {
            return new Input.Cancel(instrument, cancel.orderId(), Cause.OPERATOR);
        } else if (control instanceof MarketControl.Bust bust) {
            return new Input.Bust(instrument, bust.sequence(), bust.index());
        } else if (control instanceof MarketControl.Delist) {
            return new Input.Delist(instrument);
        }
        throw new SimulationFailure("nobody gave " + control);
    }

    private static String words(Object... words) {
        return Stream.of(words).map(Object::toString).collect(Collectors.joining(" "));
    }
}
