package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventKind;
import halyard.orders.Action;
import halyard.orders.Control;
import halyard.orders.Directory;
import halyard.orders.DirectoryChange;
import halyard.orders.OrderTerms;
import halyard.orders.Side;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** For stories with calls, and orders with terms. */
abstract class MarketScenario extends PlainScenario {
    static final long MINUTE_MICROS = 60_000_000;

    final void command(Control... controls) {
        Operator.changeRules(
                venue,
                venue.replica(Site.NORTH, 0),
                List.of(controls),
                objection -> assertThat(objection).isEmpty());
        run(100);
    }

    final void changeDirectory(DirectoryChange.Edit edit) {
        command(nextChange(edit));
        run(1000);
    }

    /** Every replica must be serving. */
    final DirectoryChange nextChange(DirectoryChange.Edit edit) {
        var directory = new Directory();
        HistoryReader.read(venue, 0, event -> {
            if (event.kind == EventKind.CONTROL && event.control instanceof DirectoryChange change) {
                directory.append(change.edit());
            }
        });
        directory.append(edit);
        return directory.changesAfter(directory.number() - 1).get(0);
    }

    final List<Control> trades() {
        var trades = new ArrayList<Control>();
        HistoryReader.read(venue, 0, event -> {
            if (event.kind == EventKind.FILL) {
                trades.add(event.bustOfFill(0));
            }
        });
        return trades;
    }

    final long nowMicros() {
        return venue.replica(Site.NORTH, 0).loop().wallMicros();
    }

    static Action quote(String id, int instrument, long bid) {
        Action quote = buy(1, id, 0, 0);
        quote.instrument = instrument;
        quote.setQuote(bid, 500, bid + 10, 600);
        return quote;
    }

    static Action sell(int account, String id, long quantity, long price) {
        Action order = buy(account, id, quantity, price);
        order.side = Side.SELL;
        return order;
    }

    static Action buy(int account, String id, long quantity, long price) {
        var order = new Action();
        order.account = account;
        order.instrument = 1;
        order.clientId.setText(id);
        order.quantity = quantity;
        order.price = price;
        return order;
    }

    static Action with(Action order, Consumer<OrderTerms> change) {
        var terms = new OrderTerms();
        change.accept(terms);
        order.setTerms(terms);
        return order;
    }
}
