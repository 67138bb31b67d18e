package halyard.client;

import halyard.orders.Action;

/** One instrument's entry of a mass quote. Each quantity is what is to be open, and 0 removes that side. */
public record Quote(String symbol, long bidQuantity, long bidPrice, long offerQuantity, long offerPrice) {
    /** Throws {@link IllegalArgumentException} if it is malformed. */
    Action toAction(int account, String clientId, Listing listing) {
        var action = new Action();
        action.account = account;
        action.instrument = listing.instrumentOf(symbol);
        action.clientId.setText(clientId);
        action.setQuote(bidPrice, bidQuantity, offerPrice, offerQuantity);
        String problem = action.problem();
        if (problem != null) {
            throw new IllegalArgumentException(symbol + ": " + problem);
        }
        return action;
    }
}
