package halyard.simulator.text;

import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;
import halyard.orders.Action;
import halyard.orders.CancelCause;
import halyard.orders.StepKind;
import halyard.simulator.Milestone;
import halyard.simulator.text.Findings.Promise;
import halyard.simulator.text.TrueOrder.Status;
import org.jspecify.annotations.Nullable;

/** Holds each field of an ExecutionReport or OrderCancelReject against the history. */
final class FixReportAudit {
    private static final double AVERAGE_TOLERANCE = 1e-6;

    private final TextVenue venue;
    private final TrueHistory history;
    private final String client;
    private final int session;

    FixReportAudit(TextVenue venue, TrueHistory history, String client, int session) {
        this.session = session;
        this.venue = venue;
        this.history = history;
        this.client = client;
    }

    static int instrumentOf(FixMessage report) {
        return TextVenue.instrumentOf(report.text(report.has(Tag.SYMBOL) ? Tag.SYMBOL : Tag.ORDER_SYMBOL));
    }

    /** Its ExecID, or the one that it would have. */
    static String nameOf(FixMessage report) {
        return report.has(Tag.EXEC_ID)
                ? report.text(Tag.EXEC_ID)
                : TrueReport.nameOf(instrumentOf(report), (int) report.number(Tag.EPOCH), report.number(Tag.SEQUENCE));
    }

    /** Whether it is the ExecType D that follows a bust's own report. */
    private static boolean restatesABust(FixMessage report) {
        return nameOf(report).endsWith("-D");
    }

    void check(FixMessage heard) {
        TrueReport truth = history.report(nameOf(heard).replaceFirst("-D$", ""));
        if (truth == null || (restatesABust(heard) && !(truth instanceof TrueReport.Bust))) {
            contradict(heard, "no such report");
            return;
        }
        venue.firstForms.compare(client, heard);
        Sequenced cause = truth.cause();
        expect(heard, Tag.MSG_TYPE, cause.isRefusedAmendment() ? MsgType.CANCEL_REJECT : MsgType.EXECUTION_REPORT);
        expect(heard, Tag.POSITION, cause.position());
        expect(heard, Tag.SEQUENCE, cause.sequence());
        int owner = heard.has(Tag.ORDER_SESSION) ? (int) heard.number(Tag.ORDER_SESSION) : session;
        if (heard.has(Tag.REPORT_NUMBER)
                && !history.hasNumber(truth.name(), owner, cause.shard(), heard.number(Tag.REPORT_NUMBER))) {
            contradict(heard, "another ReportNumber");
        }
        if (truth instanceof TrueReport.Ack ack) {
            checkAck(heard, ack);
        } else if (truth instanceof TrueReport.Fill fill) {
            checkOrder(heard, 'F', fill.order());
            expect(heard, Tag.LAST_PX, fill.price());
            expect(heard, Tag.LAST_QTY, fill.quantity());
            expect(heard, Tag.LAST_LIQUIDITY_IND, cause.step() == StepKind.UNCROSS ? "" : fill.isMaker() ? "1" : "2");
        } else if (truth instanceof TrueReport.Bust bust) {
            checkBust(heard, bust);
        } else if (truth instanceof TrueReport.CancelledRest rest) {
            checkOrder(heard, '4', rest.order());
        } else if (truth instanceof TrueReport.Cut cut) {
            checkOrder(heard, cut.order().open() == 0 ? '4' : 'D', cut.order());
        } else if (truth instanceof TrueReport.Decrement decrement) {
            checkOrder(heard, 'D', decrement.order());
        }
        venue.tally.add(Milestone.FIX_REPORT, 1);
    }

    /** It must be true at its position, which covers all that was acked before the question. */
    void checkStatus(Request question) {
        FixMessage heard = question.statusReport;
        if (heard == null) {
            return;
        }
        if (heard.number(Tag.POSITION) < question.heardThrough) {
            contradict(heard, "reached " + question.heardThrough + " before the question");
        }
        TrueOrder order = history.orderAt(heard.text(Tag.FIRST_CL_ORD_ID), heard.number(Tag.POSITION));
        if (order == null) {
            expect(heard, Tag.ORDER_ID, "NONE");
        } else {
            checkOrder(heard, 'I', order.amended(question.namedId, order.price(), order.quantity()));
            venue.tally.add(Milestone.FIX_ORDER_STATUS, 1);
        }
    }

    private void checkBust(FixMessage heard, TrueReport.Bust bust) {
        TrueOrder order = bust.order();
        // A cancel's ID is only in the cancel's own report.
        TrueOrder lastOpen = history.stepsOf(order.origin().orderKey()).stream()
                .filter(step -> order.open() == 0 && step.open() > 0)
                .reduce(order, (earlier, later) -> later);
        checkOrder(
                heard,
                restatesABust(heard) ? 'D' : 'H',
                order.amended(lastOpen.latestId(), order.price(), order.quantity()));
        if (!restatesABust(heard)) {
            expect(heard, Tag.EXEC_REF_ID, bust.nameOfFill());
            expect(heard, Tag.LAST_PX, bust.trade().price());
            expect(heard, Tag.LAST_QTY, bust.trade().quantity());
        }
    }

