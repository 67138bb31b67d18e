package halyard.referencebook;

import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Side;

/**
 * An order at one moment.
 *
 * @param id the sequence number of the new that made it
 * @param priority its age at its price level (see {@link ReferenceBook#priorityAt}), or among parked stops
 * @param price its limit, or {@link Action#MARKET_PRICE}
 * @param shown the part of what is open that trades in its turn: all of it, except for an iceberg
 */
public record RestingOrder(
        long id,
        long priority,
        Owner owner,
        Side side,
        boolean postOnly,
        long price,
        long open,
        long filled,
        long shown,
        Instructions instructions) {
    /** Whose an order is, and what they call it. */
    public record Owner(int account, int session, ClientId name) {}

    /** A plain order. */
    public RestingOrder(
            long id, long priority, Owner owner, Side side, boolean postOnly, long price, long open, long filled) {
        this(id, priority, owner, side, postOnly, price, open, filled, open, Instructions.PLAIN);
    }

    public boolean isMarket() {
        return price == Action.MARKET_PRICE;
    }

    public boolean isParked() {
        return open > 0 && instructions.hasStop();
    }

    /** Whether the feed has it. */
    public boolean isPublic() {
        return open > 0 && !isParked() && !isMarket();
    }

    /** Whether it may trade at a price. */
    public boolean accepts(long tradePrice) {
        return isMarket() || (side == Side.BUY ? price >= tradePrice : price <= tradePrice);
    }

    /** Whether this order's price reaches that of a limit order on the other side. */
    public boolean crosses(RestingOrder other) {
        return accepts(other.price);
    }

    /** Lowers what is open, and an iceberg's reserve first (I5). */
    public RestingOrder withOpen(long quantity) {
        return withQuantities(quantity, filled, Math.min(shown, quantity));
    }

    /** A fill uses up what is shown, and then whole peaks. The rest of the peak that it ends in is shown (I3). */
    public RestingOrder afterFill(long quantity) {
        long peak = instructions.peak();
        long restOfPeak = refillsAfter(quantity) ? peak - (quantity - shown) % peak : Math.max(0, shown - quantity);
        return withQuantities(open - quantity, filled + quantity, Math.min(restOfPeak, open - quantity));
    }

    /** An iceberg shows a fresh peak (I5). */
    public RestingOrder movedTo(long newPriority, long newPrice, long quantity) {
        long peak = instructions.firstPeakOf(quantity);
        return new RestingOrder(id, newPriority, owner, side, postOnly, newPrice, quantity, filled, peak, instructions);
    }

    /** Whether a fill begins a new peak, which goes to the back of the level. */
    boolean refillsAfter(long quantity) {
        return quantity >= shown && quantity < open;
    }

    boolean keepsPriority(long newPrice, long newOpen) {
        return newPrice == price && newOpen <= open;
    }

    /** What is open stays, so the total falls too (B2). */
    public RestingOrder afterBust(long quantity) {
        return withQuantities(open, filled - quantity, shown);
    }

    public RestingOrder ownedBy(Owner other) {
        return new RestingOrder(id, priority, other, side, postOnly, price, open, filled, shown, instructions);
    }

    RestingOrder withPriority(long newPriority) {
        return newPriority == priority
                ? this
                : new RestingOrder(id, newPriority, owner, side, postOnly, price, open, filled, shown, instructions);
    }

    RestingOrder under(Instructions given) {
        return new RestingOrder(
                id, priority, owner, side, postOnly, price, open, filled, given.firstPeakOf(open), given);
    }

    /** As it joins the book. One with no limit stays only for the auction (S5). */
    RestingOrder resting() {
        return isMarket() ? under(instructions.untilTheUncross()) : this;
    }

    private RestingOrder withQuantities(long newOpen, long newFilled, long newShown) {
        return new RestingOrder(id, priority, owner, side, postOnly, price, newOpen, newFilled, newShown, instructions);
    }
}
