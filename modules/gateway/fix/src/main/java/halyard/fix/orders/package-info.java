/** Reads a client's requests, and sends them on or refuses them. */
package halyard.fix.orders;