    private void checkAck(FixMessage heard, TrueReport.Ack ack) {
        Sequenced cause = ack.cause();
        TrueOrder order = ack.order();
        expect(heard, Tag.ACTION_KIND, cause.action().kind);
        expect(heard, Tag.OUTCOME, cause.outcome());
        expect(heard, Tag.CANCEL_CAUSE, cause.cancelCause() == CancelCause.NONE ? "" : cause.cancelCause());
        if (order == null || cause.isRefusedAmendment()) {
            checkRefusal(heard, ack);
        } else if (!cause.action().hasRef()) {
            checkOrder(heard, codeOf(order.status()), order);
        } else {
            checkOrder(heard, cause.isTrigger() ? 'D' : order.open() == 0 ? codeOf(order.status()) : '5', order);
        }
        if (cause.action().hasRef() && !cause.action().isByVenue()) {
            expect(heard, Tag.ORIG_CL_ORD_ID, ack.previousId());
        }
    }

    private void checkRefusal(FixMessage heard, TrueReport.Ack ack) {
        TrueOrder order = ack.order();
        String firstId = ack.cause().firstId();
        expect(heard, Tag.CL_ORD_ID, ack.cause().id());
        expect(heard, Tag.FIRST_CL_ORD_ID, firstId);
        boolean staysOpen = order != null && order.open() > 0;
        expect(heard, Tag.ORDER_LEAVES_QTY, order != null && staysOpen ? order.open() : "");
        expect(heard, Tag.ORDER_CUM_QTY, order != null && staysOpen ? order.filled() : "");
        if (!isOfALaterStep(heard, ack)) {
            expect(heard, Tag.ORDER_ID, order == null ? "NONE" : publicIdOf(order));
            expectStatus(heard, order);
        }
        if (!staysOpen) {
            expect(heard, Tag.CXL_REJ_REASON, order == null ? 1 : 0);
        }
    }

    /** With PossResend, the refusal of an order that stayed open has its present status. */
    private boolean isOfALaterStep(FixMessage heard, TrueReport.Ack ack) {
        return heard.flag(Tag.POSS_RESEND)
                && heard.has(Tag.ORDER_LEAVES_QTY)
                && history.stepsOf(history.endOfChain(ack.cause().firstId())).stream()
                        .dropWhile(step -> !step.equals(ack.order()))
                        .anyMatch(step -> hasStatusOf(heard, step)
                                && heard.text(Tag.ORDER_ID).equals(publicIdOf(step)));
    }

    private void checkOrder(FixMessage heard, char execType, TrueOrder order) {
        expect(heard, Tag.EXEC_TYPE, execType);
        expectStatus(heard, order);
        expect(heard, Tag.ORDER_ID, publicIdOf(order));
        expect(heard, Tag.CL_ORD_ID, order.latestId());
        expect(heard, Tag.FIRST_CL_ORD_ID, order.origin().id());
        expect(heard, Tag.ACCOUNT, order.origin().action().account);
        // The venue keeps no terms of an ended order, so its status has the Side that the request gave.
        boolean isStatusOfEnded = execType == 'I' && order.open() == 0;
        if (!isStatusOfEnded) {
            expect(heard, Tag.SIDE, FixRequests.codeOf(order.side()));
        }
        expect(heard, Tag.LEAVES_QTY, order.open());
        expect(heard, Tag.CUM_QTY, order.filled());

        if (heard.has(Tag.ORDER_QTY) || !isStatusOfEnded) {
            expect(heard, Tag.ORDER_QTY, order.quantity());
        }
        if (heard.has(Tag.PRICE) || !isStatusOfEnded) {
            expect(heard, Tag.PRICE, order.price() == Action.MARKET_PRICE ? "" : order.price());
        }
        double average = order.filled() == 0 ? 0 : (double) order.value() / order.filled();
        if (Math.abs(Double.parseDouble(heard.text(Tag.AVG_PX)) - average) > AVERAGE_TOLERANCE) {
            expect(heard, Tag.AVG_PX, average);
        }
    }

    private static String publicIdOf(TrueOrder order) {
        return order.origin().action().instrument + "-" + order.origin().sequence();
    }

    private static char codeOf(Status status) {
        return switch (status) {
            case NEW -> '0';
            case PARTLY_FILLED -> '1';
            case FILLED -> '2';
            case CANCELLED -> '4';
            case EXPIRED -> 'C';
            case REJECTED -> '8';
        };
    }

    private static boolean hasStatusOf(FixMessage heard, TrueOrder order) {
        return heard.text(Tag.ORD_STATUS).equals(String.valueOf(codeOf(order.status())));
    }

    private void expectStatus(FixMessage heard, @Nullable TrueOrder order) {
        if (order == null) {
            expect(heard, Tag.ORD_STATUS, codeOf(Status.REJECTED));
        } else if (!hasStatusOf(heard, order)) {
            contradict(heard, Tag.ORD_STATUS + "=" + codeOf(order.status()));
        }
    }

    /** An empty value means that the tag must be absent. */
    private void expect(FixMessage heard, int tag, Object value) {
        if (!heard.text(tag).equals(value.toString())) {
            contradict(heard, tag + "=" + value);
        }
    }

    private void contradict(FixMessage heard, String truth) {
        venue.findings.require(
                false,
                Promise.TRUE_FIX_REPORTS,
                () -> "the history has " + truth + ", but " + client + " had " + heard);
    }
}
