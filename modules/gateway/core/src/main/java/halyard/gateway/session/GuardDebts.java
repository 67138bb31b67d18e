package halyard.gateway.session;

import halyard.gateway.uplink.KnownHistory;
import halyard.orders.EraPosition;
import halyard.orders.Generation;
import halyard.orders.GuardOrigin;
import halyard.shardprotocol.GuardRequest;
import halyard.shardprotocol.GuardRequest.Reason;
import halyard.shardprotocol.PresenceEntry.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The requests for cancel-on-disconnect that one shard has yet to answer. They outlive their connections, and go as one
 * {@link GuardRequest} for each session.
 */
final class GuardDebts {
    /** Of an offer that carries another gateway's request. The stream answers it. */
    static final long UNNUMBERED = 0;

    /** One connection's. */
    static final class Debt {
        final Attendance entry;
        final long generation;
        final int graceMs;

        private final int shard;
        private final int count;

        /** By shard. */
        private List<EraPosition> asked;

        private EraPosition heard;
        private Reason reason;
        /** The number of the last request that carried it, or 0. */
        private long sentAs;

        Debt(Attendance entry, int shard, Reason reason) {
            this.entry = entry;
            this.shard = shard;
            this.reason = reason;
            count = entry.requests;
            generation = entry.generation;
            graceMs = entry.graceMs;
            asked = entry.asked;
            heard = asked.get(shard);
        }

        boolean isOfSharer() {
            return generation == Generation.NONE;
        }

        private void listen(KnownHistory known) {
            heard = entry.hasPlace ? heard.orLater(known.at(entry.spokeNs())) : heard;
        }
    }

    private static final Comparator<Debt> BY_STAY =
            Comparator.<Debt>comparingLong(debt -> debt.entry.leftOrder).thenComparingLong(debt -> debt.generation);
    private static final Comparator<Debt> BY_GENERATION =
            Comparator.<Debt>comparingLong(debt -> debt.generation).thenComparing(BY_STAY);

    /** Oldest first. A session has at most two of closed connections: a holder's and a sharer's. */
    private final Int2ObjectHashMap<List<Debt>> bySession = new Int2ObjectHashMap<>();

    private final Set<Integer> unsent = new LinkedHashSet<>();
    private final Set<Integer> putOff = new LinkedHashSet<>();
    private long lastNumber;

    boolean has(Attendance entry) {
        return of(entry.session).stream().anyMatch(debt -> debt.entry.equals(entry));
    }

    List<Debt> all() {
        return bySession.values().stream().flatMap(List::stream).toList();
    }

    boolean hasUnsent() {
        return !unsent.isEmpty();
    }

    boolean isEmpty() {
        return bySession.isEmpty();
    }

    /** It takes the place of its connection's last. */
    void add(Debt debt) {
        int session = debt.entry.session;
        forget(debt.entry);
        debt.sentAs = 0;
        bySession.computeIfAbsent(session, (int absent) -> new ArrayList<>()).add(debt);
        unsent.add(session);
    }

    void forget(Attendance entry) {
        take(entry.session, debt -> debt.entry.equals(entry));
    }

    /** For a connection that has fallen silent, spoken again or closed. */
    void onChange(Attendance entry, KnownHistory known) {
        of(entry.session).forEach(debt -> debt.listen(known));
        if (entry.kind == Kind.CLOSED) {
            mergeClosed(entry.session, true);
            mergeClosed(entry.session, false);
        }
    }

    /** Returns the debts that the answer has settled. */
    List<Debt> onAnswer(int session, long number, int graceMs) {
        if (graceMs == GuardRequest.NOT_JUDGED) {
            putOff.add(session);
            return List.of();
        }
        return take(session, debt -> debt.sentAs == number && number != UNNUMBERED);
    }

    /** The request that had a passed generation is never answered, so the rest of it goes again. */
    void onHolder(int session, long holder) {
        take(session, debt -> !debt.isOfSharer() && debt.generation < holder);
        if (bySession.containsKey(session)) {
            unsent.add(session);
        }
    }

    void retryPutOff() {
        unsent.addAll(putOff);
        putOff.clear();
    }

    void retryAll() {
        unsent.addAll(bySession.keySet());
    }

    List<GuardRequest> takeUnsent(KnownHistory known) {
        var requests = new ArrayList<GuardRequest>();
        for (int session : List.copyOf(unsent)) {
            take(session, debt -> debt.entry.access.hasEnded());
            List<Debt> debts = of(session);
            if (!debts.isEmpty()) {
                lastNumber++;
                for (Debt debt : debts) {
                    debt.listen(known);
                    debt.sentAs = lastNumber;
                }
                requests.add(requestOf(debts, lastNumber));
            }
        }
        unsent.clear();
        return requests;
    }

    /** The period is that of whichever was here last, of the latest holder and the sharers. */
    static GuardRequest requestOf(List<Debt> debts, long number) {
        Debt holder = debts.stream().max(BY_GENERATION).orElseThrow();
        long generation = holder.generation;
        Debt last = debts.stream()
                .filter(debt -> debt.isOfSharer() || debt.generation == generation)
                .reduce((earlier, later) -> BY_STAY.compare(earlier, later) > 0 ? earlier : later)
                .orElseThrow();
        List<EraPosition> asked = latestAskedOf(debts);
        Reason reason =
                debts.stream().map(debt -> debt.reason).min(Reason::compareTo).orElseThrow();
        var origin = new GuardOrigin(
                holder.count,
                debts.stream().anyMatch(Debt::isOfSharer),
                reason == Reason.ASKED && asked.size() > 1 ? asked : List.of());
        return new GuardRequest(
                last.entry.session,
                number,
                generation,
                last.graceMs,
                asked.get(last.shard),
                debts.stream().map(debt -> debt.heard).reduce(EraPosition.START, EraPosition::orLater),
                last.entry.kind == Kind.PRESENT,
                reason,
                holder.isOfSharer() ? GuardOrigin.OF_SHARER : origin);
    }

    private static List<EraPosition> latestAskedOf(List<Debt> debts) {
        return IntStream.range(0, debts.get(0).asked.size())
                .mapToObj(shard -> debts.stream()
                        .map(debt -> debt.asked.get(shard))
                        .reduce(EraPosition.START, EraPosition::orLater))
                .toList();
    }

    /** So that connections which come and go in a cut take no more memory. */
    private void mergeClosed(int session, boolean ofSharers) {
        List<Debt> closed = of(session).stream()
                .filter(debt -> debt.entry.kind == Kind.CLOSED && debt.isOfSharer() == ofSharers)
                .toList();
        if (closed.size() > 1) {
            GuardRequest merged = requestOf(closed, 0);
            Debt kept = closed.stream().max(BY_GENERATION).orElseThrow();
            kept.asked = latestAskedOf(closed);
            kept.heard = merged.heard();
            kept.reason = merged.reason();
            take(session, closed::contains);
            add(kept);
        }
    }

    private List<Debt> of(int session) {
        return bySession.getOrDefault(session, List.of());
    }

    private List<Debt> take(int session, Predicate<Debt> isOver) {
        List<Debt> over = of(session).stream().filter(isOver).toList();
        if (over.size() == of(session).size()) {
            bySession.remove(session);
            unsent.remove(session);
            putOff.remove(session);
        } else {
            of(session).removeAll(over);
        }
        return over;
    }
}
