package halyard.simulator.text;

import halyard.fakeruntime.FakeWorld;
import halyard.fakeruntime.LogLine;
import halyard.orders.Sharding;
import halyard.simulator.Tally;
import halyard.venue.Service;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What the text clients of one run share: the way to the venue, and how far any of them has heard it get. */
public final class TextVenue {
    static final long MS = 1_000_000;

    final FakeWorld world;
    final RandomGenerator random;
    final int shardCount;
    final String key;
    final Tally tally;
    /** By shard, the furthest position that any replica has matched. */
    final IntToLongFunction historyEnd;

    final Findings findings = new Findings();
    final FirstForms firstForms;
    final SentRequests sent = new SentRequests();

    private final Function<Service, List<Port>> ports;
    private final Consumer<LogLine> log;
    private final long[] heardThrough;

    public TextVenue(
            FakeWorld world,
            int shardCount,
            String key,
            Function<Service, List<Port>> ports,
            IntToLongFunction historyEnd,
            Tally tally,
            Consumer<LogLine> log) {
        this.world = world;
        this.shardCount = shardCount;
        this.key = key;
        this.ports = ports;
        this.historyEnd = historyEnd;
        this.tally = tally;
        this.log = log;
        firstForms = new FirstForms(findings, tally);
        random = world.random();
        heardThrough = new long[shardCount];
    }

    static String symbolOf(int instrument) {
        return "I" + instrument;
    }

    static int instrumentOf(String symbol) {
        return Integer.parseInt(symbol.substring(1));
    }

    int shardOf(int instrument) {
        return Sharding.shardOf(instrument, shardCount);
    }

    Port anyPort(Service service) {
        return pick(ports.apply(service));
    }

    Port anyPortBut(Service service, @Nullable Port avoided) {
        return pick(ports.apply(service).stream()
                .filter(port -> !port.equals(avoided))
                .toList());
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    boolean oneIn(int chances) {
        return random.nextInt(chances) == 0;
    }

    void onHeard(int shard, long position) {
        heardThrough[shard] = Math.max(heardThrough[shard], position);
    }

    /** The furthest position of which any client has had an ack or a fill. */
    long heardThrough(int shard) {
        return heardThrough[shard];
    }

    void log(String source, String text) {
        log.accept(new LogLine(world.nowNs(), source, text));
    }
}
