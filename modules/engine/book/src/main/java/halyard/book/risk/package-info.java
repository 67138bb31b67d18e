/** Accounts' limits and positions, and each firm's share of what is bounded. */
package halyard.book.risk;
