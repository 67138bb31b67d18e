package halyard.simulator.text;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.simulator.Milestone;
import halyard.simulator.text.Findings.Promise;

/** Holds each field of an HTTP or WebSocket ack or fill against the history. */
final class JsonReportAudit {
    private final TextVenue venue;
    private final TrueHistory history;
    private final String client;

    JsonReportAudit(TextVenue venue, TrueHistory history, String client) {
        this.venue = venue;
        this.history = history;
        this.client = client;
    }

    /** See {@link TrueReport#name}. */
    static String nameOf(JsonNode report) {
        String ofAction = TrueReport.nameOf(
                TextVenue.instrumentOf(report.path("instrument").asText()),
                report.path("epoch").asInt(),
                report.path("sequence").asLong());
        if (report.path(report.has("reason") ? "reason" : "cancel_cause")
                .asText("")
                .matches("self_trade|requote")) {
            return ofAction + "-X" + report.path("order_id").asText();
        }
        if (report.has("trade_sequence")) {
            return ofAction + TrueReport.Bust.suffixOf(report.path("maker").asBoolean());
        }
        return report.has("fill_index")
                ? ofAction
                        + TrueReport.Fill.suffixOf(
                                report.path("maker").asBoolean(),
                                report.path("fill_index").asInt())
                : ofAction;
    }

    void check(JsonNode heard) {
        venue.firstForms.compare(client, heard);
        TrueReport truth = history.report(nameOf(heard));
        expect(
                heard,
                "position",
                truth == null ? "no such report" : truth.cause().position());
        if (truth instanceof TrueReport.Fill fill) {
            Sequenced origin = fill.order().origin();
            expect(heard, "client_id", origin.id());
            expect(heard, "order_id", origin.sequence());
            expect(heard, "account", origin.action().account);
            checkTrade(heard, fill);
        } else if (truth instanceof TrueReport.Bust bust) {
            expect(heard, "client_id", bust.firstId());
            expect(heard, "order_id", bust.order().origin().sequence());
            expect(heard, "side", Json.wordFor(bust.order().side()));
            expect(heard, "trade_sequence", bust.trade().sequence());
            expect(heard, "fill_index", bust.trade().index());
            expect(heard, "price", bust.trade().price());
            expect(heard, "quantity", bust.trade().quantity());
        } else if (truth instanceof TrueReport.Cut cut) {
            expect(heard, cut.order().open() == 0 ? "ref_id" : "client_id", cut.firstId());
            expect(heard, "open_quantity", cut.order().open());
            expect(heard, "filled_quantity", cut.order().filled());
        } else if (truth != null) {
            checkAck(heard, truth.cause());
        }
        venue.tally.add(Milestone.JSON_REPORT, 1);
    }

    private void checkAck(JsonNode heard, Sequenced entry) {
        if (entry.isTrigger()) {
            expect(heard, "reason", "trigger");
            expect(heard, "client_id", entry.firstId());
        } else {
            expect(heard, "client_id", entry.id());
            expect(heard, "ref_id", entry.action().refId);
            expect(heard, "kind", Json.wordFor(entry.action().kind));
            expect(heard, "cancel_cause", Json.wordFor(entry.cancelCause()));
        }
        expect(heard, "account", entry.action().account);
        expect(heard, "outcome", Json.wordFor(entry.outcome()));
        expect(heard, "order_id", entry.orderId());
        expect(heard, "open_quantity", entry.openQuantity());
        expect(heard, "filled_quantity", entry.filledQuantity());
        expect(heard, "fill_count", entry.fillCount());
        for (int i = 0; heard.has("fills") && i < entry.fillCount(); i++) {
            if (history.report(nameOf(heard) + TrueReport.Fill.suffixOf(false, i)) instanceof TrueReport.Fill fill) {
                checkTrade(heard.path("fills").path(i), fill);
            }
        }
    }

    private void checkTrade(JsonNode heard, TrueReport.Fill fill) {
        expect(heard, "side", Json.wordFor(fill.order().side()));
        expect(heard, "price", fill.price());
        expect(heard, "quantity", fill.quantity());
        expect(heard, "open_quantity", fill.order().open());
    }

    private void expect(JsonNode heard, String field, Object value) {
        String said = heard.path(field).asText("");
        venue.findings.require(
                said.equals(value.toString()),
                Promise.TRUE_REPORTS,
                () -> "the history has " + field + " " + value + ", but " + client + " had " + heard);
    }
}
