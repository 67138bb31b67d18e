package halyard.flow;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A generated flow. The same profile always gives the same rows, IDs included, so a venue that has seen a seed takes
 * its rows for resubmissions: give each run a {@link #freshSeed}.
 *
 * @param phases without a storm, which takes the middle of the last
 * @param uuidShare the share of accounts whose client IDs are random UUIDs; the others have those of the mix
 * @param hotShare the share of a trading flow's new orders that go to the hot instrument; at 1, that never changes
 * @param even whether rows are equally spaced, in place of bursty
 */
public record Profile(
        Course course,
        Mix mix,
        List<Phase> phases,
        long seed,
        double uuidShare,
        double hotShare,
        FlowScope scope,
        boolean even) {
    public static final int NORMAL_RATE = 40_000;
    public static final int SPIKE_RATE = 400_000;
    public static final double DEFAULT_UUID_SHARE = 0.25;
    public static final double DEFAULT_HOT_SHARE = 0.35;

    private static final int ROWS_A_SECOND_PER_THREAD = 800_000;
    private static final int MAX_THREADS = 8;
    private static final int FILL_RATE = 200_000;
    private static final double STORM_SECONDS = 3;

    /** When a storm is, and how many rows come before it and in it. */
    record Storm(long fromMicros, long toMicros, long rowsBefore, long rows) {
        boolean includes(FlowRow row) {
            return row.timeMicros >= fromMicros && row.timeMicros < toMicros;
        }
    }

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

    /** One of the {@link ProfileName}s, for the default venue. */
    public static Profile named(String name, long seed) {
        return ProfileName.of(name).profile(seed);
    }

    /** Trading flow in any phases. */
    public static Profile of(long seed, Phase... phases) {
        return new Profile(
                Course.STEADY,
                Mix.USUAL,
                List.of(phases),
                seed,
                DEFAULT_UUID_SHARE,
                DEFAULT_HOT_SHARE,
                FlowScope.DEFAULT,
                false);
    }

    /** Rests that many orders far from the mid, a quarter of them in one book. */
    public static Profile fill(long seed, long orders) {
        return new Profile(
                Course.FILL,
                Mix.USUAL,
                List.of(new Phase(FILL_RATE, orders)),
                seed,
                DEFAULT_UUID_SHARE,
                DEFAULT_HOT_SHARE,
                FlowScope.DEFAULT,
                false);
    }

    /** The price in ticks that an instrument's orders lie around, in any profile. */
    public static long midOf(int instrument, long timeMicros) {
        return Market.mid(instrument, timeMicros);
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
            return restsOnly() ? new Phase(scaled, phase.rows()) : Phase.of(scaled, phase.seconds());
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
        return new Profile(course, mix, phases, seed, share, hotShare, scope, even);
    }

    public Profile withHotShare(double share) {
        return new Profile(course, mix, phases, seed, uuidShare, share, scope, even);
    }

    public Profile withEvenPace(boolean isEven) {
        return new Profile(course, mix, phases, seed, uuidShare, hotShare, scope, isEven);
    }

    public Profile withScope(FlowScope other) {
        return new Profile(course, mix, phases, seed, uuidShare, hotShare, other, even);
    }

    public Profile withPhases(List<Phase> others) {
        return new Profile(course, mix, others, seed, uuidShare, hotShare, scope, even);
    }

    Profile withCourse(Course other) {
        return new Profile(other, mix, phases, seed, uuidShare, hotShare, scope, even);
    }

    Profile withMix(Mix other) {
        return new Profile(course, other, phases, seed, uuidShare, hotShare, scope, even);
    }

    public long rows() {
        return schedule().stream().mapToLong(Phase::rows).sum();
    }

    public double seconds() {
        return phases.stream().mapToDouble(Phase::seconds).sum();
    }

    /** The longest of the fastest phases, storms aside. */
    public Phase peak() {
        return Collections.max(phases, Comparator.comparingInt(Phase::rate).thenComparingLong(Phase::rows));
    }

    /** The highest rate, storms included. */
    public int topRate() {
        return schedule().stream().mapToInt(Phase::rate).max().orElseThrow();
    }

    /** When the storm begins, for a course that has one. */
    public long stormFromNs() {
        return 1000 * storm().fromMicros();
    }

    /** The rows, from the start. Making them makes no garbage. */
    public FlowSource source() {
        return restsOnly() ? new FillFlow(this) : new TradingFlow(this, 0, 1);
    }

    /** The flow as sources that share out its times, for a rate that one thread can't make. A fill stays whole. */
    public List<FlowSource> parts(int count) {
        return restsOnly()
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
        if (restsOnly()) {
            return List.of(FilteredFlow.ofAccounts(source(), machine, machines));
        }
        int each = Math.min(MAX_THREADS, (topRate() / machines - 1) / ROWS_A_SECOND_PER_THREAD + 1);
        return IntStream.range(0, each)
                .<FlowSource>mapToObj(part -> new TradingFlow(this, machine * each + part, machines * each))
                .toList();
    }

    /** The IDs of the instrument that is hot first, and of the one that is hot from the middle of the peak on. */
    public List<Integer> hotInstruments() {
        var random = new SplittableRandom(~seed);
        int count = scope.instruments().size();
        int first = random.nextInt(count);
        int second = hotShare == 1 ? first : (first + 1 + random.nextInt(Math.max(1, count - 1))) % count;
        return List.of(
                scope.instruments().get(first).id(),
                scope.instruments().get(second).id());
    }

    /** A part's own seed is drawn, so that runs with neighbouring seeds share no IDs. */
    Profile ofPart(int part) {
        long other = part == 0 ? seed : new SplittableRandom(seed ^ (long) part << Integer.SIZE).nextLong(1L << 36);
        return new Profile(course, mix, phases, other, uuidShare, hotShare, scope, even);
    }

    /** The number of rows before the middle of the peak phase, where the hot instrument changes. */
    long rowsBeforeMidPeak() {
        return phases.subList(0, phases.indexOf(peak())).stream()
                        .mapToLong(Phase::rows)
                        .sum()
                + peak().rows() / 2;
    }

    /** The phases with the storm, which is the last but one. It lasts 3 s, or at most a third of its phase. */
    List<Phase> schedule() {
        if (!course.hasStorm()) {
            return phases;
        }
        var schedule = new ArrayList<>(phases);
        Phase last = schedule.remove(schedule.size() - 1);
        double seconds = Math.min(STORM_SECONDS, last.seconds() / 3);
        Phase calm = Phase.of(last.rate(), (last.seconds() - seconds) / 2);
        schedule.addAll(List.of(calm, Phase.of((int) (last.rate() * course.stormSpeed), seconds), calm));
        return schedule;
    }

    /** Only for a course that has one. */
    Storm storm() {
        List<Phase> schedule = schedule();
        List<Phase> before = schedule.subList(0, schedule.size() - 2);
        Phase storm = schedule.get(before.size());
        long fromMicros = 1000 * before.stream().mapToLong(Phase::millis).sum();
        long rowsBefore = before.stream().mapToLong(Phase::rows).sum();
        return new Storm(fromMicros, fromMicros + 1000 * storm.millis(), rowsBefore, storm.rows());
    }

    private boolean restsOnly() {
        return course == Course.FILL;
    }

    private Profile withEachPhase(UnaryOperator<Phase> change) {
        return withPhases(phases.stream().map(change).toList());
    }
}
