package halyard.engine;

import halyard.orders.Site;
import halyard.replication.Sentry;
import halyard.replication.Timeouts;
import halyard.runtime.Address;
import halyard.runtime.Disk;
import halyard.runtime.Duty;
import halyard.runtime.ForwardingLoop;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.runtime.SharedThreads;
import halyard.runtime.Trunks;
import halyard.venue.Venue;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * The replicas that share one sequencer thread, and its {@link Trunks}. A wake-up or a packet costs as much as dozens of
 * actions, so they pay for each together. Their matchers have {@link SharedThreads}.
 */
public final class Crew {
    private final Venue venue;
    private final Site site;
    private final Trunks trunks;
    private final SharedThreads matchers;

    public Crew(Venue venue, Site site, Loop loop) {
        this(venue, site, loop, SharedThreads.LEAST_TURN_NS);
    }

    /** See {@link SharedThreads#SharedThreads}. */
    public Crew(Venue venue, Site site, Loop loop, long leastMatcherTurnNs) {
        matchers = new SharedThreads(loop, leastMatcherTurnNs);
        this.venue = venue;
        this.site = site;
        trunks = venue.waysOfEngine(site).on(loop);
    }

    /** The loop to give a shard's replica. */
    public Loop loopOf(int shard) {
        return new Labelled(trunks, "shard-" + shard, matchers);
    }

    /** The loop under one that {@link #loopOf} gave. Any other is its own. */
    static Loop threadOf(Loop view) {
        return view instanceof Labelled labelled && labelled.loop instanceof Trunks shared ? shared.loop() : view;
    }

    /** Opens a replica that shares its disk with no other, and keeps the commit log in its own folder. */
    public ShardReplica open(int shard, Disk disk, ReplicaSettings settings) {
        return new ShardReplica(venue, site, shard, loopOf(shard), disk, Commons.open(disk, settings, 1), settings);
    }

    /** Has the replicas listen, and returns the thread's duty. */
    public Duty start(List<ShardReplica> replicas) {
        Sentry sentry = Sentry.post(
                trunks.loop(),
                new Timeouts(venue.tuning().takeoverTimeoutNs()),
                replicas.stream().map(ShardReplica::replication).toList());
        LongConsumer beat = nowNs -> {
            sentry.onRan(nowNs);
            replicas.forEach(replica -> replica.repeatOverdueStatuses(nowNs));
            trunks.flush();
        };
        replicas.forEach(replica -> replica.join(trunks, beat));
        matchers.start();
        return trunks.around(beganNs -> {
            matchers.work(beganNs);
            sentry.onRan(beganNs);
            long nowNs = beganNs;
            long deadlineNs = Long.MAX_VALUE;
            for (int i = 0; i < replicas.size(); i++) {
                ShardReplica replica = replicas.get(i);
                deadlineNs = Math.min(deadlineNs, replica.work(nowNs));
                if (i + 1 < replicas.size() && replica.hasJustWorked()) {
                    nowNs = trunks.nanoTime();
                }
            }
            return deadlineNs;
        });
    }

    /** Keeps each shard's lines apart in the log. */
    private record Labelled(Loop loop, String source, SharedThreads matchers) implements ForwardingLoop {
        @Override
        public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
            return loop.connect(address, maxFrameLength, handler);
        }

        @Override
        public Link connectAlone(Address address, int maxFrameLength, LinkHandler handler) {
            return loop.connectAlone(address, maxFrameLength, handler);
        }

        @Override
        public void log(String line) {
            loop.logAs(source, line);
        }

        @Override
        public Loop spawn(String name, Function<Loop, Duty> dutyFactory) {
            return matchers.spawn(name, second -> dutyFactory.apply(new Labelled(second, source, matchers)));
        }
    }
}
