package halyard.engine;

import static halyard.engine.TestShard.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.shardprotocol.NameList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A primary resolves the names of amendments. The orders a and z rest. */
class OrderNamesTest {
    /** Where the IDs that were sent so far have got to. */
    enum Age {
        UNMATCHED,
        MATCHED,
        ON_DISK
    }

    private final FakeWorld world = new FakeWorld(1);
    private final TestShard shard = new TestShard(world, TestShard.emptyDisks(world), ReplicaSettings.tiny());
    private ShardLink link = shard.connect(shard.primary());

    OrderNamesTest() {
        link.follow();
        link.submit(order("a"));
        link.submit(order("z"));
    }

    @ParameterizedTest
    @EnumSource
    void aNameThatIsSequencedDecides(Age age) {
        link.submit(replace("b", "a"), names("a"));
        reach(age);

        assertThat(openAfterCancel(names("b", "z"))).containsExactly("z");
    }

    @ParameterizedTest
    @EnumSource
    void otherwiseTheLastDoes(Age age) {
        link.submit(replace("b", "a"));
        link.submit(replace("c", "b"), names("b"));
        reach(age);

        assertThat(openAfterCancel(namedAt(0, NameList.UNDATED, "unused", "c", "unused-too", "b", "a")))
                .containsExactly("z");
    }

    @ParameterizedTest
    @EnumSource
    void aNameBetweenThatLeadsElsewhereLeavesBothOrders(Age age) {
        link.submit(replace("b", "z"), names("z"));
        reach(age);

        assertThat(openAfterCancel(namedAt(0, NameList.UNDATED, "unused", "b", "a")))
                .containsExactly("a", "z");
        assertThat(link.ambiguous).isOne();
    }

    @ParameterizedTest
    @EnumSource
    void soDoesAFirstNameThatWasSequencedAfterTheRequestCame(Age age) {
        link.submit(replace("b", "z"), names("z"));
        reach(age);

        assertThat(openAfterCancel(namedAt(0, NameList.UNDATED, "b", "a"))).containsExactly("a", "z");
        assertThat(link.ambiguous).isOne();
    }

    @ParameterizedTest
    @EnumSource
    void amendmentsThatWereJournaledAsTheyCameAreFollowedLinkByLink(Age age) {
        link.submit(replace("replaced", "a"));
        link.submit(replace("refused", "replaced"));
        link.submit(replace("refused-too", "refused"));
        reach(age);

        assertThat(openAfterCancel(names("refused-too"))).containsExactly("z");
    }

    @ParameterizedTest
    @EnumSource
    void butNotToAnAmendmentThatTookTheIdLater(Age age) {
        link.submit(replace("b", "failed"), names("failed"));
        link.submit(replace("failed", "z"), names("z"));
        reach(age);

        assertThat(openAfterCancel(names("b"))).containsExactly("a", "z");
        assertThat(link.ambiguous).isOne();
    }

    @ParameterizedTest
    @EnumSource
    void anAmendmentThatCameBeforeItsOrderNamesIt(Age age) {
        link.submit(replace("b", "late"), names("late"));
        reach(age);
        link.submit(order("late"));

        assertThat(openAfterCancel(names("b"))).containsExactly("a", "z");
    }

    @ParameterizedTest
    @EnumSource
    void aCancelReservesTheFirstIdOfAnOrderThatHasYetToCome(Age age) {
        link.submit(replace("b", "late"), names("late"));
        reach(age);
        openAfterCancel(names("b"));

        link.submit(order("late"));

        assertThat(openOrders()).containsExactly("a", "z");
        assertThat(link.matched).endsWith("cancel", "late");
    }

