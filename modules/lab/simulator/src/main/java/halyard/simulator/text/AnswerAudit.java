package halyard.simulator.text;

import halyard.simulator.Milestone;
import halyard.simulator.text.Findings.Promise;
import halyard.simulator.text.Request.Answer;
import java.util.List;

/** Each entry came of a request that was not refused. That one is never called a repeat, and no other the original. */
final class AnswerAudit {
    private AnswerAudit() {}

    static void check(TextVenue venue, TrueHistory history) {
        for (Sequenced entry : history.entries()) {
            List<Request> uses = venue.sent.usesOf(entry.id());
            List<Request> sources = venue.sent.sourcesOf(entry);
            List<Request> originals =
                    uses.stream().filter(use -> use.answer == Answer.ORIGINAL).toList();
            venue.findings.require(!sources.isEmpty(), Promise.TRUE_REJECTS, () -> entry + " came of none of " + uses);
            venue.findings.require(
                    originals.size() <= 1 && sources.containsAll(originals),
                    Promise.EXACT_REPEATS,
                    () -> "a repeat of " + entry + " was called the original: " + originals);
            venue.findings.require(
                    sources.isEmpty() || sources.stream().anyMatch(source -> source.answer != Answer.REPEAT),
                    Promise.EXACT_REPEATS,
                    () -> "the original of " + entry + " was called a repeat: " + uses);
            venue.tally.add(
                    Milestone.TEXT_REPEAT,
                    uses.stream().filter(use -> use.answer == Answer.REPEAT).count());
        }
    }
}
