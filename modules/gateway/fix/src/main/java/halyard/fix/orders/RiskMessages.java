package halyard.fix.orders;

import halyard.fix.session.SessionContext;
import halyard.fix.wire.Draft;
import halyard.fix.wire.Fields;
import halyard.fix.wire.Malformed;
import halyard.fix.wire.Message;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;
import halyard.gateway.session.Session;
import halyard.orders.AccountRisk;
import halyard.orders.Action;
import halyard.orders.MarketControl;
import halyard.orders.RiskChange;
import halyard.venue.Instrument;
import halyard.venue.Step;

/** The venue's own messages for a firm's risk controls. Reading one throws {@link Malformed} or {@link Invalid}. */
record RiskMessages(
        SessionContext context, Session session, Requests requests, RequestReader reader, Refusals refusals) {
    void onChange(Message message, Request request) {
        RequestReader.readClOrdId(message, request.action.clientId);
        RiskChange change = readChange(message);
        request.action.instrument = change.instrument();
        request.body = () -> send(request, change);
        requests.add(request, context.core().awakeNs());
    }

    void onQuestion(Message message, Request request) {
        RequestReader.readClOrdId(message, request.action.clientId);
        int account = reader.readAccount(message);
        Instrument instrument = reader.readInstrument(message);
        request.action.instrument = instrument.id();
        request.body = () -> session.risk.read(request.number, account, instrument.id(), request.deadline, risk -> {
            if (requests.take(request.number) != null) {
                put(
                        begin(MsgType.RISK_REPORT, request, false)
                                .put(Tag.ACCOUNT, account)
                                .put(Tag.SYMBOL, instrument.symbol()),
                        risk,
                        instrument.lot());
                context.sender().send();
            }
        });
        requests.add(request, context.core().awakeNs());
    }

    private void send(Request request, RiskChange change) {
        if (context.logon().follows(request.number, request.type)) {
            // The client may have given it up, and set something else since.
            requests.take(request.number);
            refusals.inDoubt(request);
            return;
        }
        session.risk.change(
                request.number, request.action.clientId, Action.NO_ATTEMPT, change, request.deadline, repeat -> {
                    if (requests.take(request.number) != null) {
                        begin(MsgType.RISK_CHANGE_ACK, request, repeat);
                        context.sender().send();
                    }
                });
    }

    private RiskChange readChange(Message message) {
        RiskChange.Kind kind = RiskChange.Kind.values()[Fields.oneOf(message, Tag.RISK_ACTION, "123456") - '1'];
        int account = Fields.has(message, Tag.ACCOUNT) ? reader.readAccount(message) : RiskChange.EVERY;
        Instrument named = Fields.has(message, Tag.SYMBOL) ? reader.readInstrument(message) : null;
        int instrument = named == null ? RiskChange.EVERY : named.id();
        Step lot = named == null ? Step.ONE : named.lot();
        for (int tag = Tag.MAX_LONG_QTY; tag <= Tag.FREEZE_MS; tag++) {
            if (Fields.has(message, tag)
                    && kind != (tag <= Tag.MAX_SHORT_QTY ? RiskChange.Kind.LIMIT : RiskChange.Kind.PROTECT)) {
                throw new Malformed(tag, Malformed.TAG_NOT_FOR_THIS_TYPE, "is not for this RiskAction");
            }
        }
        return switch (kind) {
            case LIMIT ->
                RiskChange.limit(
                        account,
                        instrument,
                        limit(message, Tag.MAX_LONG_QTY, lot),
                        limit(message, Tag.MAX_SHORT_QTY, lot));
            case PROTECT ->
                RiskChange.protect(
                        account,
                        instrument,
                        millis(message, Tag.WINDOW_MS),
                        limit(message, Tag.MAX_QUOTE_VOLUME, lot),
                        limit(message, Tag.MAX_QUOTE_NET, lot),
                        millis(message, Tag.FREEZE_MS));
            default -> RiskChange.of(kind, account, instrument);
        };
    }

    private static long limit(Message message, int tag, Step lot) {
        try {
            return Fields.has(message, tag)
                    ? lot.count(Fields.required(message, tag).toString())
                    : RiskChange.UNLIMITED;
        } catch (IllegalArgumentException e) {
            throw new Invalid(Invalid.WRONG_QUANTITY, "tag " + tag + ": " + e.getMessage());
        }
    }

    private static int millis(Message message, int tag) {
        return (int) Math.min(Integer.MAX_VALUE, Fields.number(message, tag));
    }

    private Draft begin(char type, Request request, boolean repeat) {
        return context.sender()
                .begin(type)
                .putFlag(Tag.POSS_RESEND, repeat)
                .put(Tag.CL_ORD_ID, request.action.clientId);
    }

    private static void put(Draft out, AccountRisk risk, Step lot) {
        out.put(Tag.POSITION, risk.position())
                .put(Tag.LONG_USE, lot, risk.longUse())
                .put(Tag.SHORT_USE, lot, risk.shortUse())
                .putFlag(Tag.BLOCKED, risk.byFirm().isBlocked())
                .putFlag(Tag.BLOCKED_BY_OPERATOR, risk.byOperator().isBlocked())
                .putFlag(Tag.FROZEN, risk.isFrozen());
        putLimit(out, Tag.MAX_LONG_QTY, lot, risk.byFirm().limit().maxLong());
        putLimit(out, Tag.MAX_SHORT_QTY, lot, risk.byFirm().limit().maxShort());
        putLimit(out, Tag.OPERATOR_MAX_LONG_QTY, lot, risk.byOperator().limit().maxLong());
        putLimit(out, Tag.OPERATOR_MAX_SHORT_QTY, lot, risk.byOperator().limit().maxShort());
        MarketControl.Protect protection = risk.protection();
        if (protection != null) {
            out.put(Tag.WINDOW_MS, protection.windowMicros() / 1000)
                    .put(Tag.FREEZE_MS, protection.freezeMicros() / 1000);
            putLimit(out, Tag.MAX_QUOTE_VOLUME, lot, protection.maxVolume());
            putLimit(out, Tag.MAX_QUOTE_NET, lot, protection.maxNet());
        }
    }

    private static void putLimit(Draft out, int tag, Step lot, long limit) {
        if (limit != RiskChange.UNLIMITED) {
            out.put(tag, lot, limit);
        }
    }
}
