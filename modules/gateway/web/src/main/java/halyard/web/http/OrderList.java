package halyard.web.http;

import halyard.gateway.base.FairBudget;
import halyard.gateway.directory.Instruments;
import halyard.gateway.queries.ViewPart;
import halyard.orders.RejectCause;
import halyard.venue.Instrument;
import halyard.web.json.JsonOut;
import halyard.web.json.Reports;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.TreeMap;

/** Gathers a list of open orders. Nothing is sent until it is whole, since a later shard may still fail. */
final class OrderList {
    private static final int MAX_ORDERS = 50_000;
    private static final int RETRY_MS = 100;

    private final Exchange exchange;
    /** Of the orders in all unfinished lists. */
    private final FairBudget budget;

    private final int firm;

    private final JsonOut json = JsonOut.of("open_orders").array("orders");
    private final Map<Integer, Long> positions = new TreeMap<>();
    private int count;

    OrderList(Exchange exchange, int firm, FairBudget budget) {
        this.firm = firm;
        this.exchange = exchange;
        this.budget = budget;
    }

    /** Returns false once it has answered the exchange. */
    boolean add(ViewPart part, boolean last, Instruments listed) {
        count += part.orderCount;
        budget.add(firm, part.orderCount);
        if (count > MAX_ORDERS) {
            exchange.refuse(
                    HttpResponseStatus.BAD_REQUEST,
                    "there are over " + MAX_ORDERS + " orders; name an account or instrument, or use the WebSocket");
            return false;
        }
        if (budget.isOver(firm)) {
            exchange.reject(RejectCause.OVERLOAD, RETRY_MS, null);
            return false;
        }
        positions.put(part.shard, part.position);
        for (int i = 0; i < part.orderCount; i++) {
            Instrument instrument = listed.byId(part.order(i).instrument);
            if (instrument == null) {
                exchange.reject(RejectCause.UNREACHABLE, RETRY_MS, null); // This gateway has yet to learn its tick.
                return false;
            }
            Reports.openOrder(json, part.order(i), instrument);
        }
        if (last) {
            json.end().array("positions");
            positions.forEach((shard, position) -> json.object()
                    .integer("shard", shard)
                    .wide("position", position)
                    .end());
            exchange.answer(json);
        }
        return !last;
    }

    void release() {
        budget.add(firm, -count);
        count = 0;
    }
}
