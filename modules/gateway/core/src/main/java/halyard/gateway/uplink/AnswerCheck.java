package halyard.gateway.uplink;

import halyard.events.EventBlock;
import halyard.events.EventReader;
import halyard.orders.ByteReader;
import halyard.orders.ClientId;
import halyard.orders.MalformedDataException;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import org.agrona.DirectBuffer;

/**
 * Reads a replica's answer through before any of it is passed on, so that no client gets half of a malformed one. Each
 * method throws {@link MalformedDataException}.
 */
public final class AnswerCheck {
    private final EventBlock blocks = new EventBlock();
    private final EventReader events = new EventReader();
    private final ByteReader in = new ByteReader();
    private final OpenOrder order = new OpenOrder();

    public static void requireText(ClientId id) {
        if (!id.hasValidText()) {
            throw new MalformedDataException("an ID is no valid text");
        }
    }

    public void requirePage(long historyOffset, DirectBuffer buffer, int first, int end) {
        if ((historyOffset < 0 && first < end) || !blocks.areIntact(buffer, first, end)) {
            throw new MalformedDataException("a page of history is damaged");
        }
        // A reader that comes back for it must not fail the core again and again.
        for (int block = first; block < end; block += EventBlock.length(buffer, block)) {
            events.wrapBlock(buffer, block);
            do {
                events.skipOmitted();
            } while (events.next());
        }
    }

    public void requireOrders(DirectBuffer buffer, int offset, int length) {
        for (in.wrap(buffer, offset, length); in.hasMore(); ) {
            order.read(in);
            requireText(order.clientId);
        }
    }

    public void requireOrderState(int status, DirectBuffer buffer, int offset, int length) {
        in.wrap(buffer, offset, length);
        if (status == OrderStatus.OPEN.ordinal()) {
            order.read(in);
            requireText(order.clientId);
        } else {
            order.readEnding(in);
            if (!order.trail.latestId.isEmpty()) {
                requireText(order.trail.latestId);
            }
        }
    }

    public void requireSequences(DirectBuffer buffer, int offset, int length) {
        for (in.wrap(buffer, offset, length); in.hasMore(); ) {
            in.readVarInt();
            in.readVarLong();
        }
    }
}
