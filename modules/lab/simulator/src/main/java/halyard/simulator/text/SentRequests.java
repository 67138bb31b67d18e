package halyard.simulator.text;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Every request of a run, in the order sent. */
final class SentRequests {
    private final List<Request> all = new ArrayList<>();
    private final List<Request> questions = new ArrayList<>();
    private final Map<String, List<Request>> usesById = new HashMap<>();
    private final Map<String, Long> ackedNsById = new HashMap<>();

    void add(Request request) {
        request.number = all.size();
        if (request.isQuestion) {
            questions.add(request);
            return;
        }
        all.add(request);
        usesById.computeIfAbsent(request.id, first -> new ArrayList<>()).add(request);
    }

    List<Request> questions() {
        return questions;
    }

    /** But for the questions. */
    List<Request> all() {
        return all;
    }

    List<Request> usesOf(String id) {
        return usesById.getOrDefault(id, List.of());
    }

    /** Those of which the entry may have come. */
    List<Request> sourcesOf(Sequenced entry) {
        return usesOf(entry.id()).stream()
                .filter(use -> use.couldBe(entry) && !use.hasFailed())
                .toList();
    }

    void onAcked(String id, long nowNs) {
        ackedNsById.putIfAbsent(id, nowNs);
    }

    boolean wasAckedBefore(String id, long timeNs) {
        return ackedNsById.getOrDefault(id, Long.MAX_VALUE) < timeNs;
    }
}
