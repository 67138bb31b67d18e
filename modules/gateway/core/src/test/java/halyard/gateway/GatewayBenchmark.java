package halyard.gateway;

import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.GenerationEncoder;
import halyard.clientprotocol.sbe.LogonEncoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.SubmitEncoder;
import halyard.clientprotocol.sbe.SubscribeEncoder;
import halyard.events.EventWriter;
import halyard.gateway.base.GatewaySettings;
import halyard.orders.Action;
import halyard.orders.BookChange;
import halyard.orders.Definitions;
import halyard.orders.FeatureLevel;
import halyard.orders.Result;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Duty;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.runtime.Worker;
import halyard.shardprotocol.sbe.CreditEncoder;
import halyard.shardprotocol.sbe.EventsEncoder;
import halyard.shardprotocol.sbe.FilteredEncoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.ReplicaStatusEncoder;
import halyard.shardprotocol.sbe.ShardRulesEncoder;
import halyard.venue.DirectoryPlan;
import halyard.venue.EngineNode;
import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import halyard.venue.Instrument;
import halyard.venue.Seed;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Times the gateway's own work, with links that cost nothing. Each turn brings a batch of submits from many sessions,
 * and then their events among those of other gateways.
 */
final class GatewayBenchmark implements Loop {
    static final int BATCH = 100;

    private static final long PROGRAM_NAME = 7;
    private static final int INSTRUMENTS = 2400;

    /** The time in the gateway, and the garbage of the whole thread. */
    record Cost(double nanosPerAction, double bytesPerAction, long framesToClients) {}

    private final int foreignPerOwn;
    private final int credit;
    private final Duty gateway;
    private final List<Sink> replicas = new ArrayList<>();
    private final List<Sink> sessions = new ArrayList<>();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final halyard.shardprotocol.sbe.MessageHeaderEncoder shardHeader =
            new halyard.shardprotocol.sbe.MessageHeaderEncoder();
    private final SubmitEncoder submit = new SubmitEncoder();
    private final EventsEncoder events = new EventsEncoder();
    private final CreditEncoder release = new CreditEncoder();
    private final UnsafeBuffer releaseFrame = new UnsafeBuffer(ByteBuffer.allocateDirect(128));
    private final UnsafeBuffer frame = new UnsafeBuffer(ByteBuffer.allocateDirect(1 << 20));
    private final UnsafeBuffer sent = new UnsafeBuffer(ByteBuffer.allocateDirect(1 << 20));
    private final UnsafeBuffer id = new UnsafeBuffer(new byte[32]);
    private final UnsafeBuffer[] submits = new UnsafeBuffer[BATCH];
    private final int[] submitLengths = new int[BATCH];
    private final ExpandableArrayBuffer blocks = new ExpandableArrayBuffer();
    private final EventWriter writer = new EventWriter(this::onBlock);
    private final Action action = TestVenue.sell("a", 10, 10_000);
    private final Result result = new Result();
    private Function<Link, LinkHandler> acceptor = link -> {
        throw new IllegalStateException();
    };

    private int blocksLength;
    private long historyOffset;
    private long position;
    private long actions;
    private long framesToClients;

