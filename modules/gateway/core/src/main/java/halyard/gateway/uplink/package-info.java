/** The links to a shard's replicas. It knows no session, and speaks only to its {@code ReplicaListener}. */
package halyard.gateway.uplink;
