package halyard.check;

import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import halyard.orders.Sharding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** What the record's sessions asked the venue to cancel for them, and what they were told. Safe for many threads. */
final class MassCancels {
    /** A mass cancel of the firm that has these accounts. */
    record Asked(MassCancel request, int firstAccount, int lastAccount) {
        boolean covers(int instrument) {
            return request.instrument() == 0 || request.instrument() == instrument;
        }

        boolean isOwner(int account, int session) {
            return account >= firstAccount
                    && account <= lastAccount
                    && switch (request.scope()) {
                        case ACCOUNT, QUOTES -> account == request.target();
                        case SESSION -> session == request.target();
                        case FIRM -> true;
                    };
        }
    }

    /** One shard's part of an answer. */
    record Done(Asked asked, MassCancelResult.Shard part, long seenAt) {}

    private record Answer(List<MassCancelResult.Shard> parts, int shardCount, long seenAt) {}

    private record Guarded(int session, int firstAccount, int lastAccount) {}

    private final Findings findings;
    private final Map<Asked, Answer> answers = new ConcurrentHashMap<>();
    private final Set<Asked> unrefused = ConcurrentHashMap.newKeySet();
    private final Set<Guarded> guarded = ConcurrentHashMap.newKeySet();

    MassCancels(Findings findings) {
        this.findings = findings;
    }

    /** An attempt ended with neither an answer nor a refusal. */
    void onDoubt(Asked asked) {
        unrefused.add(asked);
    }

    void onAnswer(Asked asked, List<MassCancelResult.Shard> parts, int shardCount, long now) {
        int instrument = asked.request.instrument();
        List<Integer> due = instrument == 0
                ? IntStream.range(0, shardCount).boxed().toList()
                : List.of(Sharding.shardOf(instrument, shardCount));
        if (!parts.stream().map(MassCancelResult.Shard::shard).toList().equals(due)) {
            findings.report(
                    Promise.RIGHT, now, asked.request + " was answered for other shards than its own: " + parts);
        }
        Answer first = answers.putIfAbsent(asked, new Answer(parts, shardCount, now));
        if (first != null && !first.parts.equals(parts)) {
            findings.report(
                    Promise.IDEMPOTENT,
                    now,
                    asked.request + " was answered with " + first.parts + " and with " + parts);
        }
    }

    void onCancelOnDisconnect(int session, int firstAccount, int lastAccount) {
        guarded.add(new Guarded(session, firstAccount, lastAccount));
    }

    /** The answered ones that cover an instrument, by their starts. */
    List<Done> doneOn(int instrument) {
        var done = new ArrayList<Done>();
        answers.forEach((asked, answer) -> answer.parts.stream()
                .filter(part ->
                        asked.covers(instrument) && part.shard() == Sharding.shardOf(instrument, answer.shardCount))
                .forEach(part -> done.add(new Done(asked, part, answer.seenAt))));
        done.sort(Comparator.comparingLong(each -> each.part.start()));
        return done;
    }

    /** Whether one whose answer never came may have cancelled such an order. */
    boolean isInDoubtFor(int instrument, int account, int session) {
        return unrefused.stream()
                .anyMatch(asked ->
                        !answers.containsKey(asked) && asked.covers(instrument) && asked.isOwner(account, session));
    }

    boolean isGuarded(int account, int session) {
        return guarded.stream()
                .anyMatch(
                        each -> each.session == session && account >= each.firstAccount && account <= each.lastAccount);
    }
}
