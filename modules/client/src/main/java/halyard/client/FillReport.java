package halyard.client;

import halyard.clientprotocol.sbe.FillReportDecoder;
import halyard.orders.ClientId;
import halyard.orders.Side;
import halyard.orders.TradeId;

/** One order's side of a trade. Reused: valid only during the callback. */
public final class FillReport {
    public long position;
    /** Its number in the session's stream from this shard, or 0 if it came outside the stream. */
    public long reportNumber;

    public int epoch;
    /** Of the action that caused the trade. */
    public long sequence;
    /** Among that action's fills, from 0. */
    public int fillIndex;

    public long timeMicros;
    public int account;
    public int instrument;
    /** The order's name: the ID of its new. */
    public final ClientId clientId = new ClientId();

    public long orderId;
    public Side side = Side.BUY;
    public long price;
    public long quantity;
    /** What the order had left to fill just after this trade. */
    public long openQuantity;

    public boolean maker;
    public boolean repeat;

    public TradeId tradeId() {
        return new TradeId(instrument, sequence, fillIndex);
    }

    void read(FillReportDecoder in) {
        position = in.position();
        reportNumber = in.reportNumber();
        epoch = in.epoch();
        sequence = in.sequence();
        fillIndex = in.fillIndex();
        timeMicros = in.timeMicros();
        account = in.account();
        instrument = in.instrument();
        orderId = in.orderId();
        side = Wire.side(in.sideRaw());
        price = in.price();
        quantity = in.quantity();
        openQuantity = in.openQuantity();
        maker = in.makerRaw() != 0;
        repeat = in.repeatRaw() != 0;
        Wire.readId(in.buffer(), in.limit(), clientId);
    }

    void set(FillReport other) {
        position = other.position;
        reportNumber = other.reportNumber;
        epoch = other.epoch;
        sequence = other.sequence;
        fillIndex = other.fillIndex;
        timeMicros = other.timeMicros;
        account = other.account;
        instrument = other.instrument;
        orderId = other.orderId;
        side = other.side;
        price = other.price;
        quantity = other.quantity;
        openQuantity = other.openQuantity;
        maker = other.maker;
        repeat = other.repeat;
        clientId.set(other.clientId);
    }

    @Override
    public String toString() {
        return clientId + " " + side + " " + quantity + " at " + price + " sequence " + sequence;
    }
}
