package halyard.fix.orders;

import halyard.fix.reports.SharedCaches;
import halyard.gateway.orders.Name;
import halyard.orders.Action;
import halyard.orders.ClientId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Finds a session's unanswered requests by their numbers and IDs. */
final class OpenRequests {
    private final SharedCaches sharedCaches;
    private final Long2ObjectHashMap<Request> byNumber = new Long2ObjectHashMap<>();
    /** The newest with each ID, of those that an ack answers. */
    private final Map<Name, Request> byName = new HashMap<>();

    /** The newest with each ID, of those that are invalid. */
    private final Map<Name, Request> invalidByName = new HashMap<>();

    private int invalidCount;

    OpenRequests(SharedCaches sharedCaches) {
        this.sharedCaches = sharedCaches;
    }

    int size() {
        return byNumber.size();
    }

    int invalidCount() {
        return invalidCount;
    }

    long firstNumber(long ifNone) {
        long first = ifNone;
        for (Request request : byNumber.values()) {
            first = Math.min(first, request.number);
        }
        return first;
    }

    @Nullable
    Request get(long number) {
        return byNumber.get(number);
    }

    boolean has(Request request) {
        return byNumber.containsKey(request.number);
    }

    void add(Request request) {
        byNumber.put(request.number, request);
        if (request.flaw != null) {
            invalidByName.put(ownName(request), request);
            invalidCount++;
        }
    }

    /** Lets a valid action be found by its own ID too. */
    void addOwnId(Request request) {
        Name name = ownName(request);
        request.twin = byName.put(name, request);
    }

    @Nullable
    Request remove(long number) {
        Request request = byNumber.remove(number);
        if (request == null) {
            return null;
        }
        if (request.flaw != null) {
            invalidByName.remove(ownName(request), request);
            invalidCount--;
        } else if (request.isAction()) {
            byName.computeIfPresent(ownName(request), (name, newest) -> without(request, newest));
        }
        return request;
    }

    /** Of the valid actions with this ID. Its twins are the others. */
    @Nullable
    Request newest(Name name) {
        return byName.get(name);
    }

    @Nullable
    Request newest(Action scope, ClientId id) {
        return newest(sharedCaches.name(scope.account, scope.instrument, id));
    }

    /** An earlier invalid request with the same ID. */
    @Nullable
    Request invalidBefore(Request request) {
        Request invalid = invalidCount == 0 ? null : invalidByName.get(ownName(request));
        return invalid != null && invalid.number < request.number ? invalid : null;
    }

    /** The earlier ones with either of this request's IDs. */
    List<Request> sharingAnId(Request request) {
        return Stream.of(request.action.clientId, request.namedId)
                .filter(Objects::nonNull)
                .map(id -> newest(request.action, id))
                .filter(other -> other != null && other.number < request.number)
                .toList();
    }

    private Name ownName(Request request) {
        return sharedCaches.name(request.action.account, request.action.instrument, request.action.clientId);
    }

    private static @Nullable Request without(Request gone, Request newest) {
        if (gone.equals(newest)) {
            return gone.twin;
        }
        for (Request at = newest; at != null; at = at.twin) {
            at.twin = gone.equals(at.twin) ? gone.twin : at.twin;
        }
        return newest;
    }
}
