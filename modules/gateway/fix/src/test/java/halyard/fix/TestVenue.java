package halyard.fix;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.adapter.Host;
import halyard.admin.EndOfDayCommand;
import halyard.admin.NoteCopier;
import halyard.admin.ResumeCommand;
import halyard.admin.VenueOperator;
import halyard.engine.Crew;
import halyard.engine.ReplicaSettings;
import halyard.fakeruntime.FreePorts;
import halyard.fix.resume.Mark;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.session.GatewayCore;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.SessionKey;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Disk;
import halyard.runtime.Duty;
import halyard.runtime.FileDisk;
import halyard.runtime.Loop;
import halyard.runtime.NettyLoop;
import halyard.runtime.Security;
import halyard.venue.Authority;
import halyard.venue.DirectoryPlan;
import halyard.venue.EngineNode;
import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import halyard.venue.Instrument;
import halyard.venue.Service;
import halyard.venue.Step;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import halyard.venue.VenueFile;
import halyard.venue.VenueWatch;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import picocli.CommandLine;

/** Three sites and two shards in this process, on real sockets, with FIX served in each site. */
public final class TestVenue implements AutoCloseable {
    public static final String ACME_KEY = "acme-key";
    static final String RIVAL_KEY = "rival-key";
    static final int RIVAL_ACCOUNT = 200;

    private static final int SHARDS = 2;
    private static final Tuning TUNING = new Tuning(400, 0, 16, 1, 0);
    private final Path folder;
    private final Venue venue;
    private final Map<Site, List<NettyLoop>> engines = new EnumMap<>(Site.class);
    private final Map<Site, NettyLoop> gateways = new EnumMap<>(Site.class);
    private final Map<Site, VenueWatch> watches = new EnumMap<>(Site.class);
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final List<CompletableFuture<Boolean>> keysKnown = new ArrayList<>();
    private final Security security;
    private volatile long maxFreeBytes = Long.MAX_VALUE;
    private int sessions;
    private int instruments = SHARDS;

    TestVenue(Path folder) {
        this(folder, false, id -> true, RIVAL_ACCOUNT);
    }

    private TestVenue(Path folder, boolean tls, IntPredicate isListed, int lastAccount) {
        this.folder = folder;
        List<EngineNode> engineNodes = new ArrayList<>();
        List<GatewayNode> gatewayNodes = new ArrayList<>();
        for (Site site : Site.values()) {
            engineNodes.add(new EngineNode(site + "-engine", site, FreePorts.inARow(SHARDS), List.of(0, 1)));
            gatewayNodes.add(
                    new GatewayNode(site + "-gateway", site, FreePorts.one(), Map.of(Service.FIX, FreePorts.one())));
        }
        List<Instrument> listed = IntStream.rangeClosed(1, 60)
                .filter(isListed)
                .mapToObj(id -> new Instrument(id, "S" + id, Step.parse("0.05"), Step.parse("0.5")))
                .toList();
        List<Firm> firms = List.of(
                new Firm(1, "acme", 1, 100, List.of(Firm.digestOf(ACME_KEY))),
                new Firm(2, "rival", 101, lastAccount, List.of(Firm.digestOf(RIVAL_KEY))));
        venue = new Venue(7, SHARDS, engineNodes, gatewayNodes, listed, firms, Map.of(), TUNING);
        Path file = folder.resolve("venue.toml");
        VenueFile.write(venue, file);
        if (tls) {
            Authority.renew(file, List.of("north-gateway"));
        }
        // One member plays every part.
        security = tls
                ? VenueFile.read(file)
                        .credentials()
                        .ofNode("north-gateway")
                        .forRehearsal()
                        .encryptingLoopback()
                : Security.NONE;
        for (Site site : Site.values()) {
            startEngine(site);
            startGateway(site);
        }
        keysKnown.forEach(known -> known.orTimeout(60, TimeUnit.SECONDS).join());
    }

    /** It then knows only what the shards that are up can tell it. */
    void restartGateway(Site site) {
        Objects.requireNonNull(gateways.get(site)).close();
        startGateway(site);
        keysKnown.forEach(known -> known.orTimeout(60, TimeUnit.SECONDS).join());
    }

    private void startGateway(Site site) {
        var watch = new VenueWatch(folder.resolve("venue.toml"));
        watches.put(site, watch);
        var host = new Host(site + "-gateway", site, watch, failures::add).withWorkers(2);
        expectKeys(host);
        var loop = new NettyLoop(site + "-fix", 0, failures::add);
        loop.secureWith(security);
        FixAdapter.serve(host, loop, address(site));
        gateways.put(site, loop);
    }

    private GatewayCore newCore(Loop loop) {
        var core = new GatewayCore(venue, Site.NORTH, loop, GatewaySettings.DEFAULT);
        core.logins().follow(DirectoryPlan.of(venue), 0);
        return core;
    }

    private void expectKeys(Host host) {
        var known = new CompletableFuture<Boolean>();
        keysKnown.add(known);
        host.logins().listen(() -> known.complete(true));
    }

