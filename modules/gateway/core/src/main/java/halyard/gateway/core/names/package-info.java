/**
 * The books know an order by the ID of its new, and a text client may use any ID of its chain. The primary resolves that.
 * This tells it of the requests in the chain that it may never have seen.
 */
package halyard.gateway.core.names;
