/** Questions to a replica, answered as of a fresh position. */
package halyard.gateway.queries;
