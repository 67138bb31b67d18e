package halyard.labcommands;

import halyard.book.Books;
import halyard.book.StepListener;
import halyard.flow.FlowRow;
import halyard.flow.FlowSource;
import halyard.flow.OperatorAction;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.CallKind;
import halyard.orders.CancelCause;
import halyard.orders.Fill;
import halyard.orders.MarketControl;
import halyard.orders.Result;
import halyard.orders.StepKind;
import halyard.orders.TradingState;
import java.util.List;
import java.util.Objects;
import org.agrona.ExpandableArrayBuffer;

/** Runs a flow on the engine's books. Nobody draws a call's end, so only an uncross row ends one. */
final class EngineMatch implements StepListener {
    private final Books books;
    private final TradePrinter trades;

    // A fill's taker is told only after it.
    private final ExpandableArrayBuffer held = new ExpandableArrayBuffer();
    private final ByteWriter heldOut = new ByteWriter().wrap(held, 0);
    private final ByteReader heldIn = new ByteReader();
    private final Fill fill = new Fill();

    EngineMatch(long hashSeed, TradePrinter trades) {
        this.trades = trades;
        books = new Books(hashSeed);
        books.describeOrders();
    }

    void run(FlowSource flow, SeenIds ids) {
        var ahead = new ReadAhead(flow);
        var rows = new FlowRow[Books.PREFETCH_GROUP];
        var actions = new Action[Books.PREFETCH_GROUP];
        var result = new Result();
        for (int count = ahead.next(rows); count > 0; count = ahead.next(rows)) {
            for (int i = 0; i < count; i++) {
                actions[i] = rows[i].action;
            }
            ids.prefetch(actions, count);
            books.prefetch(actions, count);
            for (int i = 0; i < count; i++) {
                FlowRow row = rows[i];
                books.setClock(row.timeMicros);
                if (row.operatorAction != null) {
                    controlsOf(row.operatorAction).forEach(control -> books.apply(control, row.line, this));
                } else if (ids.admit(row.action)) {
                    books.apply(row.action, result, this);
                }
            }
        }
    }

    @Override
    public void onFill(Fill made) {
        made.write(heldOut);
    }

    @Override
    public void onStep(StepKind kind, CancelCause cause, Action action, Result result) {
        if (result.fillCount == 0) {
            return;
        }
        for (heldIn.wrap(held, 0, heldOut.offset()); heldIn.hasMore(); ) {
            fill.read(heldIn);
            trades.print(
                    action.instrument,
                    result.sequence,
                    fill,
                    action.account,
                    action.hasRef() ? action.refId : action.clientId);
        }
        heldOut.wrap(held, 0);
    }

    private static List<MarketControl> controlsOf(OperatorAction action) {
        int instrument = action.instrument();
        return switch (action.kind()) {
            case CALL ->
                List.of(new MarketControl.StartCall(instrument, CallKind.OPENING, 0, TradingState.OPEN, false));
            case UNCROSS -> List.of(new MarketControl.Uncross(instrument));
            case REFERENCE ->
                List.of(
                        new MarketControl.SetLastPrice(instrument, action.value()),
                        new MarketControl.SetStaticReference(instrument, action.value()));
            case CORRIDOR ->
                List.of(new MarketControl.SetCorridor(
                        instrument, Objects.requireNonNull(action.corridor()), action.value()));
        };
    }
}
