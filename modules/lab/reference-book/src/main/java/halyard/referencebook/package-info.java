/**
 * The trading rules, written plainly, to be compared with. journal/rulebook.md has them in words, under the letters that
 * comments here cite. {@link halyard.referencebook.ReferenceBooks} takes an input and gives its steps.
 *
 * <ul>
 *   <li>G, the order of events: {@code Market}, {@code Refusals}, {@code MatchingRules}, {@code Consequences}
 *   <li>A, auctions: {@code Calls}, {@code CallTimer}, {@code AuctionPrice}, {@code Uncross}, {@code Indicatives}
 *   <li>V, interruptions: {@code ReferencePrices}, {@code Match}, {@code Calls}
 *   <li>R, risk limits: {@code RiskLimits}, {@code Trades}
 *   <li>S, stops, and D, expiry: {@code ParkedStops}, {@code OpenOrders}
 *   <li>B, busts and the operator's other work: {@code OperatorDesk}, {@code Sweeps}
 *   <li>Q, quotes: {@code Quotes}, {@code Protection}
 *   <li>I, icebergs, and T, self-trades: {@code RestingOrder}, {@code Makers}, {@code Match}
 * </ul>
 */
package halyard.referencebook;
