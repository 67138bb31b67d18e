package halyard.gateway.core.names;

import halyard.orders.ClientId;
import java.util.List;

/**
 * What a client says of the failed requests behind a reference, since they may have gone to another gateway.
 *
 * @param ids at least two: the reference, then the ID that its request named, and so on
 * @param endsInNew whether the last is that of the order's new
 */
public record ToldChain(List<ClientId> ids, boolean endsInNew) {
    /** The client says so by giving the reference twice. */
    boolean isReferenceReused() {
        return ids.get(0).equals(ids.get(1));
    }
}
