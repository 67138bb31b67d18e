package halyard.adapter;

import halyard.adapter.feed.FeedKeeper;
import halyard.adapter.feed.FeedService;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.base.Meters;
import halyard.gateway.base.SharedLimits;
import halyard.gateway.directory.Logins;
import halyard.gateway.feed.FeedSettings;
import halyard.gateway.pool.PoolSize;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.uplink.Uplink;
import halyard.orders.Site;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import halyard.runtime.NettyLoop;
import halyard.venue.Service;
import halyard.venue.VenueWatch;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * What an adapter knows of the node that it runs in. Safe from any thread.
 *
 * @param workers its order cores
 * @param startingCores see {@link TextCore#isGatewayStarting}
 * @param meters of each interface of a gateway, by its name: {@code binary}, {@code feed}, {@code http} or {@code fix}
 * @param folders those that an engine fills, by their use: {@code data} or {@code archive}
 * @param onFailure hears the exception that stopped an adapter's loop
 */
public record Host(
        String name,
        Site site,
        VenueWatch venue,
        SharedLimits limits,
        int workers,
        CoreThreads threads,
        Uplink uplink,
        FeedService feed,
        Logins logins,
        AtomicInteger startingCores,
        Map<String, Meters> meters,
        Map<String, Path> folders,
        Consumer<Throwable> onFailure) {
    /** Nobody waits for the trades that a feed node without clients records. */
    private static final long IDLE_FEED_TURN_GAP_NS = 10_000_000;

    public Host(String name, Site site, VenueWatch venue, Consumer<Throwable> onFailure) {
        this(
                name,
                site,
                venue,
                new SharedLimits(GatewaySettings.DEFAULT),
                0,
                new CoreThreads(0, 0, 0),
                new Uplink(venue.forDialling(), site, GatewaySettings.DEFAULT, 0),
                feedOfGateway(venue, 0),
                new Logins(),
                new AtomicInteger(),
                new ConcurrentSkipListMap<>(),
                Map.of(),
                onFailure);
    }

    public Host withFolders(Map<String, Path> filled) {
        return new Host(
                name,
                site,
                venue,
                limits,
                workers,
                threads,
                uplink,
                feed,
                logins,
                startingCores,
                meters,
                filled,
                onFailure);
    }

    public Host withSettings(GatewaySettings settings) {
        return with(settings, workers);
    }

    public Host withWorkers(int count) {
        return with(limits.settings, count);
    }

    /** Call it last. */
    public Host withFeed(FeedService other) {
        return with(limits, workers, other, logins);
    }

    /** Its only workers are the feed's, and it takes any key as one for market data. Call it last. */
    public Host asFeedNode(FeedService own) {
        return with(limits, 0, own, Logins.ofFeedNode());
    }

    private static FeedService feedOfGateway(VenueWatch venue, int orderWorkers) {
        int shards = venue.current().shardCount();
        return FeedService.ofGateway(
                FeedSettings.ofGateway(Runtime.getRuntime().maxMemory(), shards), shards, (orderWorkers + 1) / 2);
    }

    private Host with(GatewaySettings settings, int orderCores) {
        return with(new SharedLimits(settings), orderCores, feedOfGateway(venue, orderCores), logins);
    }

    private Host with(SharedLimits shared, int orderCores, FeedService service, Logins keys) {
        return new Host(
                name,
                site,
                venue,
                shared,
                orderCores,
                new CoreThreads(orderCores, service.workers(), shared.settings.sessions()),
                new Uplink(venue.forDialling(), site, shared.settings, PoolSize.usualOf(orderCores)),
                service,
                keys,
                startingCores,
                meters,
                folders,
                onFailure);
    }

    /** Call it on the loop's thread, and run the core in each turn for good. */
    public GatewayCore newCore(Loop loop) {
        var core = new GatewayCore(venue.forDialling(), uplink, logins, limits, loop);
        core.feeds.use(feed.hub());
        return core;
    }

    /** Like {@link #newCore}. */
    public CoreThread newThread(ChannelLoop loop) {
        GatewayCore core = newCore(loop);
        venue.listen(changed -> loop.execute(() -> core.update(changed)));
        return new CoreThread(loop, core);
    }

    /**
     * Gives an interface's servers to the node's threads, which the first listener starts, and then has the listener's own
     * listen. Call it on the listener's thread, and run what it returns in each turn.
     *
     * @param hasFeeds whether it has connections that send no orders
     */
    public <S extends Duty> Duty serve(
            String interfaceName,
            boolean hasFeeds,
            ChannelLoop listener,
            CoreThreads.Servers<S> servers,
            Consumer<S> listen) {
        feed.hub().startKeeper(() -> listener.spawn("feed-keeper", this::newKeeper));
        threads.start(listener, this::newThread);
        return threads.serve(
                newThread(listener), metersOf(interfaceName), hasFeeds ? metersOf("feed") : null, servers, listen);
    }

    /** Not yet started. It has the node's credentials. */
    public NettyLoop newLoop(Service service) {
        var loop = new NettyLoop(name + "-" + service, 0, onFailure);
        loop.secureWith(venue.securityOf(name));
        loop.setMayStepAside(true);
        return loop;
    }

    public Meters metersOf(String interfaceName) {
        return meters.computeIfAbsent(interfaceName, absent -> new Meters());
    }

    private Duty newKeeper(Loop loop) {
        var keeper = new FeedKeeper(feed, loop, () -> newCore(loop));
        if (!feed.isOfFeedNode() || !(loop instanceof ChannelLoop own)) {
            return keeper;
        }
        return nowNs -> {
            own.spaceTurns(
                    limits.connections.taken() == 0
                                    && !feed.hub().needsBooks()
                                    && feed.hub().shardsInMemory() == 0
                            ? IDLE_FEED_TURN_GAP_NS
                            : 0);
            return keeper.work(nowNs);
        };
    }
}