    /** With less {@code credit} than a batch, the rest of each waits in the gateway's queue. */
    GatewayBenchmark(int sessionCount, int foreignPerOwn, int wholeFeeds, int credit) {
        this.credit = credit;
        this.foreignPerOwn = foreignPerOwn;
        var address = new Address("nowhere", 1);
        var node = new GatewayNode("gateway", Site.NORTH, address);
        var instruments = new ArrayList<Instrument>();
        for (int i = 1; i <= INSTRUMENTS; i++) {
            instruments.add(new Instrument(i, "I" + i));
        }
        var engines = Arrays.stream(Site.values())
                .map(site -> new EngineNode("engine", site, address, List.of(0)))
                .toList();
        var firm = new Firm(1, "firm", 1, 100, List.of(Firm.digestOf(TestVenue.KEY)));
        var venue = new Venue(1, 1, engines, List.of(node), instruments, List.of(firm), Map.of(), Tuning.DEFAULT);
        gateway = new Gateway(venue, node, this, GatewaySettings.DEFAULT.withCredit(credit));
        takeTurn();
        Sink primary = replicas.get(0);
        primary.handler.onOpen(primary);
        takeTurn();
        hear(new ReplicaStatusEncoder()
                .wrapAndApplyHeader(frame, 0, shardHeader)
                .phase(Phase.PRIMARY)
                .epoch(3)
                .silenceNs(0)
                .featureLevel((short) FeatureLevel.CURRENT)
                .note("")
                .limit());
        echoFilter(1);
        List<Setting> seed = new Seed(venue).missingFrom(new Definitions(), 0, DirectoryPlan.of(venue));
        byte[] definitions = Setting.encode(seed);
        hear(new ShardRulesEncoder()
                .wrapAndApplyHeader(frame, 0, shardHeader)
                .position(0)
                .putSettings(definitions, 0, definitions.length)
                .limit());
        for (int i = 0; i < sessionCount + wholeFeeds; i++) {
            var client = new Sink(acceptor, true);
            var logon = new LogonEncoder()
                    .wrapAndApplyHeader(frame, 0, header)
                    .startedMicros(0)
                    .lastGeneration(1)
                    .wantsGeneration(Bool.NO)
                    .sharesSession(Bool.NO)
                    .programName(PROGRAM_NAME)
                    .ageMicros(0)
                    .defersStart(Bool.NO)
                    .session(i < sessionCount ? i + 1 : 0);
            logon.cursorsCount(1)
                    .next()
                    .shard(0)
                    .position(0)
                    .reportNumber(0)
                    .era(0)
                    .seen(0);
            client.hear(frame, logon.key(TestVenue.KEY).limit());
            if (i < sessionCount) {
                client.hear(
                        frame,
                        new GenerationEncoder()
                                .wrapAndApplyHeader(frame, 0, header)
                                .generation(2)
                                .limit());
            }
            if (i < sessionCount) {
                sessions.add(client);
            } else {
                var subscribe = new SubscribeEncoder()
                        .wrapAndApplyHeader(frame, 0, header)
                        .snapshot(Bool.NO);
                subscribe.instrumentsCount(0);
                subscribe.cursorsCount(1).next().shard(0).position(0).era(0).seen(0);
                client.hear(frame, subscribe.limit());
            }
        }
        takeTurn();
        // The first version had no topics, and the second has all of these.
        echoFilter(2);
        Arrays.setAll(submits, i -> new UnsafeBuffer(ByteBuffer.allocateDirect(128)));
        id.putStringWithoutLengthAscii(0, "a-");
        result.change = BookChange.ADDED;
    }

    public static void main(String[] arguments) {
        for (int[] shape : new int[][] {{10, 0, 0}, {1000, 0, 0}, {5000, 0, 0}, {1000, 1, 1}, {1000, 1, 10}}) {
            var benchmark = new GatewayBenchmark(shape[0], shape[1], shape[2], GatewaySettings.DEFAULT.credit());
            benchmark.run(10_000);
            Cost cost = benchmark.run(20_000);
            System.out.printf(
                    "%d sessions, %d other events to each own, %d whole feeds: %.0f ns and %.2f bytes an own action%n",
                    shape[0], shape[1], shape[2], cost.nanosPerAction(), cost.bytesPerAction());
        }
    }

