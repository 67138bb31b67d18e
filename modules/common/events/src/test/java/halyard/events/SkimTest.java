package halyard.events;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.BookChange;
import halyard.orders.Fill;
import halyard.orders.Result;
import halyard.orders.Trail;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class SkimTest {
    private static final int ACTIONS = 20_000;

    private final SplittableRandom random = new SplittableRandom(7);
    private final EventReader reader = new EventReader();
    private final EventReader skimmer = new EventReader();
    private int skimmed;

    @Test
    void aSkimPassesExactlyTheActionsWithoutFillsOrATrail() {
        var writer = new EventWriter(this::compare);
        writer.begin(1, 1, 0);
        for (int i = 0; i < ACTIONS; i++) {
            Result result = anyResult();
            setAnyTrail(result.trail);
            writer.action(anyAction(), result, anyNumber());
            for (int left = result.fillCount; left > 0; left--) {
                var fill = new Fill();
                fill.price = 1;
                fill.quantity = 1;
                fill.makerFilledQuantity = 1;
                fill.makerId.setText("maker");
                setAnyTrail(fill.makerTrail);
                writer.fill(fill, 1, 1);
            }
        }
        writer.flush();

        assertThat(skimmer.position).isEqualTo(ACTIONS);
        assertThat(skimmed).isBetween(ACTIONS / 2, ACTIONS * 7 / 8);
    }

    private void compare(DirectBuffer block, int length) {
        reader.wrapBlock(block, 0);
        skimmer.wrapBlock(block, 0);
        while (reader.next()) {
            boolean passes = reader.kind == EventKind.ACTION
                    && reader.endsGroup
                    && !reader.result.trail.exists
                    && !reader.result.isExtended();
            assertThat(skimmer.skim()).isEqualTo(passes);
            assertThat(passes || skimmer.next()).isTrue();
            skimmed += passes ? 1 : 0;

            assertThat(skimmer.offset()).isEqualTo(reader.offset());
            assertThat(skimmer.position).isEqualTo(reader.position);
        }
        assertThat(skimmer.skim()).isFalse();
    }

    private Action anyAction() {
        var action = new Action();
        action.kind = ActionKind.values()[random.nextInt(ActionKind.values().length)];
        action.session = random.nextInt(Integer.MAX_VALUE);
        action.account = (int) (anyNumber() & Integer.MAX_VALUE);
        action.instrument = random.nextInt(1, Action.MAX_INSTRUMENT);
        action.clientId.setText("x".repeat(random.nextInt(1, 37)));
        action.refId.setText(Long.toString(anyNumber()));
        action.price = anyNumber();
        action.quantity = anyNumber();
        return action;
    }

    private Result anyResult() {
        var result = new Result();
        result.sequence = anyNumber();
        result.orderId = random.nextLong(result.sequence + 1);
        result.openQuantity = anyNumber();
        result.filledQuantity = anyNumber();
        result.fillCount = random.nextInt(4) == 0 ? 2 : 0;
        if (result.fillCount == 0 && random.nextBoolean()) {
            result.change = random.nextBoolean() ? BookChange.REMOVED : BookChange.RESIZED;
            result.orderPrice = anyNumber();
        }
        return result;
    }

    private void setAnyTrail(Trail trail) {
        trail.exists = random.nextInt(4) == 0;
        trail.value.add(anyNumber(), random.nextInt(1000));
        if (random.nextBoolean()) {
            trail.latestId.setText("y".repeat(random.nextInt(1, 37)));
        }
    }

    private long anyNumber() {
        return random.nextLong() >>> random.nextInt(2, Long.SIZE);
    }
}
