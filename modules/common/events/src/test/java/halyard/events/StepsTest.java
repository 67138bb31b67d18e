package halyard.events;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.BustedOrders;
import halyard.orders.ClientId;
import halyard.orders.Control;
import halyard.orders.Cut;
import halyard.orders.EncodedLists;
import halyard.orders.Fill;
import halyard.orders.MarketControl;
import halyard.orders.Notice;
import halyard.orders.OrderDetails;
import halyard.orders.OrderTerms;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.StepKind;
import halyard.orders.Trail;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class StepsTest {
    private static final ClientId LONGEST_ID = ClientId.of("~".repeat(ClientId.MAX_TEXT_LENGTH));
    private static final long LARGE = Long.MAX_VALUE;
    private static final int GROUPS = 20_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<String> written = new ArrayList<>();
    private final List<String> read = new ArrayList<>();
    private final EventReader reader = new EventReader();
    private final EventWriter writer = new EventWriter(this::onBlock);

    @Test
    void theLongestStepsFitWhereverABlockEndsAndEachGroupKeepsOnePosition() {
        writer.begin(1, 1, 0);
        for (int position = 1; position <= GROUPS; position++) {
            for (int left = random.nextInt(4); left >= 0; left--) {
                boolean asOneAnswer = left > 0 && random.nextBoolean();
                written.add(position + " " + writeAny() + " " + (left == 0) + " " + !asOneAnswer);
                if (left > 0) {
                    writer.continueGroup(asOneAnswer);
                }
            }
        }
        writer.flush();

        assertThat(read).isEqualTo(written);
    }

    private void onBlock(DirectBuffer block, int length) {
        assertThat(EventBlock.continuesGroup(block, 0)).isEqualTo(reader.position > 0 && !reader.endsGroup);
        for (reader.wrapBlock(block, 0); reader.next(); ) {
            if (reader.endsStep) {
                read.add(reader.position + " " + reader.kind + " " + reader.endsGroup + " " + reader.endsAnswer);
            }
        }
        assertThat(reader.offset()).isEqualTo(length);
        assertThat(EventBlock.lastCompletePosition(block, 0)).isEqualTo(reader.position - (reader.endsGroup ? 0 : 1));
    }

    /** Returns the kind of its last event. */
    private EventKind writeAny() {
        var party = new MarketControl.Party(Integer.MAX_VALUE, Integer.MAX_VALUE, LONGEST_ID, LARGE);
        var bust = new MarketControl.Bust(
                Action.MAX_INSTRUMENT,
                LARGE,
                Integer.MAX_VALUE,
                LARGE,
                3,
                Action.MAX_PRICE,
                Action.MAX_QUANTITY,
                Side.SELL,
                party,
                party,
                Integer.MAX_VALUE);
        assertThat(EncodedLists.encode(List.of(bust), Control::write).length)
                .isLessThanOrEqualTo(MarketControl.MAX_ENCODED_LENGTH);
        EventKind kind = EventKind.values()[random.nextInt(1, EventKind.values().length)];
        switch (kind) {
            case BUST ->
                writer.bust(
                        bust, LARGE, random.nextBoolean() ? null : new BustedOrders(null, null), LARGE, LARGE, LARGE);
            case CONTROL ->
                writer.control(
                        random.nextBoolean()
                                ? bust
                                : new Notice.Delisting(1, random.nextLong(LARGE) >> random.nextInt(63)));
            default -> writeStep(kind);
        }
        return kind;
    }

    private void writeStep(EventKind last) {
        Action action = longestAction();
        var result = new Result();
        result.outcome = Outcome.REFUSED_TOO_MANY;
        result.sequence = LARGE;
        result.orderId = 1;
        result.openQuantity = Action.MAX_QUANTITY;
        result.filledQuantity = Action.MAX_QUANTITY;
        result.filledBefore = Action.MAX_QUANTITY;
        result.orderPrice = Action.MAX_PRICE;
        result.cancelledQuantity = Action.MAX_QUANTITY;
        result.fillCount = last == EventKind.FILL ? 1 : 0;
        result.cutCount = last == EventKind.CUT ? 1 : 0;
        lengthen(result.trail, result.details);
        result.value.set(result.trail.value);
        writer.step(StepKind.OFFER, action, result, LARGE);
        if (last == EventKind.FILL) {
            var fill = new Fill();
            fill.price = Action.MAX_PRICE;
            fill.quantity = Action.MAX_QUANTITY / 2;
            fill.makerOrderId = LARGE;
            fill.makerAccount = Integer.MAX_VALUE;
            fill.makerSession = Integer.MAX_VALUE;
            fill.makerId.set(LONGEST_ID);
            fill.makerOpenQuantity = Action.MAX_QUANTITY;
            fill.makerFilledQuantity = Action.MAX_QUANTITY;
            lengthen(fill.makerTrail, fill.makerDetails);
            writer.fill(fill, LARGE, Integer.MAX_VALUE, LARGE, LARGE);
        } else if (last == EventKind.CUT) {
            var cut = new Cut();
            cut.order.clientId.set(LONGEST_ID);
            cut.order.orderId = LARGE / 2;
            cut.order.priority = LARGE;
            cut.order.price = Action.MAX_PRICE;
            cut.quantity = Action.MAX_QUANTITY;
            lengthen(cut.order.trail, cut.order.details);
            writer.cut(cut, LARGE);
        }
    }

    private static Action longestAction() {
        var action = new Action();
        action.kind = ActionKind.REPLACE;
        action.session = Integer.MAX_VALUE;
        action.account = Integer.MAX_VALUE;
        action.instrument = Action.MAX_INSTRUMENT;
        action.clientId.set(LONGEST_ID);
        action.refId.set(LONGEST_ID);
        action.price = Action.MAX_PRICE;
        action.quantity = Action.MAX_QUANTITY;
        var terms = new OrderTerms();
        terms.stopPrice = Action.MAX_PRICE;
        action.setTerms(terms);
        // The sequencer puts a guard in the same room.
        int guardLength =
                Setting.encode(List.of(new Setting.Guard(Integer.MAX_VALUE, Setting.Guard.MAX_GRACE_MS))).length;
        assertThat(EncodedLists.encode(List.of(action), Action::write).length + guardLength)
                .isLessThanOrEqualTo(Action.MAX_ENCODED_LENGTH);
        return action;
    }

    private static void lengthen(Trail trail, OrderDetails details) {
        trail.exists = true;
        trail.latestId.set(LONGEST_ID);
        trail.value.add(Action.MAX_PRICE, Action.MAX_QUANTITY);
        details.exists = true;
        details.price = Action.MAX_PRICE;
        details.priority = LARGE;
        details.reserve = Action.MAX_QUANTITY;
        details.shownBefore = Action.MAX_QUANTITY;
        details.terms.stopPrice = Action.MAX_PRICE;
        details.terms.peak = Action.MAX_QUANTITY;
        details.terms.expiresMicros = LARGE - 1;
    }
}
