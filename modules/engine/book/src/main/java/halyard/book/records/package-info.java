/** How orders, price levels and books are laid out and found. */
package halyard.book.records;
