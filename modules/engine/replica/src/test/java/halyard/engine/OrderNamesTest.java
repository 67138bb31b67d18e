package halyard.engine;

import static halyard.engine.TestShard.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Generation;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.shardprotocol.Naming;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A primary says which order an amendment names. The orders a and z rest. */
class OrderNamesTest {
    /** Where the IDs that were sent so far have got to. */
    enum Age {
        UNMATCHED,
        MATCHED,
        ON_DISK
    }

    /** The count wraps round after the first orders. */
    private static final int FIRST_TAG = Action.MAX_ATTEMPT_TAG - 2;

    private final FakeWorld world = new FakeWorld(1);
    private final TestShard shard = new TestShard(world, TestShard.emptyDisks(world), ReplicaSettings.tiny());
    private ShardLink link = shard.connect(shard.primary());
    private int count;

    OrderNamesTest() {
        link.follow();
        link.generation = 1;
        send(order("a"));
        send(order("z"));
    }

    @ParameterizedTest
    @EnumSource
    void anAmendmentBehindItsOrdersNewMeansThatOrder(Age age) {
        link.submit(replace("binary", "a"));
        send(replace("text", "binary"));
        reach(age);

        assertThat(openAfterCancel(named("text"))).containsExactly("z");
    }

    @ParameterizedTest
    @EnumSource
    void soDoesOneThatCameAfterItsOrderHadEnded(Age age) {
        send(amendment(ActionKind.CANCEL, "ended", "a"));
        link.submit(replace("late", "a"));
        reach(age);

        assertThat(openAfterCancel(rooted("late", "z"))).containsExactly("z");
    }

    @ParameterizedTest
    @EnumSource
    void oneThatMetNoOrderLeadsNowhereWhoeverTakesTheIdThatItNamed(Age age) {
        send(replace("b", "failed"));
        send(order("failed"));
        reach(age);

        assertThat(openAfterCancel(named("b"))).containsExactly("a", "z", "failed");
        assertThat(link.matched).endsWith("cancel");
    }

    @ParameterizedTest
    @EnumSource
    void norDoesABinaryOneThatNamedAnotherAmendment(Age age) {
        link.submit(replace("b", "a"));
        link.submit(replace("c", "b"));
        reach(age);

        assertThat(openAfterCancel(named("c"))).containsExactly("a", "z");
    }

    @ParameterizedTest
    @EnumSource
    void aReferenceThatTheSessionSentBeforeDecides(Age age) {
        send(replace("b", "a"));
        reach(age);

        assertThat(openAfterCancel(rooted("b", "z"))).containsExactly("z");
    }

    @ParameterizedTest
    @EnumSource
    void otherwiseTheRootDoes(Age age) {
        send(replace("b", "a"));
        reach(age);

        assertThat(openAfterCancel(rooted("shed", "b"))).containsExactly("z");
    }

    @ParameterizedTest
    @EnumSource
    void evenIfAnotherSessionHasResentTheReferenceOrACopyWasRefused(Age age) {
        sendAsAnotherSession(replace("resent", "a"));
        sendAsAnotherSession(replace("refused", "shed"));
        sendAsAnotherSession(order("shed"));
        reach(age);
        link.submit(amendment(ActionKind.CANCEL, "first", "resent"), rooted("resent", "a"));

        assertThat(openAfterCancel(rooted("refused", "z"))).containsExactly("shed");
    }

    @ParameterizedTest
    @EnumSource
    void aReferenceThatAnotherSessionGaveToAnotherOrderTouchesNeither(Age age) {
        sendAsAnotherSession(replace("b", "z"));
        reach(age);

        assertRefused(rooted("b", "a"), "a", "z");
    }

    @ParameterizedTest
    @EnumSource
    void norDoesOneThatItsOwnSessionReusedAfterTheRequest(Age age) {
        Naming naming = rooted("b", "a");
        send(replace("b", "z"));
        reach(age);

        assertRefused(naming, "a", "z");
    }

    @ParameterizedTest
    @EnumSource
    void aRootThatWentToAnOrderAfterItWasNamedIsNotFollowed(Age age) {
        Naming naming = rooted("shed", "failed");
        send(order("failed"));
        naming.ownTag = nextTag();
        reach(age);

        assertRefused(naming, "a", "z", "failed");
    }

