package halyard.fakeruntime;

import java.util.ArrayDeque;

/** A narrow way from one zone to another. All its connections share it, a segment each in turn, so long frames end late. */
final class Bottleneck {
    private static final int SEGMENT_BYTES = 1460;

    /** What TCP waits beyond a round trip, when no later segment shows a loss. */
    private static final long RETRANSMISSION_NS = 200_000_000;

    private final FakeNetwork network;
    private final Timeline.Alarm alarm;
    private final ArrayDeque<Pipe> line = new ArrayDeque<>();
    private final long bytesASecond;
    private final double lossShare;
    private long freeNs;

    Bottleneck(FakeNetwork network, long bytesASecond, double lossShare) {
        this.network = network;
        this.bytesASecond = bytesASecond;
        this.lossShare = lossShare;
        alarm = network.timeline.newAlarm(this::serve);
    }

    void join(Pipe pipe) {
        line.add(pipe);
        alarm.ringBy(freeNs);
    }

    void dissolve() {
        while (!line.isEmpty()) {
            line.remove().leaveLine(0);
        }
    }

    private void serve() {
        Pipe pipe = line.poll();
        if (pipe == null) {
            return;
        }
        if (lossShare > 0 && network.dice.nextDouble() < lossShare) {
            pipe.leaveLine(pipe.roundTripNs() + (network.dice.nextInt(4) == 0 ? RETRANSMISSION_NS : 0));
        } else {
            freeNs = network.timeline.nowNs() + pipe.pass(SEGMENT_BYTES) * 1_000_000_000L / bytesASecond;
            pipe.leaveLine(0);
        }
        if (!line.isEmpty()) {
            alarm.ringBy(freeNs);
        }
    }
}