    @Test
    void aPositionShowsThatANameWasInTimeWhateverTheClocksSay() {
        link.submit(replace("b", "z"), names("z"));

        assertThat(openAfterCancel(namedAt(1000, NameList.UNDATED, "unused", "b", "a")))
                .containsExactly("a");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theGatewaysMonotonicClockDecidesWhetherAUseWasInTime(boolean isNamedFirst) {
        reach(Age.MATCHED);
        link.ping();
        link.submit(order("before"));
        world.runFor(5 * MS);
        long beforeNs = link.loop.nanoTime();
        shard.loops.get(shard.primary().ordinal()).jumpWallClock(isNamedFirst ? -3_000_000 : 3_000_000);
        link.submit(replace("b", "z"), names("z"));
        world.runFor(2 * MS);

        NameList names = namedAt(0, isNamedFirst ? beforeNs : link.loop.nanoTime(), "b", "a");
        assertThat(openAfterCancel(names).contains("z")).isEqualTo(isNamedFirst);
        assertThat(link.ambiguous).isEqualTo(isNamedFirst ? 1 : 0);
    }

    @Test
    void aReuseJustAfterTheNamingIsNotFollowedHoweverUnevenTheLink() {
        long namedNs = nameAndThenReuseOverAnUnevenLink();

        assertThat(openAfterCancel(namedAt(0, namedNs, "b", "a"))).containsExactly("a", "z");
        assertThat(link.ambiguous).isOne();
    }

    @Test
    void anEstimateWillDoIfTheChainLeadsToNoOtherOrder() {
        long namedNs = nameAndThenReuseOverAnUnevenLink();

        assertThat(openAfterCancel(namedAt(0, namedNs, "b", "failed-elsewhere")))
                .containsExactly("a");
    }

    @Test
    void aChainThatWasSentAgainElsewhereLeadsToItsOrder() {
        link.submit(replace("b", "a"), names("a"));
        link.submit(replace("c", "b"), names("b"));

        assertThat(openAfterCancel(namedAt(0, NameList.UNDATED, "c", "b"))).containsExactly("z");
    }

    @Test
    void soDoesOneWhoseCopyMetNoOrder() {
        link.submit(replace("c", "failed"), names("failed"));

        assertThat(openAfterCancel(namedAt(0, NameList.UNDATED, "c", "failed", "a")))
                .containsExactly("z");
    }

    @Test
    void evenIfItsListHasSinceLostTheIdThatTheCopyNamed() {
        link.submit(replace("c", "failed"), names("failed"));
        link.submit(replace("d", "a"), names("a"));

        assertThat(openAfterCancel(namedAt(0, NameList.UNDATED, "d", "c", "a"))).containsExactly("z");
    }

    @Test
    void butNotToALateOrderAtWhichItsListEndsEarly() {
        link.submit(replace("c", "failed"), names("failed"));
        NameList names = namedAt(0, NameList.UNDATED, "c", "failed", "z");
        names.root.setText("a");

        assertThat(openAfterCancel(names)).containsExactly("a", "z");
    }

    @ParameterizedTest
    @EnumSource
    void aFirstNameThatLeadsToTheRootIsARivalsIfTheChainHadLedElsewhere(Age age) {
        link.submit(replace("c", "a"), names("a"));
        reach(age);
        NameList names = namedAt(0, NameList.UNDATED, "c", "z", "a");
        names.root.setText("a");

        assertThat(openAfterCancel(names)).containsExactly("a", "z");
        assertThat(link.ambiguous).isOne();
    }

    @ParameterizedTest
    @EnumSource
    void butNotIfTheMiddleIdWasTakenAfterwards(Age age) {
        link.submit(replace("c", "a"), names("a"));
        link.submit(order("b"));
        reach(age);
        NameList names = namedAt(0, NameList.UNDATED, "c", "b", "a");
        names.root.setText("a");

        assertThat(openAfterCancel(names)).containsExactlyInAnyOrder("b", "z");
    }

    @Test
    void ringsAreAnswered() {
        link.submit(replace("x", "y"));
        link.submit(replace("y", "x"));
        link.submit(replace("self", "self"));
        link.submit(replace("of-self", "self"), names("self"));

        assertThat(openAfterCancel(names("y"))).containsExactly("a", "z");
        assertThat(link.ambiguous).isOne();
        assertThat(link.matched).endsWith("of-self");
    }

    @Test
    void aListThatIsCutOrLeadsToAnUnexpectedOrderIsRejected() {
        NameList cut = namedAt(0, NameList.UNDATED, "unused", "a");
        cut.isCut = true;
        NameList unexpected = names("a");
        unexpected.expected.setText("z");

        openAfterCancel(cut);

        assertThat(openAfterCancel(unexpected)).containsExactly("a", "z");
        assertThat(link.rejected).hasSize(2);
    }

    @Test
    void aPipelineOfLongIdsNeedsNoMatcher() {
        shard.loops.get(shard.primary().ordinal()).stallSpawned(50 * MS);
        List<String> ids = IntStream.range(0, 5)
                .mapToObj(i -> i + " is an ID that is very long indeed!")
                .toList();
        link.submit(order(ids.get(0)));
        for (int i = 1; i < ids.size(); i++) {
            link.submit(replace(ids.get(i), ids.get(i - 1)), names(ids.get(i - 1)));
        }
        link.submit(TestShard.order(2, "of-another-session", Side.BUY, 1, 100));

        assertThat(openAfterCancel(names(ids.get(4)))).containsExactly("a", "z", "of-another-session");
        assertThat(link.matched).endsWith(ids.get(4), "of-another-session", "cancel");
    }

    @Test
    void whatIsSequencedWhileTheMatcherIsAskedCounts() {
        link.submit(replace("b", "late"));
        reach(Age.MATCHED);
        shard.loops.get(shard.primary().ordinal()).stallSpawned(MS);
        link.submit(amendment(ActionKind.CANCEL, "cancel", "b"), names("b"));
        Action reuse = replace("late", "z");
        reuse.session++;
        link.submit(reuse);

        assertThat(openOrders()).containsExactly("a", "z");
        assertThat(link.ambiguous).isOne();
    }

    private long nameAndThenReuseOverAnUnevenLink() {
        reach(Age.MATCHED);
        link = shard.connect(shard.primary());
        link.delayNs = 40 * MS;
        link.follow();
        link.tellClock();
        long namedNs = link.loop.nanoTime();
        world.runFor(5 * MS);
        link.submit(replace("b", "z"), names("z"));
        world.runFor(30 * MS);
        return namedNs;
    }

    private void reach(Age age) {
        if (age != Age.UNMATCHED) {
            world.runFor(100 * MS);
        }
        if (age == Age.ON_DISK) {
            shard.trade(
                    IntStream.range(0, 10_000).mapToObj(OrderNamesTest::filler).toList());
            world.runFor(5000 * MS);
            link = shard.connect(shard.primary());
            link.follow();
        }
    }

    private List<String> openAfterCancel(NameList names) {
        link.submit(amendment(ActionKind.CANCEL, "cancel", "as-it-was-given"), names);
        return openOrders();
    }

    private List<String> openOrders() {
        world.runFor(200 * MS);
        return link.openOrders().stream().map(order -> order.split(", ", -1)[3]).toList();
    }

    private static NameList names(String... ids) {
        var names = new NameList();
        List.of(ids).forEach(id -> names.add(ClientId.of(id)));
        return names;
    }

    private static NameList namedAt(long position, long namedNs, String... ids) {
        var names = new NameList();
        List.of(ids).forEach(id -> names.add(ClientId.of(id), position, namedNs));
        return names;
    }

    private static Action order(String id) {
        return TestShard.order(1, id, Side.BUY, 1, 100);
    }

    private static Action filler(int number) {
        Action order = order("filler-" + number);
        order.timeInForce = TimeInForce.IOC;
        return order;
    }

    private static Action replace(String id, String named) {
        return amendment(ActionKind.REPLACE, id, named);
    }

    private static Action amendment(ActionKind kind, String id, String named) {
        Action action = order(id);
        action.kind = kind;
        action.refId.setText(named);
        return action;
    }
}
