package halyard.web.socket;

import halyard.events.EventReader;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.Origin;
import halyard.orders.Sharding;
import halyard.orders.StepKind;
import halyard.venue.Instrument;
import halyard.web.json.JsonOut;
import halyard.web.json.Reports;
import halyard.web.json.Restatements;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Sends one WebSocket's private reports. {@code listed} gives null once it has closed the connection. */
record SocketReports(SessionSocket connection, int shardCount, IntFunction<@Nullable Instrument> listed) {
    static final long NO_REQUEST = -1;

    void ack(Origin origin, long request, EventReader event, boolean repeat, @Nullable String flag) {
        Instrument instrument = listed.apply(event.action.instrument);
        if (instrument == null) {
            return;
        }
        JsonOut ack = event.stepKind == StepKind.TRIGGER
                ? Restatements.trigger(event, instrument, shardOf(event))
                : Reports.ack(event, instrument, shardOf(event), repeat)
                        .integer("attempt_tag", event.action.attemptTag);
        if (origin != Origin.HOLDER) {
            ack.text("origin", origin == Origin.OWN ? "own" : "other");
        }
        if (request != NO_REQUEST) {
            ack.wide("request", request);
        }
        send(flag == null ? ack : ack.flag(flag, true), repeat ? 0 : event.reportNumber);
    }

    void fill(EventReader event, OwnFill own, boolean repeat) {
        Instrument instrument = listed.apply(event.action.instrument);
        if (instrument != null) {
            send(Reports.fill(event, own, instrument, shardOf(event), repeat), repeat ? 0 : own.reportNumber);
        }
    }

    void cut(EventReader event) {
        Instrument instrument = listed.apply(event.action.instrument);
        if (instrument != null) {
            send(Restatements.cut(event, instrument, shardOf(event)), event.reportNumber);
        }
    }

    void bust(EventReader event, OwnFill own) {
        Instrument instrument = listed.apply(event.action.instrument);
        if (instrument != null) {
            send(Restatements.bust(JsonOut.of("bust"), event, own, instrument, shardOf(event)), own.reportNumber);
        }
    }

    private void send(JsonOut report, long number) {
        connection.send(report.wide("report_number", number));
    }

    private int shardOf(EventReader event) {
        return Sharding.shardOf(event.action.instrument, shardCount);
    }
}
