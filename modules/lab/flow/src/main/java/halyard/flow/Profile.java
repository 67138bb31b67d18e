package halyard.flow;

import java.security.SecureRandom;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A generated flow. The same profile always gives the same rows, IDs included, so a venue that has seen a seed takes
 * its rows for resubmissions: give each run a {@link #freshSeed}.
 *
 * @param restsOnly whether every row is an order that rests far from the mid, rather than trading flow
 * @param uuidShare the share of accounts whose client IDs are random UUIDs; the others count up
 * @param hotShare the share of a trading flow's new orders that go to the hot instrument
 */
public record Profile(
        boolean restsOnly, List<Phase> phases, long seed, double uuidShare, double hotShare, FlowScope scope) {
    public static final int NORMAL_RATE = 40_000;
    public static final int SPIKE_RATE = 400_000;
    public static final double DEFAULT_UUID_SHARE = 0.25;
    public static final double DEFAULT_HOT_SHARE = 0.35;

    private static final int ROWS_A_SECOND_PER_THREAD = 800_000;
    private static final int MAX_THREADS = 8;
    private static final int FILL_RATE = 200_000;
    private static final long DEFAULT_FILL_ORDERS = 1_000_000;

    public Profile {
        phases = List.copyOf(phases);
        if (phases.isEmpty()) {
            throw new IllegalArgumentException("a profile needs at least one phase");
        }
        if (!(uuidShare >= 0 && uuidShare <= 1)) {
            throw new IllegalArgumentException("the UUID share is 0 to 1, not " + uuidShare);
        }
        if (!(hotShare >= 0 && hotShare <= 1)) {
            throw new IllegalArgumentException("the hot share is 0 to 1, not " + hotShare);
        }
    }

    /** One of {@code normal}, {@code spike}, {@code surge} and {@code fill}, for the default venue. */
    public static Profile named(String name, long seed) {
        return switch (name.toLowerCase(Locale.ROOT)) {
            case "normal" -> of(seed, Phase.of(NORMAL_RATE, 60));
            case "spike" -> of(seed, Phase.of(SPIKE_RATE, 90));
            case "surge" -> of(seed, Phase.of(NORMAL_RATE, 10), Phase.of(SPIKE_RATE, 90), Phase.of(NORMAL_RATE, 10));
            case "fill" -> fill(seed, DEFAULT_FILL_ORDERS);
            default ->
                throw new IllegalArgumentException(
                        "the profile must be normal, spike, surge or fill, not '" + name + "'");
        };
    }

    /** Trading flow in any phases. */
    public static Profile of(long seed, Phase... phases) {
        return new Profile(false, List.of(phases), seed, DEFAULT_UUID_SHARE, DEFAULT_HOT_SHARE, FlowScope.DEFAULT);
    }

    /** Rests that many orders far from the mid, a quarter of them in one book. */
    public static Profile fill(long seed, long orders) {
        return new Profile(
                true,
                List.of(new Phase(FILL_RATE, orders)),
                seed,
                DEFAULT_UUID_SHARE,
                DEFAULT_HOT_SHARE,
                FlowScope.DEFAULT);
    }

    /** A random seed that is short, because every counter ID starts with it. */
    public static long freshSeed() {
        return new SecureRandom().nextInt(Integer.MAX_VALUE);
    }

    /** Sets the peak phase's rate, and the others' in proportion. A fill keeps its size, and the rest their length. */
    public Profile withRate(int rate) {
        double factor = new Phase(rate, 0).rate() / (double) peak().rate();
        return withEachPhase(phase -> {
            int scaled = (int) Math.max(1, Math.round(phase.rate() * factor));
            return restsOnly ? new Phase(scaled, phase.rows()) : Phase.of(scaled, phase.seconds());
        });
    }

    /** Sets the peak phase's length, and the others' in proportion. */
    public Profile withSeconds(double seconds) {
        if (!(seconds > 0)) {
            throw new IllegalArgumentException("a length is above 0 seconds, not " + seconds);
        }
        double factor = seconds / peak().seconds();
        return withEachPhase(phase -> Phase.of(phase.rate(), phase.seconds() * factor));
    }

    /** Sets the number of rows in the peak phase, and the others' in proportion. */
    public Profile withRows(long rows) {
        if (rows < 1) {
            throw new IllegalArgumentException("the number of actions is at least 1, not " + rows);
        }
        return withSeconds(new Phase(peak().rate(), rows).seconds());
    }

    public Profile withUuidShare(double share) {
        return new Profile(restsOnly, phases, seed, share, hotShare, scope);
    }

    public Profile withHotShare(double share) {
        return new Profile(restsOnly, phases, seed, uuidShare, share, scope);
    }

    public Profile withScope(FlowScope other) {
        return new Profile(restsOnly, phases, seed, uuidShare, hotShare, other);
    }

    public long rows() {
        return phases.stream().mapToLong(Phase::rows).sum();
    }

    public double seconds() {
        return phases.stream().mapToDouble(Phase::seconds).sum();
    }

    /** The first of the fastest phases. */
    public Phase peak() {
        return Collections.max(phases, Comparator.comparingInt(Phase::rate));
    }

    /** The rows, from the start. Making them makes no garbage. */
    public FlowSource source() {
        return restsOnly ? new FillFlow(this) : new TradingFlow(this, 0, 1);
    }

    /** The flow as sources that share out its times, for a rate that one thread can't make. A fill stays whole. */
    public List<FlowSource> parts(int count) {
        return restsOnly
                ? List.of(source())
                : IntStream.range(0, count)
                        .<FlowSource>mapToObj(part -> new TradingFlow(this, part, count))
                        .toList();
    }

    /**
     * One machine's share of the flow, as enough sources to make it in time. It costs only that share to make, except
     * for a fill, of which each machine makes all and keeps some accounts.
     *
     * @param machine from 0
     */
    public List<FlowSource> partsOf(int machine, int machines) {
        if (restsOnly) {
            return List.of(FilteredFlow.ofAccounts(source(), machine, machines));
        }
        int each = Math.min(MAX_THREADS, (peak().rate() / machines - 1) / ROWS_A_SECOND_PER_THREAD + 1);
        return IntStream.range(0, each)
                .<FlowSource>mapToObj(part -> new TradingFlow(this, machine * each + part, machines * each))
                .toList();
    }

    /** The IDs of the instrument that is hot first, and of the one that is hot from the middle of the peak on. */
    public List<Integer> hotInstruments() {
        var random = new SplittableRandom(~seed);
        int count = scope.instruments().size();
        int first = random.nextInt(count);
        int second = (first + 1 + random.nextInt(Math.max(1, count - 1))) % count;
        return List.of(
                scope.instruments().get(first).id(),
                scope.instruments().get(second).id());
    }

    /** A part's own seed is drawn, so that runs with neighbouring seeds share no IDs. */
    Profile ofPart(int part) {
        long other = part == 0 ? seed : new SplittableRandom(seed ^ (long) part << Integer.SIZE).nextLong(1L << 36);
        return new Profile(restsOnly, phases, other, uuidShare, hotShare, scope);
    }

    /** The number of rows before the middle of the peak phase, where the hot instrument changes. */
    long rowsBeforeMidPeak() {
        return phases.subList(0, phases.indexOf(peak())).stream()
                        .mapToLong(Phase::rows)
                        .sum()
                + peak().rows() / 2;
    }

    private Profile withEachPhase(UnaryOperator<Phase> change) {
        return new Profile(restsOnly, phases.stream().map(change).toList(), seed, uuidShare, hotShare, scope);
    }
}
