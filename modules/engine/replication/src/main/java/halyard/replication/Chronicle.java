package halyard.replication;

import halyard.orders.Site;
import halyard.runtime.Loop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Logs what the steps of a takeover don't say: who was lost, when acks resumed, and who came back. It decides nothing.
 */
final class Chronicle {
    private enum Contact {
        NOT_YET,
        HEARD,
        LOST
    }

    private final Standing self;
    private final Peer[] peers;
    private final Timeouts timeouts;
    private final Loop loop;
    private final Contact[] contacts = {Contact.NOT_YET, Contact.NOT_YET};
    private final long[] lostNs = new long[contacts.length];
    private @Nullable Site lastPrimary;
    private long lastLedNs;
    private int finalEpoch;

    Chronicle(Standing self, Peer[] peers, Timeouts timeouts, Loop loop) {
        this.self = self;
        this.peers = peers;
        this.timeouts = timeouts;
        this.loop = loop;
    }

    void watchPeers(long nowNs, @Nullable Peer followed) {
        if (followed != null) {
            lastPrimary = followed.site;
            lastLedNs = followed.heardNs;
        }
        for (int i = 0; i < peers.length; i++) {
            Peer peer = peers[i];
            if (peer.heardWithin(nowNs, timeouts.takeoverNs())) {
                if (contacts[i] == Contact.LOST) {
                    loop.log("hears " + peer.site + " again after " + ms(nowNs - lostNs[i])
                            + (peer.isSound() ? "" : "; it has restarted"));
                }
                contacts[i] = Contact.HEARD;
            } else if (contacts[i] == Contact.HEARD) {
                contacts[i] = Contact.LOST;
                lostNs[i] = peer.heardNs;
                tellLoss(peer, nowNs);
            }
        }
    }

    /** Call it while this replica leads. */
    void watchFinality(long nowNs) {
        if (self.journal.knownFinal() < self.startRecordEnd) {
            return;
        }
        if (finalEpoch != self.epoch && lastPrimary != null) {
            loop.log("acks resume in epoch " + self.epoch + ", " + ms(nowNs - lastLedNs) + " after " + lastPrimary
                    + " last led" + (waitsForWest(nowNs) ? "; they wait for " + peers[1].site : ""));
        }
        finalEpoch = self.epoch;
        lastPrimary = self.site;
        lastLedNs = nowNs;
    }

    private void tellLoss(Peer peer, long nowNs) {
        String how = peer.heard ? "silent for " + ms(nowNs - peer.heardNs) : "the link closed";
        loop.log("has lost " + peer.site + (peer.site == lastPrimary ? ", the primary: " : ": ") + how
                + (lastPrimary == self.site && waitsForWest(nowNs) ? "; acks now wait for " + peers[1].site : ""));
    }

    private boolean waitsForWest(long nowNs) {
        boolean nearCounts = peers[0].isSound() && peers[0].heardWithin(nowNs, timeouts.takeoverNs());
        return !nearCounts && peers[1].isFar && peers[1].heardWithin(nowNs, timeouts.takeoverNs());
    }

    private static String ms(long ns) {
        return TimeUnit.NANOSECONDS.toMillis(ns) + " ms";
    }
}