    @ParameterizedTest
    @EnumSource
    void norIsOneThatAnotherSessionTook(Age age) {
        sendAsAnotherSession(order("failed"));
        reach(age);

        assertRefused(rooted("shed", "failed"), "a", "z", "failed");
    }

    @Test
    void norOneThatALaterConnectionTook() {
        Naming naming = rooted("shed", "failed");
        link.generation++;
        count = 0;
        send(order("failed"));

        assertRefused(naming, "a", "z", "failed");
    }

    @Test
    void norOneThatASharerOfTheSessionTook() {
        link.generation = Generation.NONE;
        send(order("failed"));
        link.generation = 1;

        assertRefused(rooted("shed", "failed"), "a", "z", "failed");
    }

    @Test
    void norOneThatACancelTookWhichMayBeAnyConnections() {
        send(amendment(ActionKind.CANCEL, "failed", "z"));

        assertRefused(rooted("shed", "failed"), "a");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatAnEarlierConnectionSentIsEarlierWhateverItsTag(boolean hasActed) {
        count += 1000;
        send(replace("b", "a"));
        link.generation++;
        count = 0;
        if (hasActed) {
            send(order("y"));
        }

        assertThat(openAfterCancel(rooted("shed", "b"))).contains("z").doesNotContain("a");
    }

    @Test
    void aConnectionsFirstActionIsItsOwn() {
        send(order("y"));
        link.generation++;
        Naming naming = rooted("b", "a");
        send(replace("b", "z"));

        assertRefused(naming, "a", "z", "y");
    }

    @ParameterizedTest
    @EnumSource
    void aCancelReservesTheRootOfAnOrderThatHasYetToCome(Age age) {
        send(replace("b", "late"));
        reach(age);
        openAfterCancel(rooted("b", "late"));

        send(order("late"));

        assertThat(openOrders()).containsExactly("a", "z");
        assertThat(link.matched).endsWith("cancel", "late");
    }

    @Test
    void butNotOneThatItsConnectionHasGivenAgain() {
        Naming naming = rooted("shed", "reused");
        naming.rootIsReused = true;
        assertRefused(naming, "a", "z");

        send(order("reused"));

        assertThat(openOrders()).containsExactly("a", "z", "reused");
    }

    @ParameterizedTest
    @EnumSource
    void aRootThatWillNeverMeanAnOrderIsNotAmbiguousForBeingSentAgain(Age age) {
        send(replace("stray", "failed"));
        send(replace("b", "stray"));
        reach(age);
        Naming naming = rooted("b", "stray");
        naming.rootIsReused = true;

        assertThat(openAfterCancel(naming)).containsExactly("a", "z");
        assertThat(link.matched).endsWith("cancel");
    }

    @Test
    void aReplaceReachesOnlyTheOrderThatItWasCheckedAgainst() {
        Naming ofAnother = named("a");
        ofAnother.checked.setText("z");
        Naming ofNone = named("a");
        ofNone.checkedNoOrder = true;
        link.submit(replace("b", "a"), ofNone);

        assertRefused(ofAnother, "a", "z");
        assertThat(link.rejected).hasSize(1);
        assertThat(link.matched).doesNotContain("b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " is of middling size", " is an ID that is very long indeed!"})
    void aPipelineNeedsNoMatcher(String padding) {
        shard.loops.get(shard.primary().ordinal()).stallSpawned(50 * MS);
        send(order(0 + padding));
        send(replace(1 + padding, 0 + padding));
        for (int i = 2; i < 5; i++) {
            Naming naming = rooted(i - 1 + padding, 0 + padding);
            Action replace = replace(i + padding, i - 1 + padding);
            replace.attemptTag = naming.ownTag;
            link.submit(replace, naming);
        }
        sendAsAnotherSession(order("of-another-session"));

        assertThat(openAfterCancel(rooted(4 + padding, 0 + padding))).containsExactly("a", "z", "of-another-session");
        assertThat(link.matched).endsWith(4 + padding, "of-another-session", "cancel");
    }

    @Test
    void norDoesACancelBehindAShedReplaceSoItHoldsNoOrderUp() {
        shard.loops.get(shard.primary().ordinal()).stallSpawned(50 * MS);
        send(order("y"));
        link.submit(amendment(ActionKind.CANCEL, "cancel", "shed"), rooted("shed", "y"));
        send(order("next"));
        sendAsAnotherSession(order("of-another-session"));

        assertThat(openOrders()).containsExactly("a", "z", "next", "of-another-session");
        assertThat(link.matched).endsWith("y", "cancel", "next", "of-another-session");
    }

    @Test
    void whatIsSequencedWhileTheMatcherIsAskedCounts() {
        Action knownToTheMatcher = order("y");
        knownToTheMatcher.attemptTag = nextTag();
        link.submit(knownToTheMatcher);
        reach(Age.MATCHED);
        shard.loops.get(shard.primary().ordinal()).stallSpawned(MS);
        link.submit(amendment(ActionKind.CANCEL, "cancel", "b"), rooted("b", "y"));
        Action reuse = replace("b", "z");
        reuse.session++;
        link.submit(reuse);

        assertThat(openOrders()).containsExactly("a", "z", "y");
        assertThat(link.ambiguous).isOne();
    }

    @ParameterizedTest
    @EnumSource
    void aClientsOwnTagShowsWhichUseOfTheRootWasNamed(Age age) {
        sendWithClientTag(order("root"), 700);
        reach(age);
        Naming naming = rooted("shed", "root");
        naming.rootClientTag = 700;

        assertThat(openAfterCancel(naming)).containsExactly("a", "z");
    }

    @Test
    void aUseWithAnotherTagThatCameAfterTheRequestWasReadDoesNot() {
        sendWithClientTag(order("root"), 701);
        Naming naming = rooted("shed", "root");
        naming.rootClientTag = 700;
        naming.readPosition = 1;

        assertRefused(naming, "a", "z", "root");
    }

    @Test
    void norDoesOneThatTheConnectionSawComeAfterTheRootWasNamed() {
        sendWithClientTag(order("root"), 700);
        Naming naming = rooted("shed", "root");
        naming.rootIsReused = true;
        naming.readPosition = Long.MAX_VALUE;

        assertRefused(naming, "a", "z", "root");
    }

    @Test
    void norDoesASuccessorsWhateverItsTagAndPosition() {
        Naming naming = rooted("shed", "root");
        naming.rootClientTag = 700;
        naming.readPosition = Long.MAX_VALUE;
        link.generation++;
        sendWithClientTag(order("root"), 700);

        assertRefused(naming, "a", "z", "root");
    }

    private void reach(Age age) {
        if (age != Age.UNMATCHED) {
            world.runFor(100 * MS);
        }
        if (age == Age.ON_DISK) {
            shard.trade(
                    IntStream.range(0, 10_000).mapToObj(OrderNamesTest::filler).toList());
            world.runFor(5000 * MS);
            long generation = link.generation;
            link = shard.connect(shard.primary());
            link.generation = generation;
            link.follow();
        }
    }

    private List<String> openAfterCancel(Naming naming) {
        link.submit(amendment(ActionKind.CANCEL, "cancel", "as-it-was-given"), naming);
        return openOrders();
    }

    private List<String> openOrders() {
        world.runFor(200 * MS);
        return link.openOrders().stream().map(order -> order.split(", ", -1)[3]).toList();
    }

    private static Naming named(String id) {
        return Naming.of(ClientId.of(id));
    }

    /** Its root counts as named just now, and it as the request after that. */
    private void sendWithClientTag(Action action, int tag) {
        action.attemptTag = tag;
        link.submit(action, Naming.of(action.refId));
    }

    private Naming rooted(String id, String root) {
        Naming naming = named(id);
        naming.root.setText(root);
        naming.session = order(id).session;
        naming.generation = link.generation;
        naming.oldestTag = FIRST_TAG;
        naming.rootTag = nextTag();
        naming.ownTag = nextTag();
        return naming;
    }

    private void send(Action action) {
        action.attemptTag = nextTag();
        link.submit(action, Naming.of(action.refId));
    }

    private void sendAsAnotherSession(Action action) {
        action.session++;
        send(action);
    }

    private int nextTag() {
        return (FIRST_TAG - 1 + count++) % Action.MAX_ATTEMPT_TAG + 1;
    }

    private void assertRefused(Naming naming, String... open) {
        assertThat(openAfterCancel(naming)).containsExactlyInAnyOrder(open);
        assertThat(link.ambiguous).isOne();
        assertThat(link.matched).doesNotContain("cancel");
    }

    private static Action order(String id) {
        return TestShard.order(1, id, Side.BUY, 1, 100);
    }

    private static Action filler(int number) {
        Action order = order("filler-" + number);
        order.session += 2;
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
