package halyard.book;

import static halyard.book.memory.Slab.NONE;

import halyard.book.records.Book;
import halyard.book.records.Ladder;
import halyard.book.records.Ladders;
import halyard.book.records.Node;
import halyard.orders.Action;
import halyard.orders.Side;
import java.util.function.IntToLongFunction;
import org.agrona.collections.IntArrayList;

/**
 * Finds the price at which a book uncrosses, from the totals of the levels that cross. Its fields tell of the latest book. Volumes are
 * unsigned, and so exact for 18 million of the largest orders, which is more than a shard holds.
 */
final class AuctionPrice {
    private final Ladders ladders;
    private final IntToLongFunction uncountedOfLevel;

    /** From the highest. */
    private final IntArrayList bidLevels = new IntArrayList();

    /** 0 if nothing would trade. */
    long price;

    long demand;
    long supply;

    AuctionPrice(Ladders ladders, IntToLongFunction uncountedOfLevel) {
        this.ladders = ladders;
        this.uncountedOfLevel = uncountedOfLevel;
    }

    long volume() {
        return smaller(demand, supply);
    }

    /** Tries every limit and the last price, from the lowest at which anything is offered to the highest at which anything is bid. */
    void find(long book) {
        price = 0;
        demand = 0;
        supply = 0;
        long bids = Book.ladder(book, Side.BUY);
        long offers = Book.opposite(bids);
        long last = Book.lastPrice(book);
        long bid = collectBids(bids, Ladder.bestRank(offers));
        long offered = 0;
        int offerLevel = Ladder.best(offers);
        long candidate = -1;
        for (int next = bidLevels.size() - 1; next >= 0; ) {
            long bidLevel = ladders.at(bidLevels.getInt(next));
            long bidPrice = Ladder.price(bids, bidLevel);
            long offerPrice = offerLevel == NONE ? Long.MAX_VALUE : Ladder.price(offers, ladders.at(offerLevel));
            candidate = Math.min(Math.min(bidPrice, offerPrice), last > candidate ? last : Long.MAX_VALUE);
            if (candidate == offerPrice) {
                offered += quantityOf(offerLevel);
                offerLevel = ladders.after(ladders.at(offerLevel));
            }
            // Market orders are filed beyond all prices.
            if (offered != 0 && candidate >= 1 && candidate <= Action.MAX_PRICE) {
                if (isBetter(candidate, bid, offered, last)) {
                    price = candidate;
                    demand = bid;
                    supply = offered;
                }
                if (Long.compareUnsigned(bid, offered) < 0) {
                    return; // No higher price beats the lowest with a sell surplus.
                }
            }
            if (candidate == bidPrice) {
                bid -= quantityOf(bidLevels.getInt(next));
                next--;
            }
        }
    }

    /** Returns their total. */
    private long collectBids(long bids, long lowestOffer) {
        bidLevels.clear();
        long total = 0;
        for (int level = Ladder.best(bids);
                level != NONE && Ladder.price(bids, ladders.at(level)) >= lowestOffer;
                level = ladders.after(ladders.at(level))) {
            bidLevels.addInt(level);
            total += quantityOf(level);
        }
        return total;
    }

    private long quantityOf(int level) {
        return Node.quantity(ladders.at(level)) - uncountedOfLevel.applyAsLong(level);
    }

    /** The candidate is above the best so far, and the surplus only falls as the price rises. */
    private boolean isBetter(long candidate, long bid, long offered, long last) {
        int byVolume = Long.compareUnsigned(smaller(bid, offered), volume());
        int bySurplus = Long.compareUnsigned(demand + supply - 2 * volume(), bid + offered - 2 * smaller(bid, offered));
        if (byVolume != 0 || bySurplus != 0) {
            return byVolume != 0 ? byVolume > 0 : bySurplus > 0;
        }
        boolean bothHaveBuySurplus = Long.compareUnsigned(bid, offered) > 0;

        return bothHaveBuySurplus || Math.abs(candidate - last) < Math.abs(price - last);
    }

    private static long smaller(long one, long other) {
        return Long.compareUnsigned(one, other) < 0 ? one : other;
    }
}
