package halyard.book;

import halyard.orders.FirmRequest;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Each firm's latest requests that took effect. */
public final class ObeyedRequests {
    private final Map<Integer, Set<FirmRequest>> byFirm = new TreeMap<>();
    private long hash;

    ObeyedRequests() {}

    public boolean contains(FirmRequest request) {
        return byFirm.getOrDefault(request.firm(), Set.of()).contains(request);
    }

    public boolean mayHaveForgottenAnyOf(int firm) {
        return byFirm.getOrDefault(firm, Set.of()).size() >= FirmRequest.REMEMBERED;
    }

    public void add(FirmRequest request) {
        Set<FirmRequest> latest = byFirm.computeIfAbsent(request.firm(), firm -> new LinkedHashSet<>());
        hash += latest.add(request) ? Hashing.hash(request) : 0;
        if (latest.size() > FirmRequest.REMEMBERED) {
            FirmRequest oldest = latest.iterator().next();
            latest.remove(oldest);
            hash -= Hashing.hash(oldest);
        }
    }

    /** Each firm's oldest first. */
    Stream<FirmRequest> all() {
        return byFirm.values().stream().flatMap(Set::stream);
    }

    long hash() {
        return hash;
    }
}
