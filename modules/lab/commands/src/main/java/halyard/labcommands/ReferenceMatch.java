package halyard.labcommands;

import halyard.flow.FlowRow;
import halyard.flow.FlowSource;
import halyard.flow.OperatorAction;
import halyard.orders.CallKind;
import halyard.orders.TradingState;
import halyard.referencebook.Input;
import halyard.referencebook.ReferenceBooks;
import halyard.referencebook.RestingOrder;
import halyard.referencebook.Ruling;
import halyard.referencebook.Step;
import java.util.List;
import java.util.Objects;

/** Runs a flow on the reference book. Nobody draws a call's end, so only an uncross row ends one. */
final class ReferenceMatch {
    private final ReferenceBooks books = new ReferenceBooks();
    private final TradePrinter trades;

    ReferenceMatch(TradePrinter trades) {
        this.trades = trades;
    }

    void run(FlowSource flow, SeenIds ids) {
        var row = new FlowRow();
        while (flow.next(row)) {
            if (row.operatorAction != null) {
                inputsOf(row.operatorAction).forEach(input -> apply(row.timeMicros, input));
            } else if (ids.admit(row.action)) {
                apply(row.timeMicros, new Input.Order(row.action, row.action.terms()));
            }
        }
    }

    private void apply(long timeMicros, Input input) {
        for (Step step : books.apply(timeMicros, input)) {
            if (step instanceof Step.OfOrder own && own.ruling().order() != null) {
                RestingOrder.Owner taker = own.ruling().order().owner();
                for (Ruling.Trade trade : own.ruling().trades()) {
                    trades.print(step.instrument(), step.sequence(), trade.toFill(), taker.account(), taker.name());
                }
            }
        }
    }

    private static List<Input> inputsOf(OperatorAction action) {
        int instrument = action.instrument();
        return switch (action.kind()) {
            case CALL -> List.of(new Input.StartCall(instrument, CallKind.OPENING, 0, TradingState.OPEN));
            case UNCROSS -> List.of(new Input.ForceUncross(instrument));
            case REFERENCE ->
                List.of(
                        new Input.SetLastPrice(instrument, action.value()),
                        new Input.SetStaticReference(instrument, action.value()));
            case CORRIDOR ->
                List.of(new Input.SetCorridor(instrument, Objects.requireNonNull(action.corridor()), action.value()));
        };
    }
}
