package halyard.web.json;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.TimeInForce;
import halyard.venue.Instrument;

/** An order's time in force and its other {@link OrderTerms}, in JSON. A term that has its default is left out. */
public final class Terms {
    /** The values of time_in_force. The last two are {@link TimeInForce#GTC} with a term. */
    public enum Life {
        GTC,
        IOC,
        FOK,
        POST,
        DAY,
        DAY_POST,
        GTD,
        AUCTION
    }

    private static final TimeInForce[] TIMES_IN_FORCE = TimeInForce.values();

    private Terms() {}

    /** For a new or a replace. Throws {@link BadRequest}. */
    static void read(Fields fields, Action action, Instrument instrument) {
        var terms = new OrderTerms();
        if (fields.optional(Field.STOP_PRICE) != null) {
            terms.stopPrice = fields.steps(Field.STOP_PRICE, instrument.tick(), 1, Action.MAX_PRICE);
        }
        if (action.kind == ActionKind.NEW) {
            readLife(fields, action, terms);
            if (fields.optional(Field.PEAK) != null) {
                terms.peak = fields.steps(Field.PEAK, instrument.lot(), 1, Action.MAX_QUANTITY);
            }
            if (fields.optional(Field.SELF_TRADE) != null) {
                terms.selfTrade = fields.choice(Field.SELF_TRADE, SelfTradeMode.class);
            }
        }
        action.setTerms(terms);
    }

    static Life lifeOf(Action order) {
        if (order.terms().auctionOnly) {
            return Life.AUCTION;
        }
        return order.terms().expiresMicros != OrderTerms.NEVER ? Life.GTD : Life.valueOf(order.timeInForce.name());
    }

    /** Those that a request and a report write alike. */
    static JsonOut write(JsonOut out, OrderTerms terms, Instrument instrument) {
        if (terms.hasStop()) {
            out.decimal("stop_price", instrument.tick(), terms.stopPrice);
        }
        if (terms.peak != OrderTerms.NO_PEAK) {
            out.decimal("peak", instrument.lot(), terms.peak);
        }
        if (terms.expiresMicros != OrderTerms.NEVER) {
            out.wide("expires_micros", terms.expiresMicros);
        }
        return terms.selfTrade == SelfTradeMode.CANCEL_INCOMING ? out : out.name("self_trade", terms.selfTrade);
    }

    static JsonOut describe(JsonOut out, OrderTerms terms, Instrument instrument) {
        if (terms.auctionOnly) {
            out.flag("auction_only", true);
        }
        return write(terms.quote ? out.flag("quote", true) : out, terms, instrument);
    }

    private static void readLife(Fields fields, Action action, OrderTerms terms) {
        Life life = fields.optional(Field.TIME_IN_FORCE) == null
                ? Life.GTC
                : fields.choice(Field.TIME_IN_FORCE, Life.class);
        if (life == Life.GTD) {
            terms.expiresMicros = fields.number(Field.EXPIRES_MICROS, 1, OrderTerms.NEVER - 1);
        } else if (fields.optional(Field.EXPIRES_MICROS) != null) {
            throw new BadRequest(Field.EXPIRES_MICROS + " needs the time_in_force gtd");
        } else if (life == Life.AUCTION) {
            terms.auctionOnly = true;
        } else {
            action.timeInForce = TIMES_IN_FORCE[life.ordinal()];
        }
    }
}
