package halyard.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;

/** Follows the attempts on one connection. Each must be answered in time, unless the connection ends first. */
final class AnswerAudit {
    final MassCancelCalls massCancels;
    private final Findings findings;
    private final IdAudit.Dealer ids;
    private final long limitMicros;
    private final Long2ObjectHashMap<Attempt> byRequest = new Long2ObjectHashMap<>();
    private final Map<ScopedId, List<Attempt>> byId = new HashMap<>();

    AnswerAudit(Evidence evidence, IdAudit.Dealer ids) {
        findings = evidence.findings;
        this.ids = ids;
        massCancels = new MassCancelCalls(evidence);
        limitMicros = evidence.settings.answerLimit().toNanos() / 1000;
    }

    /** A malformed attempt comes with an empty action. */
    void onAttempt(Attempt attempt) {
        byRequest.put(attempt.request, attempt);
        byId.computeIfAbsent(attempt.id(), id -> new ArrayList<>(1)).add(attempt);
    }

    /** An ack names no request. It tells the client the fate of the ID, and so answers every attempt with it. */
    void onAck(SeenAck ack) {
        if (!ack.beginsAnswer()) {
            return;
        }
        List<Attempt> attempts = byId.remove(new ScopedId(ack.account, ack.stamp.instrument, ack.clientId));
        if (attempts != null) {
            for (Attempt attempt : attempts) {
                byRequest.remove(attempt.request, attempt);
                settle(attempt, ack.seenAt, "its ack came");
            }
        }
    }

    /** A reject or an invalid, which refuse the attempt, or an unknown. One for a query is ignored. */
    void onAnswer(long request, boolean refused, long now) {
        massCancels.onAnswer(request, refused, now);
        Attempt attempt = byRequest.remove(request);
        if (attempt != null) {
            byId.computeIfPresent(
                    attempt.id(), (id, attempts) -> attempts.remove(attempt) && attempts.isEmpty() ? null : attempts);
            attempt.refused = refused;
            settle(attempt, now, refused ? "it was refused" : "it was called unknown");
        }
    }

    void onEnd(long now, String ending) {
        byId.values().forEach(attempts -> attempts.forEach(attempt -> settle(attempt, now, ending)));
        massCancels.onEnd(now);
        byId.clear();
        byRequest.clear();
    }

    private void settle(Attempt attempt, long now, String ending) {
        boolean wellFormed = !attempt.action.clientId.isEmpty();
        if (now - attempt.sentAt > limitMicros) {
            findings.report(
                    Promise.ANSWERED,
                    attempt.sentAt + limitMicros,
                    "session " + attempt.action.session + "'s request " + attempt.request
                            + " (" + (wellFormed ? attempt.action : "malformed") + ") had no answer for "
                            + (now - attempt.sentAt) / 1000
                            + " ms, when " + ending + "; the limit is " + limitMicros / 1000 + " ms");
        }
        if (wellFormed) {
            ids.attempt(attempt);
        }
    }
}
