package halyard.simulator.text;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;
import halyard.simulator.Milestone;
import halyard.simulator.Tally;
import halyard.simulator.text.Findings.Promise;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Each report as any client first had it. Every other copy must be the same, but for what tells of its delivery. */
final class FirstForms {
    private static final List<Integer> DELIVERY_TAGS = List.of(
            Tag.SENDER_COMP_ID,
            Tag.TARGET_COMP_ID,
            Tag.MSG_SEQ_NUM,
            Tag.SENDING_TIME,
            Tag.ORIG_SENDING_TIME,
            Tag.POSS_DUP_FLAG,
            Tag.POSS_RESEND,
            Tag.REPORT_NUMBER,
            Tag.ORDER_SESSION);
    private static final List<String> DELIVERY_FIELDS =
            List.of("request", "repeat", "report_number", "session", "fills", "attempt_tag", "origin", "original");

    private final Findings findings;
    private final Tally tally;
    private final Map<String, Map<String, String>> byName = new HashMap<>();

    FirstForms(Findings findings, Tally tally) {
        this.findings = findings;
        this.tally = tally;
    }

    void compare(String client, FixMessage report) {
        Map<String, String> form = new TreeMap<>();
        report.forEach((tag, value) -> form.put(tag.toString(), value));
        DELIVERY_TAGS.forEach(tag -> form.remove(tag.toString()));
        if (report.type() == MsgType.CANCEL_REJECT && report.has(Tag.ORDER_LEAVES_QTY)) {
            form.remove(
                    Integer.toString(Tag.ORD_STATUS)); // A copy has the present one, which the history must bear out.
        }
        compare(client, "FIX " + FixReportAudit.nameOf(report), form);
    }

    void compare(String client, JsonNode report) {
        Map<String, String> form = new TreeMap<>();
        report.<ObjectNode>deepCopy()
                .remove(DELIVERY_FIELDS)
                .properties()
                .forEach(field -> form.put(field.getKey(), field.getValue().toString()));
        compare(client, "JSON " + JsonReportAudit.nameOf(report), form);
    }

    private void compare(String client, String name, Map<String, String> form) {
        Map<String, String> first = byName.putIfAbsent(name, form);
        if (first != null) {
            tally.add(Milestone.TEXT_REPORT_COMPARED, 1);
            findings.require(
                    first.equals(form),
                    Promise.SAME_REPORTS,
                    () -> name + " was first " + first + ", but " + client + " had " + form);
        }
    }
}
