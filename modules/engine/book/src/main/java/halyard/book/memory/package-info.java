/** Pages of direct memory, and the plain tables that lie in them. */
package halyard.book.memory;