    Cost run(int turns) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long bytes = threads.getCurrentThreadAllocatedBytes();
        long nanos = 0;
        framesToClients = 0;
        for (int turn = 0; turn < turns; turn++) {
            long first = actions;
            int eventsLength = prepareTurn();
            long start = System.nanoTime();
            for (int i = 0; i < BATCH; i++) {
                sessions.get((int) ((first + i) % sessions.size())).hear(submits[i], submitLengths[i]);
            }
            for (long released = first + credit; released < actions; released += credit) {
                releaseThrough(released);
                takeTurn();
            }
            releaseThrough(actions);
            replicas.get(0).hear(frame, eventsLength);
            takeTurn();
            nanos += System.nanoTime() - start;
        }
        double count = (double) turns * BATCH;
        return new Cost(nanos / count, (threads.getCurrentThreadAllocatedBytes() - bytes) / count, framesToClients);
    }

    private void echoFilter(long version) {
        int length = new FilteredEncoder()
                .wrapAndApplyHeader(frame, 0, shardHeader)
                .version(version)
                .limit();
        hear(length);
    }

    private void hear(int length) {
        replicas.get(0).hear(frame, length);
        takeTurn();
    }

    private void takeTurn() {
        gateway.work(0);
    }

    private void releaseThrough(long orders) {
        release.wrapAndApplyHeader(releaseFrame, 0, shardHeader).orders(orders).urgent(0);
        replicas.get(0).hear(releaseFrame, release.limit());
    }

    private int prepareTurn() {
        blocksLength = 0;
        writer.begin(position + 1, 3, 0);
        long sessionsSeenToHold = actions;
        for (int i = 0; i < BATCH; i++) {
            action.sender = actions % sessions.size() < sessionsSeenToHold ? Action.UNNAMED : PROGRAM_NAME;
            action.session = SessionKey.of(1, (int) (actions++ % sessions.size()) + 1);
            action.attemptTag = (int) actions;
            action.instrument = (int) (actions * 7 % INSTRUMENTS) + 1;
            int idLength = 2 + id.putNaturalLongAscii(2, actions);
            action.clientId.setText(id, 0, idLength);
            submitLengths[i] = submit.wrapAndApplyHeader(submits[i], 0, header)
                    .attemptTag(action.attemptTag)
                    .price(action.price)
                    .quantity(action.quantity)
                    .account(action.account)
                    .instrument(action.instrument)
                    .putClientId(id, 0, idLength)
                    .putRefId(id, 0, 0)
                    .limit();
            for (int event = 0; event <= foreignPerOwn; event++) {
                result.sequence = ++position;
                result.orderId = position;
                writer.action(action, result, position);
                action.session = SessionKey.of(2, (int) (position % 5000) + 1);
            }
        }
        writer.flush();
        events.wrapAndApplyHeader(frame, 0, shardHeader).historyOffset(historyOffset);
        historyOffset += blocksLength;
        return events.putBlocks(blocks, 0, blocksLength).limit();
    }

    private void onBlock(DirectBuffer block, int length) {
        blocks.putBytes(blocksLength, block, 0, length);
        blocksLength += length;
    }

    @Override
    public long nanoTime() {
        return 0;
    }

    @Override
    public long wallMicros() {
        return 0;
    }

    @Override
    public RandomGenerator random() {
        return new SplittableRandom(1);
    }

    @Override
    public void listen(Address address, int maxFrameLength, Function<Link, LinkHandler> listener) {
        acceptor = listener;
    }

    @Override
    public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
        var link = new Sink(unused -> handler, false);
        replicas.add(link);
        return link;
    }

    @Override
    public Worker worker(String name) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Loop spawn(String name, Function<Loop, Duty> dutyFactory) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void log(String line) {}

    @Override
    public void wake() {}

    private final class Sink implements Link {
        private final LinkHandler handler;
        private final boolean toClient;

        Sink(Function<Link, LinkHandler> handlers, boolean toClient) {
            this.toClient = toClient;
            handler = handlers.apply(this);
        }

        void hear(DirectBuffer message, int length) {
            handler.onFrame(this, message, length);
        }

        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public MutableDirectBuffer claim(int maxLength) {
            return sent;
        }

        @Override
        public void commit(int length) {
            framesToClients += toClient ? 1 : 0;
        }

        @Override
        public void flush() {}

        @Override
        public int backlog() {
            return 0;
        }

        @Override
        public void close() {
            throw new IllegalStateException("the gateway closed a link");
        }
    }
}
