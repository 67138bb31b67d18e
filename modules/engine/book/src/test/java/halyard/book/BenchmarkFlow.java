package halyard.book;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.BookChange;
import halyard.orders.ClientId;
import halyard.orders.Result;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.agrona.collections.IntArrayList;

/**
 * The flow that exchange-core's book was timed on: 45% new, 40% cancel, 10% move and 5% ioc, at an exponential distance
 * from a fixed mid. One book holds about 10,000 orders and takes 35% of the actions, and the others hold about 100. It
 * is played into books as it is made, so that every cancel and move names an open order.
 */
final class BenchmarkFlow {
    private static final int MID = 100_000;
    private static final int ACCOUNTS = 1_800_000;
    private static final byte NEW = 0;
    private static final byte CANCEL = 1;
    private static final byte MOVE = 2;
    private static final byte IOC = 3;
    private static final ActionKind[] KINDS = {ActionKind.NEW, ActionKind.CANCEL, ActionKind.REPLACE, ActionKind.NEW};
    private static final TimeInForce[] TIMES_IN_FORCE = {
        TimeInForce.GTC, TimeInForce.GTC, TimeInForce.GTC, TimeInForce.IOC
    };
    private static final Side[] SIDES = Side.values();

    private final byte[] kinds;
    private final byte[] sides;
    private final short[] instruments;
    private final short[] quantities;
    private final int[] accounts;
    private final int[] prices;
    /** The order's client ID, which packs into one word. */
    private final long[] names;

    private final int spacing;
    private final long finalHash;

    BenchmarkFlow(int instrumentCount, int length) {
        this(instrumentCount, length, 1);
    }

    /** Every price is a multiple of {@code spacing}. */
    BenchmarkFlow(int instrumentCount, int length, int spacing) {
        this.spacing = spacing;
        kinds = new byte[length];
        sides = new byte[length];
        instruments = new short[length];
        quantities = new short[length];
        accounts = new int[length];
        prices = new int[length];
        names = new long[length];

        var random = new SplittableRandom(1);
        var books = new Books(1);
        var action = new Action();
        var result = new Result();
        var open = new IntArrayList[instrumentCount + 1];
        Arrays.setAll(open, unused -> new IntArrayList());
        int[] places = new int[length];
        for (int i = 0; i < length; i++) {
            int instrument = instrumentCount == 1 || random.nextInt(100) < 35 ? 1 : random.nextInt(2, open.length);
            IntArrayList live = open[instrument];
            int order = draw(i, instrument, live, random);
            read(i, action);
            books.apply(action, result, fill -> {
                if (fill.makerOpenQuantity == 0) {
                    remove((int) fill.makerId.counter(), live, places);
                }
            });
            if (result.change == BookChange.ADDED) {
                places[order] = live.size();
                live.addInt(order);
            } else if (result.change == BookChange.REMOVED) {
                remove(order, live, places);
            }
        }
        finalHash = books.stateHash();
    }

    long finalHash() {
        return finalHash;
    }

    void read(int index, Action action) {
        action.kind = KINDS[kinds[index]];
        action.timeInForce = TIMES_IN_FORCE[kinds[index]];
        action.side = SIDES[sides[index]];
        action.instrument = instruments[index];
        action.account = accounts[index];
        action.price = prices[index];
        action.quantity = quantities[index];
        action.clientId.setWord(0, names[index]);
        action.refId.setWord(0, names[index]);
    }

    /** Returns the index of the new that made the action's order. */
    private int draw(int i, int instrument, IntArrayList live, SplittableRandom random) {
        int depth = instrument == 1 ? 10_000 : 100;
        int dice = random.nextInt(100);
        byte kind = live.size() < depth / 2 || dice < 45 ? NEW : dice < 85 ? CANCEL : dice < 95 ? MOVE : IOC;
        int order = kind == NEW || kind == IOC ? i : live.getInt(random.nextInt(live.size()));
        if (order == i) {
            names[i] = ClientId.of("o" + i).word(0);
            accounts[i] = 1 + random.nextInt(ACCOUNTS);
            sides[i] = (byte) random.nextInt(2);
            quantities[i] = (short) (1 + random.nextInt(kind == NEW ? 100 : live.size() > depth ? 200 : 50));
        }
        int away = kind == IOC ? -100 : 1 + (int) (-20 * Math.log(1 - random.nextDouble()));
        kinds[i] = kind;
        instruments[i] = (short) instrument;
        names[i] = names[order];
        accounts[i] = accounts[order];
        sides[i] = sides[order];
        quantities[i] = quantities[order];
        prices[i] = spacing * (SIDES[sides[i]] == Side.BUY ? MID - away : MID + away);
        return order;
    }

    private static void remove(int order, IntArrayList live, int[] places) {
        places[live.getInt(live.size() - 1)] = places[order];
        live.fastUnorderedRemove(places[order]);
    }
}
