package halyard.book.resting;

import halyard.book.records.Order;
import halyard.book.records.OrderTable;
import halyard.orders.OpenOrder;
import java.util.function.Consumer;
import org.agrona.collections.ArrayUtil;

/**
 * Warns the open views before an order changes. Each view starts a generation, and an order's stamp is below a view's
 * generation exactly when the order is still as it was when that view was opened.
 */
public final class OpenViews {
    private final OrderTable orders;
    // Replaced rather than changed, since a consumer may close its view in the middle of a warning.
    private OrderView[] views = {};
    private long generation;

    OpenViews(OrderTable orders) {
        this.orders = orders;
    }

    public OrderView open(RestingOrders resting, OrderFilter filter, Consumer<OpenOrder> consumer) {
        var view = new OrderView(resting, filter, consumer, ++generation);
        views = ArrayUtil.add(views, view);
        return view;
    }

    void remove(OrderView view) {
        views = ArrayUtil.remove(views, view);
    }

    void stamp(long at) {
        Order.setStamp(at, generation);
    }

    public void beforeChange(int order) {
        if (views.length > 0) {
            warn(order);
        }
    }

    private void warn(int order) {
        for (OrderView view : views) {
            view.beforeChange(order);
        }
        stamp(orders.at(order));
    }
}
