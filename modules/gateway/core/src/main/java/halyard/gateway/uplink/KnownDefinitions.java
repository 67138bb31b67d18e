package halyard.gateway.uplink;

/**
 * Names the definitions that a core has of one shard, so that the next replica that it follows need not send them. Every
 * core changes replica at once, and just when the replicas are busiest.
 */
final class KnownDefinitions {
    private long hash;

    long hash() {
        return hash;
    }

    void onRules(long omittedHash, long definitionsHash) {
        if (omittedHash == 0 || omittedHash == hash) {
            hash = definitionsHash;
        }
    }
}
