package halyard.simulator.text;

import halyard.simulator.Milestone;
import halyard.simulator.text.Findings.Promise;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** The reports that a program has had from one shard, over any number of connections, since it last chose where to start. */
final class HeardStream {
    enum Start {
        /** The session has done nothing yet. */
        NEW_SESSION,
        /** It has asked for all of the session's reports again. */
        FIRST_REPORT,
        NOW
    }

    private final TextVenue venue;
    private final String client;
    private final int shard;
    private final Start start;
    private final long askedNs;
    private final long heardBeforeLogon;
    private final Set<String> names = new LinkedHashSet<>();

    private long acceptedNs = Long.MAX_VALUE;

    /** Make it before the logon is sent. */
    HeardStream(TextVenue venue, String client, int shard, Start start) {
        this.venue = venue;
        this.client = client;
        this.shard = shard;
        this.start = start;
        askedNs = venue.world.nowNs();
        heardBeforeLogon = venue.heardThrough(shard);
    }

    static List<HeardStream> ofEachShard(TextVenue venue, String client, Start start) {
        return IntStream.range(0, venue.shardCount)
                .mapToObj(shard -> new HeardStream(venue, client, shard, start))
                .toList();
    }

    /** Its logon has been accepted, or one that starts late has been given a cursor. */
    void onStarted() {
        acceptedNs = Math.min(acceptedNs, venue.world.nowNs());
    }

    /** Returns whether it is new. */
    boolean add(String name) {

        return names.add(name);
    }

    boolean hasTheLastOf(List<TrueReport> all) {
        return firstOwed(all) == all.size()
                || names.contains(all.get(all.size() - 1).name());
    }

    /** It must have had an unbroken run of {@code all}, from where it asked, and if it is still read, to the end. */
    void audit(List<TrueReport> all, boolean isStillRead) {
        int end = all.size();
        while (!isStillRead && end > 0 && !names.contains(all.get(end - 1).name())) {
            end--;
        }
        long unfinished =
                isStillRead || end == 0 ? -1 : all.get(end - 1).cause().position();
        for (int i = firstOwed(all); i < end; i++) {
            TrueReport report = all.get(i);
            venue.findings.require(
                    names.contains(report.name()) || report.cause().position() == unfinished,
                    switch (start) {
                        case NEW_SESSION -> Promise.NO_REPORT_LOST;
                        case FIRST_REPORT -> Promise.WHOLE_REPLAY;
                        case NOW -> Promise.NO_LATE_START;
                    },
                    () -> this + " never had " + report.name() + " of " + report.cause());
            venue.findings.require(
                    start != Start.NOW || report.cause().position() > heardBeforeLogon,
                    Promise.NO_EARLY_START,
                    () -> this + " had " + report.name() + " of " + report.cause() + ", though position "
                            + heardBeforeLogon + " was reported before its logon");
            venue.tally.add(Milestone.TEXT_REPORT_FROM_NOW, start == Start.NOW ? 1 : 0);
            venue.tally.add(Milestone.TEXT_REPORT_REPLAYED, start == Start.FIRST_REPORT ? 1 : 0);
        }
        requireOrder(all);
    }

    @Override
    public String toString() {
        return String.format(Locale.ROOT, "%s (shard %d, from %s at %.6f s)", client, shard, start, askedNs / 1e9);
    }

    /** Within one position, only each order's own reports have an order that the manual gives. */
    private void requireOrder(List<TrueReport> all) {
        Map<String, Integer> places = new HashMap<>();
        all.forEach(report -> places.put(report.name(), places.size()));
        Map<String, Integer> lastPlaceByOrder = new HashMap<>();
        long position = 0;
        for (String name : names) {
            Integer place = places.get(name);
            venue.findings.require(place != null, Promise.TRUE_REPORTS, () -> this + " had another's report, " + name);
            if (place != null) {
                TrueReport report = all.get(place);
                Integer before = lastPlaceByOrder.put(report.firstId(), place);
                venue.findings.require(
                        report.cause().position() >= position && (before == null || before < place),
                        Promise.REPORTS_IN_ORDER,
                        () -> this + " had " + name + " after a later one");
                position = report.cause().position();
            }
        }
    }

    /** "Now" is no later than the first action that was sent after the logon was accepted. */
    private int firstOwed(List<TrueReport> all) {
        int first = 0;
        while (start == Start.NOW && first < all.size() && !isAfterTheStart(all.get(first))) {
            first++;
        }
        return first;
    }

    private boolean isAfterTheStart(TrueReport report) {
        List<Request> sources = venue.sent.sourcesOf(report.cause());
        return names.contains(report.name()) || (!sources.isEmpty() && sources.get(0).sentNs > acceptedNs);
    }
}
