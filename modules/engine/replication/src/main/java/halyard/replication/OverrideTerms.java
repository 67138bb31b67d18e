package halyard.replication;

import halyard.orders.Site;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.ResumeDecoder;
import halyard.venue.GatewayNode;
import java.util.List;

/**
 * An operator's word that the shard may go on without a site.
 *
 * @param leastEra 0 if the operator has no record of the eras that were used
 * @param barsOrders whether the new era is to take no orders
 * @param gateways those of this replica's site in the operator's venue file
 * @param stoppedGateways those that keep no pledge, as the operator vouches
 */
public record OverrideTerms(
        Site missing, int leastEra, boolean barsOrders, List<String> gateways, List<String> stoppedGateways) {
    public static OverrideTerms read(ResumeDecoder resume) {
        return new OverrideTerms(
                Site.at(resume.missingSite()),
                resume.leastEra(),
                resume.barsOrders() == Bool.YES,
                GatewayNode.splitNames(resume.gateways()),
                GatewayNode.splitNames(resume.stoppedGateways()));
    }
}
