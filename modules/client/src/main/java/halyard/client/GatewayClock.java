package halyard.client;

import halyard.clientprotocol.sbe.HeartbeatDecoder;
import halyard.runtime.Loop;

/** One gateway's monotonic clock, as its frames have shown it. */
final class GatewayClock {
    /** Two clocks drift apart by less than one part in this many. */
    private static final long DRIFT_PARTS = 1000;

    private final Loop loop;
    private boolean hasBeenRead;
    private boolean isTold;
    private long offsetNs;
    private long readNs;

    GatewayClock(Loop loop) {
        this.loop = loop;
    }

    /** A reading that came late is too small, so the greatest counts. */
    void read(long clockNs) {
        isTold = clockNs != HeartbeatDecoder.clockNsNullValue();
        long nowNs = loop.nanoTime();
        long knownNs = hasBeenRead ? offsetNs - (nowNs - readNs) / DRIFT_PARTS : Long.MIN_VALUE;
        offsetNs = isTold ? Math.max(clockNs - nowNs, knownNs) : 0;
        readNs = nowNs;
        hasBeenRead = true;
    }

    /** False on a link that stands in for a gateway, as the load generator's over FIX. */
    boolean isTold() {
        return isTold;
    }

    /** This clock less the loop's. */
    long offsetNs() {
        return offsetNs;
    }

    /** Never 0, which would mean no time. */
    long at(long loopNs) {
        long gatewayNs = loopNs + offsetNs;
        return gatewayNs == 0 ? -1 : gatewayNs;
    }
}