    static TestVenue withTls(Path folder) {
        return new TestVenue(folder, true, id -> true, RIVAL_ACCOUNT);
    }

    /** Its only instrument is S2, on the second shard. */
    static TestVenue withAnEmptyFirstShard(Path folder) {
        return new TestVenue(folder, false, id -> id == 2, RIVAL_ACCOUNT);
    }

    static TestVenue withEveryAccountOwned(Path folder) {
        return new TestVenue(folder, false, id -> true, Integer.MAX_VALUE);
    }

    Address address(Site site) {
        return Objects.requireNonNull(
                venue.gateways().get(site.ordinal()).services().get(Service.FIX));
    }

    /** Serves FIX on one more port, until the site's engine is stopped. {@code watcher} runs before each of its turns. */
    public Address serveWatched(Site site, Consumer<FixServer> watcher) {
        Address address = FreePorts.one();
        var host = new Host(site + "-gateway", site, new VenueWatch(folder.resolve("venue.toml")), failures::add);
        var loop = new NettyLoop(site + "-watched", 0, failures::add);
        loop.start(started -> {
            var served = new CompletableFuture<FixServer>();
            Duty duty = host.<FixServer>serve(
                    "fix", false, loop, (own, thread, feeds) -> new FixServer(host, own, thread, address), server -> {
                        served.complete(server);
                        server.listen();
                    });
            return nowNs -> {
                watcher.accept(served.join());
                return duty.work(nowNs);
            };
        });
        Objects.requireNonNull(engines.get(site)).add(loop);
        return address;
    }

    VenueOperator operator() {
        return new VenueOperator(venue);
    }

    /** Only the gateway in {@code reader} gets the changed venue file. */
    void endRivalsAccountsAt(int last, Site reader) throws IOException {
        edit("last_account = " + RIVAL_ACCOUNT, "last_account = " + last);
        Objects.requireNonNull(watches.get(reader)).start(line -> {});
    }

    void edit(String before, String after) throws IOException {
        Path file = folder.resolve("venue.toml");
        Files.writeString(file, Files.readString(file).replace(before, after));
        new VenueOperator(VenueFile.read(file)).directory().apply(false);
    }

    void endDay() {
        String file = folder.resolve("venue.toml").toString();
        assertThat(new CommandLine(new EndOfDayCommand()).execute("--venue", file))
                .isZero();
    }

    void resumeWithoutNorth() {
        haltWithoutNorth();
        resumeShards();
    }

    /** Restarts South while North is away. */
    void haltWithoutNorth() {
        lose(Site.NORTH);
        stopEngine(Site.SOUTH);
        startEngine(Site.SOUTH);
    }

    /** Loses North and South's folders, and so whatever West lacks. West must have been stopped. */
    void resumeFromWest() {
        lose(Site.NORTH);
        stopEngine(Site.SOUTH);
        IntStream.range(0, SHARDS)
                .forEach(shard ->
                        IoUtil.delete(folder.resolve(Site.SOUTH + "-" + shard).toFile(), false));
        startEngine(Site.SOUTH);
        startEngine(Site.WEST);
        resumeShards("--era", "1");
    }

    private void resumeShards(String... options) {
        IntStream.range(0, SHARDS).forEach(shard -> resumeShard(shard, options));
    }

    void resumeShard(int shard, String... options) {
        String file = folder.resolve("venue.toml").toString();
        String stopped = "--stopped=south,west"; // These gateways have only a FIX port, and keep no pledges.
        String[] arguments = Stream.concat(
                        Stream.of("--venue", file, "--shard", "" + shard, "--without=NORTH", "--accept-loss", stopped),
                        Stream.of(options))
                .toArray(String[]::new);
        for (int tries = 0; new CommandLine(new ResumeCommand()).execute(arguments) != 0; tries++) {
            assertThat(tries).isLessThan(30);
            RawClient.pause(500);
        }
    }

    void copyNotes() {
        new NoteCopier(operator()).copy();
    }

    /** Journals a note of the first firm, as releases before 0.3.0 did a mark. Returns the text that its ID was first given. */
    String keepNote(int account, int instrument, String id, String text) {
        var note = new Action();
        note.kind = ActionKind.CANCEL;
        note.account = account;
        note.instrument = instrument;
        note.clientId.setText(id);
        note.refId.setText(text);
        var kept = new CompletableFuture<String>();
        try (var loop = new NettyLoop("notes", 0, failures::add)) {
            loop.start(started -> {
                var core = newCore(started);
                new NoteWriter(core, note, kept).start();
                return core;
            });
            return kept.orTimeout(20, TimeUnit.SECONDS).join();
        }
    }

    /** Of a session of the first firm. */
    Mark markOf(int session, int shard) {
        var found = new CompletableFuture<String>();
        try (var loop = new NettyLoop("marks", 0, failures::add)) {
            loop.start(started -> {
                var core = new GatewayCore(venue, Site.NORTH, started, GatewaySettings.DEFAULT);
                return nowNs -> {
                    core.shards[shard].records.read(SessionKey.of(1, session), record -> {
                        if (record != null) {
                            record.values()
                                    .forEach(stored ->
                                            found.complete(stored.value().text()));
                        }
                    });
                    return core.work(nowNs);
                };
            });
            return Objects.requireNonNull(
                    Mark.parse(found.orTimeout(20, TimeUnit.SECONDS).join()));
        }
    }

