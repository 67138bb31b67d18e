package halyard.orders;

import halyard.orders.AccountRanges.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * How release 0.2.0 guessed a firm's accounts from the order in which gateways read their venue files. It widened mass
 * cancels by that, so it stays, frozen, for its journals to replay. Nothing journaled since has a range to widen.
 */
public final class AccessHistory {

    private record Reader(int firm, String gateway) {}

    /**
     * @param index of the gateway's range among the firm's
     * @param latestThen the index of the firm's latest range when the gateway came here
     * @param isLeft another gateway has since moved on from here, so this one's file is known to be outdated
     */
    private record Place(int index, int changes, int latestThen, boolean isLeft) {
        static final Place START = new Place(0, 0, 0, false);

        Place left() {
            return new Place(index, changes, latestThen, true);
        }
    }

    private final Int2ObjectHashMap<List<Range>> rangesByFirm = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Range> presentByFirm = new Int2ObjectHashMap<>();
    private final Map<Reader, Place> places = new HashMap<>();

    /** Adds the firm's accounts to those of the gateway that the request came through. */
    public MassCancel widen(int firm, MassCancel request) {
        Range taken = withPresent(firm, new Range(request.firstAccount(), request.lastAccount()));
        return request.within(taken.first(), taken.last());
    }

    private Range withPresent(int firm, Range range) {
        Range present = presentByFirm.get(firm);
        return present == null ? range : present.spanning(range);
    }

    boolean admits(Setting.Access change) {
        List<Range> ranges = rangesByFirm.get(change.firm());
        Place place = placeOf(change.firm(), change.gateway());
        var range = new Range(change.first(), change.last());
        return ranges != null
                && change.change() == place.changes + 1
                && (!ranges.get(place.index).equals(range) || mayHaveMissedChanges(change.firm(), place, range));
    }

    /** Its file may be outdated, or may give back what was taken away while the gateway was down. */
    private boolean mayHaveMissedChanges(int firm, Place place, Range range) {
        return place.latestThen < rangesByFirm.get(firm).size() - 1
                && !withPresent(firm, range).equals(presentByFirm.get(firm));
    }

    /** New accounts are always news, but a gateway's change may have told of them first. */
    void add(Setting.Accounts given) {
        List<Range> ranges = rangesByFirm.computeIfAbsent(given.firm(), firm -> new ArrayList<>());
        var range = new Range(given.first(), given.last());
        if (!ranges.contains(range)) {
            ranges.add(range);
            presentByFirm.put(given.firm(), withThoseInUse(given.firm(), range));
        }
    }

    void add(Setting.Access change) {
        List<Range> ranges = rangesByFirm.get(change.firm());
        var range = new Range(change.first(), change.last());
        int from = placeOf(change.firm(), change.gateway()).index;
        int ahead = stepsTo(change.firm(), change.gateway(), range);
        if (ahead < 0) {
            ranges.add(range);
        }
        int latest = ranges.size() - 1;
        int index = ahead < 0 ? latest : from + ahead;
        places.replaceAll((reader, place) ->
                reader.firm == change.firm() && place.index == from && index != from ? place.left() : place);
        places.put(new Reader(change.firm(), change.gateway()), new Place(index, change.change(), latest, false));
        presentByFirm.put(change.firm(), withThoseInUse(change.firm(), ranges.get(latest)));
    }

    /** What looks like news may be an old edit that came late, so it outdates only the place that its gateway leaves. */
    private Range withThoseInUse(int firm, Range range) {
        return places.entrySet().stream()
                .filter(each -> each.getKey().firm == firm)
                .map(Map.Entry::getValue)
                .filter(place -> !place.isLeft)
                .map(place -> rangesByFirm.get(firm).get(place.index))
                .reduce(range, Range::spanning);
    }

    /** How far ahead of the gateway the range lies, or -1. */
    private int stepsTo(int firm, String gateway, Range range) {
        List<Range> ranges = rangesByFirm.get(firm);
        return ranges.subList(placeOf(firm, gateway).index, ranges.size()).indexOf(range);
    }

    private Place placeOf(int firm, String gateway) {
        return places.getOrDefault(new Reader(firm, gateway), Place.START);
    }
}
