package halyard.engine.matcher;

import halyard.orders.Control;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * On the primary: turns each sweep into one journal entry for each order, a few at a time between the other actions. A
 * new primary simply starts every unfinished sweep again.
 */
public final class Sweeper {
    private static final int SCAN_A_TURN = 2048;
    private static final int ENTRIES_A_TURN = 256;
    /** 200,000 entries a second, which leaves most of the shard to trading. */
    private static final long ENTRY_NS = 5_000;

    private static final long BURST_NS = 1024 * ENTRY_NS;
    private static final long REST_NS = 200_000;
    private static final int MAX_UNJOURNALED = 1024;
    // Several at once, so that a small sweep doesn't wait for a huge one.
    private static final int MAX_ROUNDS = 32;
    private static final int MAX_ROUNDS_OF_A_FIRM = 4;
    /** A protective sweep of no more orders than this shares its round, so that many cost one look through the books. */
    private static final int MAX_ORDERS_TO_SHARE = 16_384;

    private final ShardMatcher matcher;
    private final SequencerView sequencer;
    private final ScanShare share = new ScanShare();
    private final ArrayDeque<SweepRound> rounds = new ArrayDeque<>();
    /** The sweeps that have been split into parts in this epoch. */
    private final Set<Long> begun = new HashSet<>();

    /** The parts that wait for a round of their firm's. */
    private final Map<Integer, List<SweepPart>> waiting = new LinkedHashMap<>();
    /** Those that wait for the next shared round. */
    private final List<SweepPart> sharing = new ArrayList<>();

    private long seenChanges = -1;
    /** When the allowance of entries would be whole again. */
    private long wholeNs;

    private List<Control> entries = new ArrayList<>();
    private int unjournaled;
    private int epoch;

    Sweeper(ShardMatcher matcher, SequencerView sequencer) {
        this.matcher = matcher;
        this.sequencer = sequencer;
    }

    /** Starts afresh for an epoch, or with 0 rests. */
    void lead(int ledEpoch) {
        epoch = ledEpoch;
        unjournaled = 0;
        rounds.forEach(SweepRound::close);
        rounds.clear();
        begun.clear();
        waiting.clear();
        sharing.clear();
        seenChanges = -1;
    }

    public void onJournaled(int inEpoch, int count) {
        unjournaled -= inEpoch == epoch ? count : 0;
    }

    /** Whether another job's entries would hold up no sweep. */
    boolean isIdle() {
        return unjournaled == 0;
    }

    /** Takes another job's entries to the journal, within the same allowance. */
    void journal(List<Control> others) {
        if (!others.isEmpty()) {
            unjournaled += others.size();
            sequencer.journalSweepEntries(epoch, others);
        }
    }

    /** Returns the next deadline. */
    long work(long nowNs) {
        if (epoch != 0 && seenChanges != matcher.state().sweeps.changes()) {
            beginRounds();
        }
        if (!sharing.isEmpty()) {
            beginSharedRound();
        }
        if (rounds.isEmpty()) {
            return Long.MAX_VALUE;
        }
        wholeNs = Math.max(wholeNs, nowNs);
        boolean more = false;
        int count = rounds.size();
        for (SweepRound round : rounds) {
            more |= round.scan(round.firm == SweepRound.SHARED ? SCAN_A_TURN : SCAN_A_TURN / count, nowNs);
            for (int left = ENTRIES_A_TURN / count; left > 0 && round.hasEntry() && mayAppend(nowNs); left--) {
                append(round.takeEntry());
            }
        }
        if (!entries.isEmpty()) {
            sequencer.journalSweepEntries(epoch, entries);
            entries = new ArrayList<>();
        }
        rounds.addLast(rounds.removeFirst());
        if (rounds.removeIf(SweepRound::isDone)) {
            beginRounds();
        }
        return more || (mayAppend(nowNs - REST_NS) && !share.isSpent(nowNs)) ? nowNs : nowNs + REST_NS;
    }

    private boolean mayAppend(long nowNs) {
        return wholeNs - nowNs < BURST_NS && unjournaled < MAX_UNJOURNALED;
    }

    private void append(@Nullable Control entry) {
        if (entry != null) {
            entries.add(entry);
            unjournaled++;
            wholeNs += ENTRY_NS;
        }
    }

    /** Mass cancels can't take the room for it. */
    private void beginSharedRound() {
        if (rounds.size() < 2 * MAX_ROUNDS
                && rounds.stream().noneMatch(round -> round.firm == SweepRound.SHARED && round.isScanning())) {
            rounds.add(new SweepRound(SweepRound.SHARED, sharing, matcher.state().books, share));
            sharing.clear();
        }
    }

    /** A sweep that finds no free round is looked at again when one is done. */
    private void beginRounds() {
        MatchedState state = matcher.state();
        seenChanges = state.sweeps.changes();
        begun.removeIf(id -> state.sweeps.find(id) == null);
        var ends = new ArrayList<Control>();
        for (Sweep sweep : state.sweeps.all()) {
            if (!begun.add(sweep.id)) {
                continue;
            }
            if (sweep.coversNoBook()) {
                ends.add(new Control.EndSweep(sweep.id));
            } else {
                sweep.split().forEach(this::queue);
            }
        }
        journal(ends);
        for (int firm : List.copyOf(waiting.keySet())) {
            if (rounds.size() < MAX_ROUNDS
                    && rounds.stream().filter(round -> round.firm == firm).count() < MAX_ROUNDS_OF_A_FIRM) {
                rounds.add(new SweepRound(firm, Objects.requireNonNull(waiting.remove(firm)), state.books, share));
            }
        }
    }

    private void queue(SweepPart part) {
        if (part.sweep().isProtective() && part.mostOrders(matcher.state().books) <= MAX_ORDERS_TO_SHARE) {
            sharing.add(part);
        } else {
            waiting.computeIfAbsent(part.firm(), firm -> new ArrayList<>()).add(part);
        }
    }
}
