package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventKind;
import halyard.orders.AccountRanges;
import halyard.orders.Action;
import halyard.orders.ByteWriter;
import halyard.orders.Directory;
import halyard.orders.DirectoryChange;
import halyard.orders.FeatureLevel;
import halyard.orders.MarketControl.Bust;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Side;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;

/** The bust of a trade whose maker's account was withdrawn, as the command makes it and as its event has it. */
class UnheardFillTest {
    private static final String AS_OF_0_3_0 = "700a01020006006405010181800401610102818004016102";

    @Test
    void beforeItsLevelItHasTheBytesThatTheReleaseBeforeReads() {
        assertThat(bustsAt(FeatureLevel.SEALED_ACCOUNTS - 1))
                .map(UnheardFillTest::hexOf)
                .containsExactly(AS_OF_0_3_0, AS_OF_0_3_0);
    }

    @Test
    void fromThenOnItSaysThatTheMakerDidNotHearTheFill() {
        assertThat(bustsAt(FeatureLevel.SEALED_ACCOUNTS))
                .hasSize(2)
                .allMatch(bust -> !bust.buyer().heardFill() && bust.seller().heardFill());
    }

    @Test
    void butOneThatIsMadeAfterTheUpgradeTellsBoth() {
        Bust ofWithheldFill = bustsAt(FeatureLevel.SEALED_ACCOUNTS).get(0);

        assertThat(ofWithheldFill.forLevel(FeatureLevel.OLDEST_PEER).buyer().heardFill())
                .isTrue();
    }

    private static List<Bust> bustsAt(int level) {
        var busts = new ArrayList<Bust>();
        var shard = new OfflineShard(level, event -> {
            if (event.kind == EventKind.FILL) {
                busts.add(event.bustOfFill(0).forLevel(level));
            } else if (event.kind == EventKind.BUST) {
                busts.add(event.bust());
            }
        });
        var directory = new Directory();
        directory.append(new DirectoryChange.Grant(new Setting.Accounts(1, "one", 1, 9)));
        directory.append(new DirectoryChange.Complete(0));
        directory.append(new DirectoryChange.Withdraw(1, new AccountRanges.Range(1, 1)));
        directory.changesAfter(0).forEach(change -> shard.match(1, change::write));
        for (Side side : Side.values()) {
            Action order = TestShard.order(1 + side.ordinal(), "a", side, 5, 100);
            order.session = SessionKey.of(1, 1);
            shard.match(1, order::write);
        }
        shard.match(1, busts.get(0)::write);
        return busts;
    }

    private static String hexOf(Bust bust) {
        var bytes = new ExpandableArrayBuffer();
        ByteWriter out = new ByteWriter().wrap(bytes, 0);
        bust.write(out);
        return HexFormat.of().formatHex(bytes.byteArray(), 0, out.offset());
    }
}
