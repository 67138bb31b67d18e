package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.matcher.Spared;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Control;
import halyard.orders.GuardDecision;
import halyard.orders.GuardOrigin;
import halyard.orders.OpenOrder;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.orders.TradingState;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a disconnect takes is the same after a restart, at each step of the way. */
final class GuardScopeTest {
    private static final int SESSION = SessionKey.of(1, 1);

    private final OfflineShard shard = new OfflineShard(event -> {});

    @ParameterizedTest
    @CsvSource({
        "false, true, false, true, false, false",
        "false, false, false, true, false, true",
        "false, false, true, true, false, false",
        "true, false, true, true, false, true",
        "true, true, false, false, true, false"
    })
    void aCheckpointKeepsIt(
            boolean isSharersOrder,
            boolean hasSeenIt,
            boolean isOfHolder,
            boolean isCurrent,
            boolean sparesTied,
            boolean sparesUntied) {
        Action order = TestShard.order(1, "untied", Side.BUY, 1, 10);
        order.session = SESSION;
        order.isShared = isSharersOrder;
        shard.match(1, order::write);
        long asked = shard.state.position - (hasSeenIt ? 0 : 1);
        restart();
        shard.match(
                1,
                new GuardDecision(
                        SESSION,
                        500,
                        isOfHolder ? 3 : 0,
                        asked,
                        isCurrent,
                        -7,
                        true,
                        false,
                        isOfHolder ? new GuardOrigin(1, false, List.of()) : GuardOrigin.OF_SHARER)::write);
        restart();
        shard.match(1, new Control.Disconnect(List.of(SESSION))::write);
        restart();

        var open = new OpenOrder();
        assertThat(shard.state.books.findOpen(order.account, order.instrument, order.clientId, open))
                .isTrue();
        assertThat(open.isUntied).isTrue();
        assertThat(shard.state.sweeps.all())
                .singleElement()
                .extracting(sweep -> sweep.spared())
                .isEqualTo(new Spared(
                        sparesTied ? List.of(SESSION) : List.of(), sparesUntied ? List.of(SESSION) : List.of()));
    }

    @ParameterizedTest
    @CsvSource({"10, false, false", "11, false, false", "20, false, true", "10, true, true"})
    void aReplaceWithTheOptionTiesItsOrderUnlessItIsRefused(long price, boolean isHalted, boolean staysUntied) {
        Action order = TestShard.order(1, "untied", Side.BUY, 2, 10);
        order.timeInForce = TimeInForce.POST;
        Action replace = TestShard.order(1, "replace", Side.BUY, 1, price);
        replace.kind = ActionKind.REPLACE;
        replace.refId.set(order.clientId);
        replace.ties = true;
        order.session = SESSION;
        replace.session = SESSION;
        shard.match(1, order::write);
        shard.match(1, TestShard.order(2, "offer", Side.SELL, 1, 20)::write);
        if (isHalted) {
            shard.match(1, new Setting.Trading(1, TradingState.HALTED)::write);
        }

        shard.match(1, replace::write);

        var open = new OpenOrder();
        assertThat(shard.state.books.findOpen(order.account, order.instrument, order.clientId, open))
                .isTrue();
        assertThat(open.isUntied).isEqualTo(staysUntied);
    }

    private void restart() {
        shard.beginCheckpoint();
        for (int loaded = shard.checkpointsLoaded; loaded == shard.checkpointsLoaded; ) {
            shard.match(1, new Control.EndSweep(0)::write);
        }
    }
}
