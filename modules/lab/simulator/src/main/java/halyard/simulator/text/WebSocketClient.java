package halyard.simulator.text;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import halyard.simulator.text.Findings.Promise;
import halyard.simulator.text.HeardStream.Start;
import java.util.ArrayList;
import java.util.List;

/** A program that keeps cursors by the manual's rules. Now and then it starts again, from now or from the beginning. */
final class WebSocketClient extends TextClient {
    private static final long NO_POSITION = -1;

    /** One shard's stream, and the way to resume it. */
    private static final class Cursor {
        final int shard;
        final HeardStream heard;
        long position;
        long reportNumber;
        int era;
        long seen;

        Cursor(int shard, HeardStream heard, long position) {
            this.shard = shard;
            this.heard = heard;
            this.position = position;
        }
    }

    private final int session;
    private final List<Cursor> cursors = new ArrayList<>();
    private final List<Cursor> abandoned = new ArrayList<>();
    private final List<JsonNode> reports = new ArrayList<>();
    private long generation;
    private int starts;
    private boolean startsLate;

    /** Of the logon from now that the shards without a cursor still start from, or empty. */
    private String firstLogon = "";

    WebSocketClient(TextVenue venue, int session) {
        super(venue, "websocket-" + session);
        this.session = session;
        for (int shard = 0; shard < venue.shardCount; shard++) {
            cursors.add(newCursor(shard, Start.NOW));
        }
    }

    @Override
    Connection dial(boolean mayStartAfresh) {
        boolean forgets = mayStartAfresh && venue.oneIn(3);
        Start start = forgets && venue.oneIn(3) ? Start.FIRST_REPORT : Start.NOW;
        ObjectNode logon =
                Json.object().put("type", "logon").put("key", venue.key).put("session", session);
        if (forgets || (firstLogon.isEmpty() && lacksACursor())) {
            firstLogon = "";
            startsLate = ++starts % 3 == 0;
        }
        boolean defersStart = !firstLogon.isEmpty() && lacksACursor();
        logon.put("starts_late", startsLate).put("defers_start", defersStart);
        if (session % 2 == 1) {
            logon.put("generation", ++generation);
        }
        ArrayNode given = logon.putArray("cursors");
        for (int shard = 0; shard < venue.shardCount; shard++) {
            if (forgets || (!defersStart && cursors.get(shard).position == NO_POSITION)) {
                abandoned.add(cursors.set(shard, newCursor(shard, start)));
            }
            Cursor cursor = cursors.get(shard);
            if (cursor.position != NO_POSITION) {
                given.addObject()
                        .put("shard", shard)
                        .put("position", cursor.position)
                        .put("report_number", cursor.reportNumber)
                        .put("era", cursor.era)
                        .put("seen", cursor.seen);
            }
        }
        return new WebSocketConnection(this, session, logon);
    }

    @Override
    public void replayElsewhere() {
        moveToAnotherGateway();
        abandoned.addAll(cursors);
        cursors.replaceAll(cursor -> newCursor(cursor.shard, Start.FIRST_REPORT));
    }

    @Override
    void poll(Connection open) {
        ((WebSocketConnection) open).ping();
    }

    /** Returns the text of the first logon. */
    String onLogonAccepted(String accepted) {
        firstLogon = firstLogon.isEmpty() ? accepted : firstLogon;
        if (!startsLate) {
            cursors.forEach(cursor -> cursor.heard.onStarted());
        }
        return firstLogon;
    }

    void onLaterGeneration(long later) {
        generation = Math.max(generation, later);
    }

    void onHeartbeat(JsonNode ofShard) {
        Cursor cursor = cursors.get(ofShard.path("shard").asInt());
        cursor.position =
                Math.max(cursor.position, ofShard.path("report_position").asLong(NO_POSITION));
        cursor.reportNumber =
                Math.max(cursor.reportNumber, ofShard.path("report_number").asLong());
        cursor.era = Math.max(cursor.era, ofShard.path("era").asInt());
        if (cursor.position != NO_POSITION) {
            cursor.heard.onStarted();
        }
    }

    void onReport(JsonNode report) {
        Cursor cursor = cursors.get(report.path("shard").asInt());
        long position = report.path("position").asLong();
        venue.onHeard(cursor.shard, position);
        reports.add(report);
        int era = report.path("era").asInt();
        boolean isRepeat = report.path("repeat").asBoolean();
        cursor.seen = isRepeat && era > cursor.era ? cursor.seen : Math.max(cursor.seen, position);
        if (!isRepeat) {
            cursor.era = Math.max(cursor.era, era);
            cursor.position = position - 1;
            cursor.reportNumber = report.path("report_number").asLong();
            venue.findings.require(
                    cursor.heard.add(JsonReportAudit.nameOf(report)),
                    Promise.REPORTS_IN_ORDER,
                    () -> cursor.heard + " had this twice: " + report);
        }
    }

    @Override
    public boolean hasCaughtUp(TrueHistory history) {
        return cursors.stream()
                .allMatch(cursor -> cursor.heard.hasTheLastOf(history.numberedReportsOf(session, cursor.shard)));
    }

    @Override
    public void audit(TrueHistory history) {
        reports.forEach(new JsonReportAudit(venue, history, name)::check);
        abandoned.forEach(cursor -> cursor.heard.audit(history.numberedReportsOf(session, cursor.shard), false));
        cursors.forEach(cursor -> cursor.heard.audit(history.numberedReportsOf(session, cursor.shard), true));
        reports.forEach(report -> requireItsNumber(report, history));
    }

    private boolean lacksACursor() {
        return cursors.stream().anyMatch(cursor -> cursor.position == NO_POSITION);
    }

    private Cursor newCursor(int shard, Start start) {
        return new Cursor(shard, new HeardStream(venue, name, shard, start), start == Start.NOW ? NO_POSITION : 0);
    }

    private void requireItsNumber(JsonNode report, TrueHistory history) {
        int number = report.path("report_number").asInt();
        boolean isRight = report.path("repeat").asBoolean()
                ? number == 0
                : history.hasNumber(
                        JsonReportAudit.nameOf(report),
                        session,
                        report.path("shard").asInt(),
                        number);
        venue.findings.require(isRight, Promise.TRUE_REPORTS, () -> name + " had a wrong number in " + report);
    }
}
