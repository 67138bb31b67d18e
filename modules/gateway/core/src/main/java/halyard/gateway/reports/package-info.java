/** Turns a shard's history into sessions' reports and feeds, live or from a cursor. */
package halyard.gateway.reports;
