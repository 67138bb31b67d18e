package halyard.check;

import halyard.clientprotocol.sbe.FillReportDecoder;
import halyard.orders.ByteReader;
import halyard.orders.ClientId;
import halyard.orders.Side;

/** A fill report. */
final class SeenFill extends Sighting {
    boolean repeat;
    boolean maker;
    Side side = Side.BUY;
    int index;
    long orderId;
    long price;
    long quantity;
    long openQuantity;
    int account;
    final ClientId clientId = new ClientId();
    /** The number, within its firm, of the session that saw it. */
    int session;

    void read(FillReportDecoder fill) {
        stamp.set(fill.instrument(), fill.sequence(), fill.position(), fill.epoch(), fill.timeMicros());
        repeat = fill.repeatRaw() != 0;
        maker = fill.makerRaw() != 0;
        side = ByteReader.constant(Wire.SIDES, fill.sideRaw());
        index = fill.fillIndex();
        orderId = fill.orderId();
        price = fill.price();
        quantity = fill.quantity();
        openQuantity = fill.openQuantity();
        account = fill.account();
        Wire.readId(fill.buffer(), fill.limit(), clientId);
    }

    @Override
    void codeBody(Coder coder) {
        repeat = coder.flag(repeat);
        maker = coder.flag(maker);
        side = coder.constant(Wire.SIDES, side);
        index = coder.integer(index);
        orderId = coder.near(stamp.sequence, orderId);
        price = coder.number(price);
        quantity = coder.number(quantity);
        openQuantity = coder.number(openQuantity);
        account = coder.integer(account);
        coder.id(clientId);
    }

    @Override
    void code(Coder coder) {
        super.code(coder);
        session = coder.integer(session);
    }

    @Override
    boolean showsTrade() {
        return true;
    }

    @Override
    public String toString() {
        return "session " + session + "'s " + (repeat ? "repeated " : "") + (maker ? "maker" : "taker")
                + " report of fill "
                + index + " at " + stamp + " [account " + account + "'s " + clientId + ", order " + orderId + ", "
                + side
                + " " + quantity + " at " + price + ", " + openQuantity + " left]";
    }
}