    /** In a session of the first firm, opened as the other interfaces do. Returns "acked", or why the session ended. */
    String sendOrderOutsideFix(int session) {
        return sendOrderOutsideFix(session, false, () -> {});
    }

    /** Unless it {@code isRanked}, it is a sharer. {@code meanwhile} runs between its offer and its order. */
    String sendOrderOutsideFix(int session, boolean isRanked, Runnable meanwhile) {
        var opened = new CompletableFuture<OrderSender>();
        var mayAct = new CompletableFuture<Boolean>();
        var fate = new CompletableFuture<String>();
        try (var loop = new NettyLoop("other", 0, failures::add)) {
            loop.start(started -> {
                var core = newCore(started);
                opened.complete(new OrderSender(core, session, isRanked, mayAct::isDone, fate));
                return core;
            });
            opened.thenCompose(sender -> sender.hasItsOffer)
                    .orTimeout(20, TimeUnit.SECONDS)
                    .join();
            meanwhile.run();
            mayAct.complete(true);
            return fate.orTimeout(20, TimeUnit.SECONDS).join();
        }
    }

    public int newSession() {
        return ++sessions;
    }

    /** An empty book, with ticks of 0.05 and lots of 0.5. Successive ones are on different shards. */
    public String newSymbol() {
        return "S" + ++instruments;
    }

    /** A client of the first firm that has logged on as a new session. */
    public RawClient trader(Site site) {
        return RawClient.loggedOn(address(site), ACME_KEY, newSession());
    }

    RawClient rival(Site site) {
        return RawClient.loggedOn(address(site), RIVAL_KEY, newSession());
    }

    void restartEnginesWith(List<Integer> shards) {
        List.of(Site.values()).forEach(this::stopEngine);
        List.of(Site.values()).forEach(site -> startEngine(site, shards));
    }

    void startEngine(Site site) {
        startEngine(site, IntStream.range(0, SHARDS).boxed().toList());
    }

    void startEngine(Site site, List<Integer> shards) {
        var loop = new NettyLoop(site + "-engine", 0, failures::add);
        loop.mute();
        loop.secureWith(security);
        loop.start(started -> {
            var crew = new Crew(venue, site, started);
            return crew.start(shards.stream()
                    .map(shard ->
                            crew.open(shard, diskAt(folder.resolve(site + "-" + shard)), ReplicaSettings.of(TUNING)))
                    .toList());
        });
        engines.computeIfAbsent(site, absent -> new ArrayList<>()).add(loop);
    }

    void leaveFreeOnEveryDisk(long bytes) {
        maxFreeBytes = bytes;
    }

    private Disk diskAt(Path path) {
        Disk real = FileDisk.scratch(path);
        InvocationHandler capped = (proxy, method, arguments) -> {
            try {
                return method.getName().equals("freeBytes")
                        ? Math.min(maxFreeBytes, real.freeBytes())
                        : method.invoke(real, arguments);
            } catch (InvocationTargetException e) {
                throw Objects.requireNonNull(e.getCause());
            }
        };
        return (Disk) Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, capped);
    }

    /** Stops every engine's threads until the result is completed. */
    CompletableFuture<Boolean> freezeEngines() throws InterruptedException {
        return freeze(engines.values().stream().flatMap(List::stream).toList());
    }

    CompletableFuture<Boolean> freezeEngine(Site site) throws InterruptedException {
        return freeze(Objects.requireNonNull(engines.get(site)));
    }

    CompletableFuture<Boolean> freezeEnginesBut(Site spared) throws InterruptedException {
        return freeze(engines.entrySet().stream()
                .filter(site -> site.getKey() != spared)
                .flatMap(site -> site.getValue().stream())
                .toList());
    }

    CompletableFuture<Boolean> freezeGateway(Site site) throws InterruptedException {
        return freeze(Objects.requireNonNull(gateways.get(site)).withSpawned());
    }

    private static CompletableFuture<Boolean> freeze(List<NettyLoop> loops) throws InterruptedException {
        var thaw = new CompletableFuture<Boolean>();
        var frozen = new CountDownLatch(loops.size());
        loops.forEach(loop -> loop.execute(() -> {
            frozen.countDown();
            thaw.completeOnTimeout(false, 20, TimeUnit.SECONDS).join();
        }));
        frozen.await();
        return thaw;
    }

    void stopEngine(Site site) {
        Objects.requireNonNullElse(engines.remove(site), List.<NettyLoop>of()).forEach(NettyLoop::close);
    }

    void lose(Site site) {
        Objects.requireNonNull(gateways.get(site)).close();
        stopEngine(site);
    }

    @Override
    public void close() {
        for (Site site : Site.values()) {
            lose(site);
        }
        assertThat(failures).isEmpty();
    }
}
