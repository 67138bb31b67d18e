package halyard.check;

import halyard.clientprotocol.sbe.PhaseCode;
import halyard.clientprotocol.sbe.TradingStateCode;
import halyard.orders.ByteReader;
import halyard.orders.MarketPhase;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** What the first pass learns of one instrument besides its steps: its phases and its busts. */
final class MarketNews {
    /** What holds from the end of a position on. */
    record Status(boolean isOpen, MarketPhase phase) {
        static final Status TRADING = new Status(true, MarketPhase.CONTINUOUS);

        /** Older versions of the protocol have no phase. */
        static Status of(int state, int phase) {
            return new Status(
                    state == TradingStateCode.OPEN.value(),
                    phase == PhaseCode.NULL_VAL.value()
                            ? MarketPhase.CONTINUOUS
                            : ByteReader.constant(MarketPhase.values(), phase));
        }
    }

    final NavigableMap<Long, Status> statusesByPosition = new ConcurrentSkipListMap<>();
    final Map<Long, SeenBust> bustsBySequence = new ConcurrentHashMap<>();

    /** Whether the record shows a call here, or an order with terms. */
    volatile boolean hasMarket;

    Status statusAfter(long position) {
        Map.Entry<Long, Status> latest = statusesByPosition.isEmpty() ? null : statusesByPosition.floorEntry(position);
        return latest == null ? Status.TRADING : latest.getValue();
    }
}
