/** Spreads connections over a gateway's threads. See journal/gateway-cores.md. */
package halyard.gateway.pool;
