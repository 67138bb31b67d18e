/** Spreads a protocol's connections over threads, each with a core of its own. See journal/worker-pools.md. */
package halyard.gateway.pool;
