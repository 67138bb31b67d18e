package halyard.book.markets;

import halyard.book.memory.Hashing;
import halyard.orders.Action;
import halyard.orders.FirmRequest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Each firm's latest requests that took effect. */
public final class ObeyedRequests {
    /** Each is kept with its tag, and found without. */
    private final Map<Integer, Map<FirmRequest, FirmRequest>> byFirm = new TreeMap<>();

    private long hash;

    public ObeyedRequests() {}

    public boolean contains(FirmRequest request) {
        return latestOf(request.firm()).containsKey(request.untagged());
    }

    /** Whether the copy that took effect had this one's tag, and so came from the same call. */
    public boolean isResend(FirmRequest request) {
        return request.attemptTag() != Action.NO_ATTEMPT
                && request.equals(latestOf(request.firm()).get(request.untagged()));
    }

    public boolean mayHaveForgottenAnyOf(int firm) {
        return latestOf(firm).size() >= FirmRequest.REMEMBERED;
    }

    public void add(FirmRequest request) {
        Map<FirmRequest, FirmRequest> latest = byFirm.computeIfAbsent(request.firm(), firm -> new LinkedHashMap<>());
        hash += latest.putIfAbsent(request.untagged(), request) == null ? Hashing.hash(request) : 0;
        if (latest.size() > FirmRequest.REMEMBERED) {
            FirmRequest oldest = latest.values().iterator().next();
            latest.remove(oldest.untagged());
            hash -= Hashing.hash(oldest);
        }
    }

    /** Each firm's oldest first. */
    public Stream<FirmRequest> all() {
        return byFirm.values().stream().flatMap(latest -> latest.values().stream());
    }

    private Map<FirmRequest, FirmRequest> latestOf(int firm) {
        return byFirm.getOrDefault(firm, Map.of());
    }

    public long hash() {
        return hash;
    }
}
