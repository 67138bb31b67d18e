package halyard.referencebook;

import halyard.orders.Side;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Every trade of an instrument, and what each account has bought less sold today (R2, R4, B3). */
final class Trades {
    private final Map<Long, List<Execution>> bySequence = new HashMap<>();
    private final Map<Integer, BigInteger> positions = new HashMap<>();
    private long lastSequenceOfYesterday;

    List<Execution> add(long sequence, Ruling ruling) {
        RestingOrder taker = ruling.order();
        if (taker == null || ruling.trades().isEmpty()) {
            return List.of();
        }
        var executions = new ArrayList<Execution>(ruling.trades().size());
        for (Ruling.Trade trade : ruling.trades()) {
            RestingOrder buyer = taker.side() == Side.BUY ? taker : trade.maker();
            RestingOrder seller = taker.side() == Side.BUY ? trade.maker() : taker;
            var execution = new Execution(sequence, executions.size(), trade.price(), trade.quantity(), buyer, seller);
            executions.add(execution);
            transfer(execution, trade.quantity());
        }
        bySequence.put(sequence, executions);
        return executions;
    }

    @Nullable
    Execution find(long sequence, int index) {
        List<Execution> executions = bySequence.getOrDefault(sequence, List.of());
        return index >= 0 && index < executions.size() ? executions.get(index) : null;
    }

    /** Bought less sold for {@link Side#BUY}, and sold less bought for {@link Side#SELL}. */
    BigInteger position(int account, Side side) {
        BigInteger bought = positions.getOrDefault(account, BigInteger.ZERO);
        return side == Side.BUY ? bought : bought.negate();
    }

    void takeOutOfPositions(Execution trade) {
        if (trade.sequence() > lastSequenceOfYesterday) {
            transfer(trade, -trade.quantity());
        }
    }

    void endDay(long lastSequence) {
        positions.clear();
        lastSequenceOfYesterday = lastSequence;
    }

    private void transfer(Execution trade, long quantity) {
        positions.merge(trade.buyer().owner().account(), BigInteger.valueOf(quantity), BigInteger::add);
        positions.merge(trade.seller().owner().account(), BigInteger.valueOf(-quantity), BigInteger::add);
    }
}
