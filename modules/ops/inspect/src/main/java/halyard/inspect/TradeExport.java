package halyard.inspect;

import de.siegmar.fastcsv.writer.CsvWriter;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.MarketControl;
import halyard.orders.Side;
import halyard.venue.Instrument;
import java.io.IOException;
import java.io.Writer;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;

/** Writes trades as CSV, one shard after another, each in the order in which they happened. A bust repeats its trade with the quantity negated. */
public final class TradeExport {
    /** The trades stamped from {@code fromMicros} and before {@code toMicros}, on one instrument or, with 0, on all. */
    public record Filter(long fromMicros, long toMicros, int instrument) {}

    private static final String HEADER = "time,instrument,sequence,fill,price,quantity,taker_side,"
            + "maker_firm,maker_account,maker_id,maker_order,taker_firm,taker_account,taker_id,taker_order,shard,epoch,position";

    private final Names names;
    private final Filter filter;
    private final CsvWriter csv;
    private final Consumer<String> notes;
    private final EventReader event = new EventReader();
    private final Int2ObjectHashMap<String> symbols = new Int2ObjectHashMap<>();
    private int fillNumber;
    private long count;
    private long busts;

    public TradeExport(Names names, Filter filter, Writer out, Consumer<String> notes) {
        this.names = names;
        this.filter = filter;
        this.notes = notes;
        csv = Cells.writer(out, HEADER);
    }

    /** Throws unless the replica has reached a mark, and has the same events there. */
    public static void requireReached(Replica replica, Mark mark) {
        try (var blocks = Blocks.near(replica, mark.position(), unused -> {})) {
            mark.seek(replica, blocks, () -> {});
        }
    }

    public long busts() {
        return busts;
    }

    /** Of trades, whether or not they were busted later. */
    public long count() {
        return count;
    }

    /** Writes a shard's trades after a mark, and returns the mark at its end. */
    public Mark write(Replica replica, Mark after) throws IOException {
        return write(replica, after, false);
    }

    /** The same, and if asked, then the trades that the folder doesn't show to be final. The mark lies before those. */
    public Mark write(Replica replica, Mark after, boolean withUnconfirmed) throws IOException {
        Mark end = after;
        try (var blocks = Blocks.near(replica, after.position() + 1, withUnconfirmed ? unused -> {} : notes)) {
            long timeMicros = 0;
            while (blocks.nextAfter(event)) {
                timeMicros = blocks.timeMicros();
                writeBlock(blocks, after);
                if (blocks.lastCompletePosition() > end.position()) {
                    end = new Mark(replica.shard(), blocks.epoch(), blocks.lastCompletePosition());
                }
            }
            notes.accept(replica + ": read through position " + end.position()
                    + (timeMicros == 0 ? "" : ", stamped " + Cells.time(timeMicros)));
            if (withUnconfirmed) {
                writeUnconfirmed(replica, blocks, end);
            }
        } finally {
            csv.flush();
        }
        return end;
    }

    private void writeUnconfirmed(Replica replica, Blocks blocks, Mark end) {
        long confirmed = count;
        while (blocks.nextUnconfirmed()) {
            writeBlock(blocks, end);
        }
        notes.accept(replica + ": unconfirmed trades after position " + end.position()
                + ", which may or may not have been acked: " + (count - confirmed));
        if (replica.isIncomplete()) {
            notes.accept(replica + " is marked incomplete, or lacks its commit-log, so it may lack later trades");
        }
    }

    private void writeBlock(Blocks blocks, Mark after) {
        if (blocks.timeMicros() < filter.fromMicros || blocks.timeMicros() >= filter.toMicros) {
            return;
        }
        event.wrapBlock(blocks.buffer(), blocks.block());
        String time = null;
        while (event.next()) {
            fillNumber = event.kind == EventKind.ACTION ? 0 : fillNumber + (event.kind == EventKind.FILL ? 1 : 0);
            if ((event.kind == EventKind.FILL || event.kind == EventKind.BUST)
                    && event.position > after.position()
                    && (filter.instrument == 0 || filter.instrument == event.action.instrument)) {
                time = time == null ? Cells.time(event.timeMicros) : time;
                writeTrade(time, after.shard());
            }
        }
    }

    private void writeTrade(String time, int shard) {
        boolean isBust = event.kind == EventKind.BUST;
        MarketControl.Bust trade = isBust ? event.bust() : event.bustOfFill(fillNumber - 1);
        MarketControl.Party taker = trade.takerSide() == Side.BUY ? trade.buyer() : trade.seller();
        MarketControl.Party maker = trade.takerSide() == Side.BUY ? trade.seller() : trade.buyer();
        Instrument instrument = names.instrument(trade.instrument());
        csv.writeRecord(
                time,
                symbols.computeIfAbsent(instrument.id(), unused -> Cells.text(instrument.symbol())),
                Long.toString(trade.sequence()),
                Integer.toString(trade.index() + 1),
                instrument.tick().format(trade.price()),
                (isBust ? "-" : "") + instrument.lot().format(trade.quantity()),
                Cells.word(trade.takerSide()),
                names.firmOf(maker.session()),
                Integer.toString(maker.account()),
                Cells.text(maker.id()),
                Long.toString(maker.orderId()),
                names.firmOf(taker.session()),
                Integer.toString(taker.account()),
                Cells.text(taker.id()),
                Long.toString(taker.orderId()),
                Integer.toString(shard),
                Integer.toString(event.epoch),
                Long.toString(event.position));
        if (isBust) {
            busts++;
        } else {
            count++;
        }
    }
}
