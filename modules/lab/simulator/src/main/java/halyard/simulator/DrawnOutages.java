package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;

import halyard.fakeruntime.FakeWorld;
import halyard.orders.Site;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Prints how long a shard halts in each of some drawn double outages, with no operator. A second stands for a minute. */
public final class DrawnOutages {
    private enum Kind {
        CUT,
        POWER,
        REBOOT
    }

    private static final long STEP_NS = 50 * MS;

    private DrawnOutages() {}

    public static void main(String[] arguments) {
        IntStream.range(0, Integer.parseInt(arguments[0])).parallel().forEach(DrawnOutages::play);
    }

    private static void play(int draw) {
        var dice = new SplittableRandom(draw);
        Kind firstKind = Kind.values()[draw % 2];
        Kind secondKind = Kind.values()[draw / 2 % 3];
        Site first = Site.at(dice.nextInt(Site.COUNT));
        Site second = Site.at((first.ordinal() + dice.nextInt(1, Site.COUNT)) % Site.COUNT);
        // A second failure is likelier in a long outage, which makes the median of 20 minutes e times as long.
        long firstEndNs = 2 * SECOND + minutes(dice, 20 * Math.E);
        long secondNs = dice.nextLong(2 * SECOND, firstEndNs);
        long secondEndNs = secondNs + minutes(dice, secondKind == Kind.REBOOT ? 3 : 20);

        var world = new FakeWorld(draw);
        var venue = new SimulatedVenue(world, 1, line -> {});
        venue.awaitAllServing();
        strike(venue, first, firstKind);
        long haltedNs = 0;
        for (long ns = 0; ns < Math.max(firstEndNs, secondEndNs) + 3 * SECOND; ns += STEP_NS) {
            if (isDue(secondNs, ns)) {
                strike(venue, second, secondKind);
            }
            if (isDue(firstEndNs, ns)) {
                mend(venue, first, secondKind == Kind.CUT && ns < secondEndNs, second);
            }
            if (isDue(secondEndNs, ns)) {
                mend(venue, second, firstKind == Kind.CUT && ns < firstEndNs, first);
            }
            world.runFor(STEP_NS);
            haltedNs += ns >= secondNs && venue.primaryOf(0).isEmpty() ? STEP_NS : 0;
        }
        System.out.println(draw + " " + firstKind + " " + secondKind + " " + (double) haltedNs / SECOND);
    }

    private static boolean isDue(long atNs, long nowNs) {
        return nowNs >= atNs && nowNs - STEP_NS < atNs;
    }

    private static long minutes(SplittableRandom dice, double median) {
        return (long) (Math.min(240, median * Math.exp(dice.nextGaussian())) * SECOND);
    }

    private static void strike(SimulatedVenue venue, Site site, Kind kind) {
        switch (kind) {
            case CUT -> venue.world.network().isolate(site.ordinal());
            case POWER -> venue.losePower(site);
            case REBOOT -> venue.replica(site, 0).losePower();
        }
    }

    private static void mend(SimulatedVenue venue, Site site, boolean isOtherCut, Site other) {
        for (Site peer : Site.values()) {
            if (peer != site && !(peer == other && isOtherCut)) {
                venue.world.network().unblock(site.ordinal(), peer.ordinal());
                venue.world.network().unblock(peer.ordinal(), site.ordinal());
            }
        }
        venue.replica(site, 0).startIfDown();
        venue.gateway(site).startIfDown();
    }
}
