/** What runs on a replica's matcher thread: the books, events, lookups and queries. */
package halyard.engine.matcher;
