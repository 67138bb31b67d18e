package halyard.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Times one lane's submissions where their callers stand: each must be answered in time, and no order may enter the
 * market late. The venue's clock is not the lane's and may jump, so only two things prove an order late: it was not sent
 * until its time was up, or it stands behind an action that was not even submitted until then.
 */
final class CallerAudit {
    private static final long ENTRY_LIMIT_MICROS = 2_000_000;
    private static final long WITNESS_INTERVAL_MICROS = 10_000;

    private record Key(int client, ScopedId id) {}

    private record Suspect(SeenAck ack, int shard, long wantedAt) {}

    /** One client's submissions of one ID, for as long as any is unanswered or in doubt. */
    private static final class Story {
        final LongArrayList unansweredSince = new LongArrayList(1, Long.MIN_VALUE);
        /** Nothing with this ID can have been sequenced earlier. */
        long bornAt = Long.MIN_VALUE;

        long wantedAt = Long.MIN_VALUE;
        long firstSentAt = Long.MIN_VALUE;
        boolean inDoubt;
    }

    /** Some of a shard's actions, in the order of their birth. */
    private static final class Witnesses {
        final LongArrayList bornAt = new LongArrayList();
        /** The lowest of its own and of all later ones. */
        final LongArrayList position = new LongArrayList();

        void add(long born, long at) {
            if (bornAt.isEmpty() || born - bornAt.getLong(bornAt.size() - 1) >= WITNESS_INTERVAL_MICROS) {
                for (int i = position.size() - 1; i >= 0 && position.getLong(i) > at; i--) {
                    position.setLong(i, at);
                }
                bornAt.addLong(born);
                position.addLong(at);
            }
        }

        boolean anyBefore(long at, long bornAfter) {
            int found = Collections.binarySearch(bornAt, bornAfter + 1);
            int first = found >= 0 ? found : -found - 1;
            return first < position.size() && position.getLong(first) < at;
        }
    }

    private final Findings findings;
    private final long limitMicros;
    private final Map<Key, Story> stories = new HashMap<>();
    private final Int2ObjectHashMap<Witnesses> witnesses = new Int2ObjectHashMap<>();
    private final List<Suspect> suspects = new ArrayList<>();

    /** A client sends inside its {@code submit}, so an attempt is usually noted just before its submission. */
    private @Nullable Key justSent;

    CallerAudit(Evidence evidence) {
        findings = evidence.findings;
        limitMicros = evidence.settings.answerLimit().toNanos() / 1000;
    }

    void onSubmitted(int client, ScopedId id, boolean newId, long ageMicros, long now) {
        var key = new Key(client, id);
        Story story = stories.computeIfAbsent(key, unused -> new Story());
        if (key.equals(justSent)) {
            onAttempt(client, id, now);
        }
        if (newId && story.wantedAt == Long.MIN_VALUE) {
            story.bornAt = now;
        }
        story.wantedAt = Math.max(story.wantedAt, now - ageMicros);
        story.unansweredSince.addLong(now);
    }

    void onAttempt(int client, ScopedId id, long now) {
        var key = new Key(client, id);
        Story story = stories.get(key);
        justSent = story == null ? key : null;
        if (story != null && story.firstSentAt == Long.MIN_VALUE) {
            story.firstSentAt = now;
        }
    }

    /** Anything but an attempt has been noted, so no later submission can have caused the last one. */
    void onOtherNote() {
        justSent = null;
    }

    void onAnswered(int client, ScopedId id, boolean unknown, long now) {
        var key = new Key(client, id);
        Story story = stories.get(key);
        if (story != null && !story.unansweredSince.isEmpty()) {
            judge(key, story.unansweredSince.removeAt(0), now);
            story.inDoubt |= unknown;
            forgetIfSettled(key, story);
        }
    }

    void onAck(int client, int shard, SeenAck ack) {
        var key = new Key(client, new ScopedId(ack.account, ack.stamp.instrument, ack.clientId));
        Story story = stories.get(key);
        if (story == null) {
            return;
        }
        if (!ack.repeat) {
            if (story.bornAt != Long.MIN_VALUE) {
                witnesses
                        .computeIfAbsent(shard, (int unused) -> new Witnesses())
                        .add(story.bornAt, ack.stamp.position);
            }
            if (!ack.kind.isUrgent() && story.firstSentAt > story.wantedAt + ENTRY_LIMIT_MICROS) {
                reportLate(ack);
            } else if (!ack.kind.isUrgent() && ack.seenAt - story.wantedAt > ENTRY_LIMIT_MICROS) {
                suspects.add(new Suspect(ack, shard, story.wantedAt));
            }
            story.inDoubt = false; // After a repeat, the report that is judged may still come.
        }
        forgetIfSettled(key, story);
    }

    void finish(long now) {
        stories.forEach((key, story) -> story.unansweredSince.forEachOrderedLong(since -> judge(key, since, now)));
        for (Suspect suspect : suspects) {
            Witnesses ofShard = witnesses.get(suspect.shard);
            if (ofShard != null
                    && ofShard.anyBefore(suspect.ack.stamp.position, suspect.wantedAt + ENTRY_LIMIT_MICROS)) {
                reportLate(suspect.ack);
            }
        }
    }

    private void reportLate(SeenAck ack) {
        findings.report(Promise.ANSWERED, ack, "shows that it entered the market over 2 s after its submission");
    }

    private void forgetIfSettled(Key key, Story story) {
        if (story.unansweredSince.isEmpty() && !story.inDoubt) {
            stories.remove(key);
        }
    }

    private void judge(Key key, long submittedAt, long now) {
        if (now - submittedAt > limitMicros) {
            findings.report(
                    Promise.ANSWERED,
                    submittedAt + limitMicros,
                    "the caller of account " + key.id.account() + "'s " + key.id.id() + " had no answer for "
                            + (now - submittedAt) / 1000 + " ms after submitting it; the limit is "
                            + limitMicros / 1000 + " ms");
        }
    }
}
