package halyard.fakeruntime;

import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One direction of a link: what has left the sender's process and has not reached the other machine. */
final class Pipe {
    private static final long MAX_RETRY_NS = 1_600_000_000;

    private final FakeNetwork network;
    private final FakeLink sender;
    private final Timeline.Alarm alarm;
    private final ArrayDeque<Packet> inFlight = new ArrayDeque<>();
    private int unreadBytes;
    private long busyUntilNs;
    private boolean ended;
    private boolean held;
    private boolean isInLine;

    /** How much of the first packet has passed a {@link Bottleneck}. */
    private int passedBytes;

    Pipe(FakeNetwork network, FakeLink sender) {
        this.network = network;
        this.sender = sender;
        alarm = network.timeline.newAlarm(this::arrive);
    }

    boolean hasRoom() {
        return unreadBytes < sender.windowBytes();
    }

    long drawArrivalNs() {
        return network.drawArrivalNs(sender.zone(), sender.peerZone());
    }

    void sendFrame(UnsafeBuffer frame, long arrivalNs) {
        unreadBytes += Packet.wireLength(frame);
        send(new Packet(Packet.Kind.FRAME, arrivalNs, frame));
    }

    void signal(Packet.Kind kind) {
        send(new Packet(kind, drawArrivalNs(), new UnsafeBuffer()));
        ended |= kind == Packet.Kind.CLOSE;
    }

    void onRead(DirectBuffer frame) {
        unreadBytes -= Packet.wireLength(frame);
    }

    /** Loses some of the last packets, perhaps none or all. The pipe must then be closed or left silent. */
    void loseTail() {
        for (int lost = network.dice.nextInt(inFlight.size() + 1); lost > 0; lost--) {
            ended &= inFlight.removeLast().kind() != Packet.Kind.CLOSE;
        }
        passedBytes = inFlight.isEmpty() ? 0 : passedBytes;
    }

    long roundTripNs() {
        return 2 * network.delayNs(sender.zone(), sender.peerZone());
    }

    /** Its turn at a bottleneck. Returns how many bytes it had for that. */
    int pass(int mostBytes) {
        int left = mostBytes;
        while (left > 0 && isDue() && !isBlocked()) {
            int lacking = Packet.wireLength(inFlight.getFirst().frame()) - passedBytes;
            if (lacking > left) {
                passedBytes += left;
                sender.carryPart();
                return mostBytes;
            }
            left -= lacking;
            carryFirst();
        }
        return mostBytes - left;
    }

    void leaveLine(long pauseNs) {
        isInLine = false;
        busyUntilNs = Math.max(busyUntilNs, network.timeline.nowNs() + pauseNs);
        if (!inFlight.isEmpty()) {
            alarm.ringBy(nextDueNs());
        }
    }

    /** Lets held packets go on, if their path is clear. */
    boolean release() {
        held = isBlocked();
        if (!held) {
            alarm.ringBy(drawArrivalNs() + drawRetryNs());
        }
        return !held;
    }

    /** A closed socket's host retransmits ever more slowly, so newer links' frames may come first. */
    private long drawRetryNs() {
        Packet first = inFlight.peekFirst();
        if (!ended || first == null || first.kind() != Packet.Kind.FRAME) {
            return 0;
        }
        long heldNs = Math.max(0, network.timeline.nowNs() - first.arrivalNs());
        return network.dice.nextLong(Math.min(heldNs, MAX_RETRY_NS) + 1);
    }

    private void send(Packet packet) {
        if (!ended) {
            inFlight.add(packet);
            if (inFlight.size() == 1 && !held) {
                alarm.ringBy(packet.arrivalNs());
            }
        }
    }

    private void arrive() {
        if (isInLine) {
            return;
        }
        if (isBlocked()) {
            held = true;
            network.hold(this);
            return;
        }
        Bottleneck bottleneck = network.bottleneck(sender.zone(), sender.peerZone());
        if (bottleneck != null && isDue()) {
            isInLine = true;
            bottleneck.join(this);
            return;
        }
        while (isDue()) {
            carryFirst();
        }
        if (!inFlight.isEmpty()) {
            alarm.ringBy(nextDueNs());
        }
    }

    private void carryFirst() {
        Packet packet = inFlight.removeFirst();
        passedBytes = 0;
        busyUntilNs = network.timeline.nowNs() + sendingNs(packet);
        sender.carry(packet);
    }

    private boolean isDue() {
        return !inFlight.isEmpty() && nextDueNs() <= network.timeline.nowNs();
    }

    private long nextDueNs() {
        return Math.max(inFlight.getFirst().arrivalNs(), busyUntilNs);
    }

    private long sendingNs(Packet packet) {
        return network.sendingNs(sender.loop(), sender.peerZone(), Packet.wireLength(packet.frame()));
    }

    private boolean isBlocked() {
        return network.isBlocked(sender.zone(), sender.peerZone());
    }
}
