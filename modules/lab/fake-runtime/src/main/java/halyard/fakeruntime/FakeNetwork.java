package halyard.fakeruntime;

import halyard.runtime.Address;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The network between zones 0 to 15. By default the zones are like the sites with the same ordinals: one way takes 25
 * microseconds within a zone, 35 ms to or from zone 2, and 1 ms otherwise, plus up to 25 microseconds of jitter.
 */
public final class FakeNetwork {
    public static final int ZONES = 16;

    private static final int FAR_ZONE = 2;

    private record Exit(FakeLoop sender, int toZone) {}

    final Timeline timeline;
    final SplittableRandom dice;
    final ScratchPool scratch = new ScratchPool();
    /** The accepting ends of the links that are up. */
    final List<FakeLink> accepted = new ArrayList<>();

    private final long[] delaysNs = new long[ZONES * ZONES];
    private final long[] detoursNs = new long[ZONES * ZONES];
    private final long[] jittersNs = new long[ZONES * ZONES];
    private final boolean[] blocked = new boolean[ZONES * ZONES];
    private final Map<Exit, Long> bytesASecond = new HashMap<>();
    private final @Nullable Bottleneck[] bottlenecks = new Bottleneck[ZONES * ZONES];
    private final List<Pipe> held = new ArrayList<>();
    // A dead listener stays, because its address still has a zone.
    private final Map<Address, Listener> listeners = new HashMap<>();
    private final Set<FakeLoop> unpowered = new HashSet<>();
    private int windowBytes = 1 << 20;

    FakeNetwork(Timeline timeline, SplittableRandom dice) {
        this.timeline = timeline;
        this.dice = dice;
        for (int a = 0; a < ZONES; a++) {
            for (int b = a; b < ZONES; b++) {
                setDelay(a, b, a == b ? 25_000 : a == FAR_ZONE || b == FAR_ZONE ? 35_000_000 : 1_000_000, 25_000);
            }
        }
    }

    /** Sets the one-way delay, in both directions. Jitter only adds, and never reorders a link. */
    public void setDelay(int zoneA, int zoneB, long delayNs, long jitterNs) {
        delaysNs[path(zoneA, zoneB)] = delayNs;
        delaysNs[path(zoneB, zoneA)] = delayNs;
        jittersNs[path(zoneA, zoneB)] = jitterNs;
        jittersNs[path(zoneB, zoneA)] = jitterNs;
    }

    /** A link takes no more frames from its backlog while this many bytes are unread. The default is 1 MiB. */
    public void setWindow(int bytes) {
        windowBytes = bytes;
    }

    /** Limits what each of a loop's links sends to a zone, until the next {@link #heal}. */
    public void narrow(FakeLoop sender, int toZone, long eachBytesASecond) {
        bytesASecond.put(new Exit(sender, toZone), eachBytesASecond);
    }

    /**
     * Limits what all links between two zones carry together, each way, until the next {@link #heal}. A link that loses a
     * segment stands still for a round trip or more.
     */
    public void throttle(int zoneA, int zoneB, long allBytesASecond, double lossShare) {
        for (int path : new int[] {path(zoneA, zoneB), path(zoneB, zoneA)}) {
            widen(path);
            bottlenecks[path] = new Bottleneck(this, allBytesASecond, lossShare);
        }
    }

    /** Adds to the delay between two zones, each way, until the next {@link #heal}. */
    public void lengthen(int zoneA, int zoneB, long extraNs) {
        detoursNs[path(zoneA, zoneB)] = extraNs;
        detoursNs[path(zoneB, zoneA)] = extraNs;
    }

    /** Silently holds all that goes one way, connects and closes included, until it is unblocked. */
    public void block(int fromZone, int toZone) {
        blocked[path(fromZone, toZone)] = true;
    }

    public void unblock(int fromZone, int toZone) {
        blocked[path(fromZone, toZone)] = false;
        release();
    }

    /** Blocks both ways. */
    public void cut(int zoneA, int zoneB) {
        block(zoneA, zoneB);
        block(zoneB, zoneA);
    }

    /** Cuts a zone off from every other. */
    public void isolate(int zone) {
        for (int other = 0; other < ZONES; other++) {
            if (other != zone) {
                cut(zone, other);
            }
        }
    }

    /** Unblocks and widens everything. What was held arrives late. */
    public void heal() {
        Arrays.fill(blocked, false);
        Arrays.fill(detoursNs, 0);
        bytesASecond.clear();
        for (int path = 0; path < bottlenecks.length; path++) {
            widen(path);
        }
        release();
    }

    public boolean isBlocked(int fromZone, int toZone) {
        return blocked[path(fromZone, toZone)];
    }

    /** Breaks one link: each way loses the end of what is in flight, and then closes. False if there is none. */
    public boolean resetRandomLink() {
        if (accepted.isEmpty()) {
            return false;
        }
        accepted.remove(dice.nextInt(accepted.size())).reset();
        return true;
    }

    /** Breaks every link that a loop, or one that it spawned, made or accepted. */
    public void resetLinksOf(FakeLoop loop) {
        loop.allLinks().forEach(FakeLink::reset);
    }

    /** Breaks those that it made. */
    public void resetDialledLinksOf(FakeLoop loop) {
        loop.allLinks().filter(link -> !accepted.contains(link)).forEach(FakeLink::reset);
    }

    int windowBytes() {
        return windowBytes;
    }

    /** One way, without jitter. */
    public long delayNs(int fromZone, int toZone) {
        return delaysNs[path(fromZone, toZone)] + detoursNs[path(fromZone, toZone)];
    }

    @Nullable
    Bottleneck bottleneck(int fromZone, int toZone) {
        return bottlenecks[path(fromZone, toZone)];
    }

    long drawArrivalNs(int fromZone, int toZone) {
        int path = path(fromZone, toZone);
        return timeline.nowNs() + delayNs(fromZone, toZone) + dice.nextLong(jittersNs[path] + 1);
    }

    /** How long so many bytes keep a link's next ones waiting. */
    long sendingNs(FakeLoop sender, int toZone, int bytes) {
        Long rate = bytesASecond.isEmpty() ? null : bytesASecond.get(new Exit(sender, toZone));
        return rate == null ? 0 : bytes * 1_000_000_000L / rate;
    }

    void hold(Pipe pipe) {
        held.add(pipe);
    }

    void listen(Address address, Listener listener) {
        Listener old = listeners.get(address);
        if (old != null && old.accepts()) {
            throw new UncheckedIOException(new BindException(address + " is already in use"));
        }
        listeners.put(address, listener);
    }

    void stopListening(Address address) {
        listeners.computeIfPresent(address, (same, listener) -> listener.closed());
    }

    void unlisten(FakeLoop loop, boolean silently) {
        if (silently) {
            unpowered.add(loop);
        }
    }

    /** Who listens at the address, or last did. */
    @Nullable
    Listener listenerAt(Address address) {
        return listeners.get(address);
    }

    boolean isUnpowered(FakeLoop loop) {
        return unpowered.contains(loop);
    }

    private void widen(int path) {
        Bottleneck bottleneck = bottlenecks[path];
        if (bottleneck != null) {
            bottlenecks[path] = null;
            bottleneck.dissolve();
        }
    }

    private void release() {
        held.removeIf(Pipe::release);
    }

    private static int path(int fromZone, int toZone) {
        return Objects.checkIndex(fromZone, ZONES) * ZONES + Objects.checkIndex(toZone, ZONES);
    }
}
