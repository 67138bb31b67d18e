/**
 * The rules of matching, behind {@link halyard.book.Books}. The packages below hold the state, and each uses only those before it:
 * memory, records, risk, markets, weights and resting.
 */
package halyard.book;
