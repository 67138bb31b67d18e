/** Each instrument's latest trades, candles and official prices, which a node's threads share. */
package halyard.gateway.trades;
