package halyard.gateway.core.names;

import halyard.orders.ClientId;
import java.util.List;
import java.util.OptionalLong;

/**
 * What a client says of the failed requests behind a reference, since they may have gone to another gateway.
 *
 * @param ids at least two: the reference, then the ID that its request named, and so on
 * @param endsInNew whether the last is that of the order's new
 * @param beganNs when the last was named, if that was at this gateway
 */
public record ToldChain(List<ClientId> ids, boolean endsInNew, OptionalLong beganNs) {
    public ToldChain(List<ClientId> ids, boolean endsInNew) {
        this(ids, endsInNew, OptionalLong.empty());
    }

    /** The client says so by giving the reference twice. */
    boolean isReferenceReused() {
        return ids.get(0).equals(ids.get(1));
    }
}
