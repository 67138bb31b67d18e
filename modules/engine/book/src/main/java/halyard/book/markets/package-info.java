/** The state that only auctions, order terms, quotes and commands need. */
package halyard.book.markets;
