package halyard.check;

import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import org.jspecify.annotations.Nullable;

/** What an attempt said that its ack doesn't repeat. */
record Terms(
        int session,
        Side side,
        TimeInForce timeInForce,
        long price,
        long quantity,
        @Nullable Further further) {
    /** The {@link OrderTerms} of one that has any. */
    record Further(
            long stopPrice,
            long peak,
            long expiresMicros,
            SelfTradeMode selfTrade,
            boolean auctionOnly,
            boolean quote,
            long offerPrice,
            long offerQuantity) {
        static Further of(OrderTerms terms) {
            return new Further(
                    terms.stopPrice,
                    terms.peak,
                    terms.expiresMicros,
                    terms.selfTrade,
                    terms.auctionOnly,
                    terms.quote,
                    terms.offerPrice,
                    terms.offerQuantity);
        }

        Further code(Coder coder) {
            return new Further(
                    coder.number(stopPrice),
                    coder.number(peak),
                    coder.number(expiresMicros),
                    coder.constant(SelfTradeMode.values(), selfTrade),
                    coder.flag(auctionOnly),
                    coder.flag(quote),
                    coder.number(offerPrice),
                    coder.number(offerQuantity));
        }

        OrderTerms ofOneSide() {
            var terms = new OrderTerms();
            terms.stopPrice = stopPrice;
            terms.peak = peak;
            terms.expiresMicros = expiresMicros;
            terms.selfTrade = selfTrade;
            terms.auctionOnly = auctionOnly;
            terms.quote = quote;
            return terms;
        }
    }

    static Terms of(Action action) {
        return new Terms(
                action.session,
                action.side,
                action.timeInForce,
                action.price,
                action.quantity,
                action.hasTerms() ? Further.of(action.terms()) : null);
    }

    static Terms read(Coder.Reading coder) {
        ByteReader in = coder.in();
        return new Terms(
                in.readVarInt(),
                Wire.SIDES[in.readVarInt()],
                Wire.TIMES_IN_FORCE[in.readVarInt()],
                in.readVarLong(),
                in.readVarLong(),
                coder.flag(false) ? Further.of(OrderTerms.PLAIN).code(coder) : null);
    }

    void write(Coder out) {
        out.integer(session);
        out.constant(Wire.SIDES, side);
        out.constant(Wire.TIMES_IN_FORCE, timeInForce);
        out.number(price);
        out.number(quantity);
        out.flag(further != null);
        if (further != null) {
            further.code(out);
        }
    }

    /** Puts together the action that an ack and these terms describe. One side of a quote is a new order by itself. */
    void restore(SeenAck ack, Action action) {
        action.kind = ack.kind;
        action.account = ack.account;
        action.instrument = ack.stamp.instrument;
        action.clientId.set(ack.clientId);
        action.refId.set(ack.refId);
        action.session = session;
        action.side = side;
        action.timeInForce = timeInForce;
        action.price = price;
        action.quantity = quantity;
        action.setTerms(further == null ? OrderTerms.PLAIN : further.ofOneSide());
        if (further != null && ack.form == SeenAck.Form.OFFER) {
            action.side = Side.SELL;
            action.price = further.offerPrice;
            action.quantity = further.offerQuantity;
        }
    }
}
