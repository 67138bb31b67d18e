package halyard.orders;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of accounts that each firm has had, in order, and how far each gateway's venue file has come through them.
 * Files carry no version, so only a change tells which is newer: a gateway that changes to a range that lies ahead of it
 * is catching up, and any other change is news. A gateway's range is the firm's until it, or another at that place, moves on.
 */
public final class AccessHistory {
    public record Range(int first, int last) {
        public boolean contains(int account) {
            return first <= account && account <= last;
        }

        public Range spanning(Range other) {
            return new Range(Math.min(first, other.first), Math.max(last, other.last));
        }
    }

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

    private static final int NOWHERE = -1;

    private final Int2ObjectHashMap<List<Range>> rangesByFirm = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Range> presentByFirm = new Int2ObjectHashMap<>();
    private final Map<Reader, Place> places = new HashMap<>();

    /** What the gateway must journal if its file has these accounts. Null if that is known, or the firm isn't. */
    public Setting.@Nullable Access changeTo(Setting.Accounts inFile, String gateway) {
        int number = placeOf(inFile.firm(), gateway).changes + 1;
        var change = new Setting.Access(inFile.firm(), gateway, number, inFile.first(), inFile.last());
        return admits(change) ? change : null;
    }

    /**
     * Adds the firm's present accounts to those of the gateway that the request came through. Those stay even if its
     * file looks outdated, since the firm can still trade on them there.
     */
    public MassCancel widen(int firm, MassCancel request) {
        Range taken = withPresent(firm, new Range(request.firstAccount(), request.lastAccount()));
        return request.within(taken.first, taken.last);
    }

    /** The same for a gateway's file, whose change may have yet to be journaled. It may span other firms' accounts. */
    public Range widen(Setting.Accounts inFile, String gateway) {
        var range = new Range(inFile.first(), inFile.last());
        boolean isNews = changeTo(inFile, gateway) != null && stepsTo(inFile.firm(), gateway, range) < 0;
        int from = placeOf(inFile.firm(), gateway).index;
        return isNews ? withThoseInUse(inFile.firm(), range, from) : withPresent(inFile.firm(), range);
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
            presentByFirm.put(given.firm(), withThoseInUse(given.firm(), range, NOWHERE));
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
        presentByFirm.put(change.firm(), withThoseInUse(change.firm(), ranges.get(latest), NOWHERE));
    }

    /** What looks like news may be an old edit that came late, so it outdates only the place that its gateway leaves. */
    private Range withThoseInUse(int firm, Range range, int leftIndex) {
        return places.entrySet().stream()
                .filter(each -> each.getKey().firm == firm)
                .map(Map.Entry::getValue)
                .filter(place -> !place.isLeft && place.index != leftIndex)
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
