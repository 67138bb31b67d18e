package halyard.costs;

import java.util.Arrays;
import java.util.List;

/** A few milliseconds' work, which the two builds do one after the other. */
enum Slice {
    GATEWAY_BATCHES(Shape.GATEWAYS, 8, Shape.GATEWAYS.batch),
    LONE_ACTIONS(Shape.GATEWAYS, 64, 1),
    ENGINE_BATCHES(Shape.ENGINE, 48, Shape.ENGINE.batch),
    REPEATS(Shape.ENGINE, 8, Shape.ENGINE.batch);

    final Shape shape;
    private final int batches;
    private final int batch;

    Slice(Shape shape, int batches, int batch) {
        this.shape = shape;
        this.batches = batches;
        this.batch = batch;
    }

    static List<Slice> of(Shape shape) {
        return Arrays.stream(values()).filter(each -> each.shape == shape).toList();
    }

    int actions() {
        return batches * batch;
    }

    long[] sendBy(Trader trader) {
        return this == REPEATS ? trader.sendRepeats(batches, batch) : trader.sendNew(batches, batch);
    }
}
