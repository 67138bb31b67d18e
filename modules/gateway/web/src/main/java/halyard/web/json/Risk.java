package halyard.web.json;

import halyard.gateway.base.Deadline;
import halyard.gateway.queries.RiskRequests;
import halyard.gateway.session.GatewayCore;
import halyard.orders.AccountRisk;
import halyard.orders.ClientId;
import halyard.orders.MarketControl;
import halyard.orders.RiskChange;
import halyard.venue.Instrument;
import halyard.venue.Step;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A firm's risk controls, in JSON. Reading a request throws {@link BadRequest}. */
public final class Risk {
    private static final String NONE = "none";

    /** A request that has been read. Only its success comes to {@code answer}, and any other end to the session's client. */
    public interface Call {
        void start(RiskRequests core, long request, Deadline deadline, Consumer<JsonOut> answer);
    }

    private Risk() {}

    public static Call change(Fields fields, long attemptTag, GatewayCore core) {
        ClientId id = Requests.readId(fields, Field.CLIENT_ID, new ClientId());
        RiskChange.Kind kind = fields.choice(Field.CHANGE, RiskChange.Kind.class);
        Requests.Scope scope = Requests.scope(fields, core);
        Instrument named = core.instruments().byId(scope.instrument());
        Step lot = named == null ? Step.ONE : named.lot();
        if (kind != RiskChange.Kind.LIMIT && kind != RiskChange.Kind.REMOVE_LIMIT) {
            fields.text(Field.ACCOUNT);
        }
        if (kind == RiskChange.Kind.PROTECT || kind == RiskChange.Kind.UNFREEZE) {
            fields.text(Field.INSTRUMENT);
        }
        RiskChange change = switch (kind) {
            case LIMIT ->
                RiskChange.limit(
                        scope.account(),
                        scope.instrument(),
                        limit(fields, Field.MAX_LONG, lot),
                        limit(fields, Field.MAX_SHORT, lot));
            case PROTECT ->
                RiskChange.protect(
                        scope.account(),
                        scope.instrument(),
                        (int) fields.number(Field.WINDOW_MS, 0, Integer.MAX_VALUE),
                        limit(fields, Field.MAX_VOLUME, lot),
                        limit(fields, Field.MAX_NET, lot),
                        (int) fields.number(Field.FREEZE_MS, 0, Integer.MAX_VALUE));
            default -> RiskChange.of(kind, scope.account(), scope.instrument());
        };
        fields.requireAllRead();
        return (risk, request, deadline, answer) -> risk.change(
                request,
                id,
                attemptTag,
                change,
                deadline,
                repeat -> answer.accept(JsonOut.of("risk_changed").flag("repeat", repeat)));
    }

    public static Call question(Fields fields, GatewayCore core) {
        int account = Requests.readAccount(fields);
        Instrument instrument = Requests.instrument(fields.text(Field.INSTRUMENT), core);
        fields.requireAllRead();
        return (risk, request, deadline, answer) -> risk.read(
                request,
                account,
                instrument.id(),
                deadline,
                state -> answer.accept(describe(state, account, instrument)));
    }

    private static JsonOut describe(AccountRisk risk, int account, Instrument instrument) {
        Step lot = instrument.lot();
        JsonOut out = JsonOut.of("risk")
                .text("instrument", instrument.symbol())
                .integer("account", account)
                .wide("position", risk.position())
                .decimal("long_use", lot, risk.longUse())
                .decimal("short_use", lot, risk.shortUse())
                .flag("frozen", risk.isFrozen());
        write(out.object("by_firm"), risk.byFirm(), lot);
        write(out.object("by_operator"), risk.byOperator(), lot);
        MarketControl.Protect protection = risk.protection();
        if (protection != null) {
            out.object("protection")
                    .integer("window_ms", (int) (protection.windowMicros() / 1000))
                    .text("max_volume", format(protection.maxVolume(), lot))
                    .text("max_net", format(protection.maxNet(), lot))
                    .integer("freeze_ms", (int) (protection.freezeMicros() / 1000))
                    .end();
        }
        return out;
    }

    private static void write(JsonOut out, AccountRisk.Restriction set, Step lot) {
        out.text("max_long", format(set.limit().maxLong(), lot))
                .text("max_short", format(set.limit().maxShort(), lot))
                .flag("blocked", set.isBlocked())
                .end();
    }

    private static @Nullable String format(long limit, Step lot) {
        return limit == RiskChange.UNLIMITED ? null : lot.format(limit);
    }

    /** No limit must be asked for by name, so that a field left out can't lift one. */
    private static long limit(Fields fields, Field field, Step lot) {
        return NONE.equalsIgnoreCase(fields.text(field))
                ? RiskChange.UNLIMITED
                : fields.steps(field, lot, 0, RiskChange.UNLIMITED);
    }
}
