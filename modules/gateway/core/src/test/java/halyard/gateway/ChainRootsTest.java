package halyard.gateway;

import static halyard.gateway.TestVenue.amend;
import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.FairBudget;
import halyard.gateway.session.ChainRoots;
import halyard.gateway.session.LogonPositions;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Generation;
import halyard.orders.Result;
import halyard.orders.SessionKey;
import halyard.shardprotocol.Naming;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ChainRootsTest {
    private final FairBudget budget = new FairBudget(4 * ChainRoots.MAX_LINKS);
    private long generation = 1;
    private boolean isSharer;
    private final ChainRoots chains = connectionOfFirm(1);

    @Test
    void aChainOfAnyLengthKeepsItsRootAndTheCountOfTheRequestThatNamedIt() {
        Action first = replace("r1", "r0");
        chains.note(first, null);
        shedARun(chains, 2, 3 * ChainRoots.MAX_LINKS);

        Naming naming = ask("r" + 3 * ChainRoots.MAX_LINKS);

        assertThat(naming.root).hasToString("r0");
        assertThat(naming.rootTag).isEqualTo(first.attemptTag);
        assertThat(ask("r" + (2 * ChainRoots.MAX_LINKS + 1)).hasRoot()).isTrue();
        assertThat(ask("r" + 2 * ChainRoots.MAX_LINKS).hasRoot()).isFalse();
    }

    @Test
    void anAckEndsOnlyItsOwnLink() {
        shedARun(chains, 1, 2);

        ack(replace("r1", "r0"), 1);

        assertThat(ask("r1").hasRoot()).isFalse();
        assertThat(ask("r2").root).hasToString("r0");
    }

    @Test
    void aNewUseOfAnIdReplacesItsLinkAndLeavesThoseBehindIt() {
        shedARun(chains, 1, 3);

        chains.note(replace("r1", "other"), null);
        chains.note(order("r2"), null);

        assertThat(ask("r1").root).hasToString("other");
        assertThat(ask("r2").hasRoot()).isFalse();
        assertThat(ask("r3").root).hasToString("r0");
    }

    @Test
    void aRootIsReusedOnlyForTheChainsThatNamedItBefore() {
        chains.note(replace("before", "root"), null);
        chains.note(order("root"), null);
        chains.note(replace("after", "root"), null);

        assertThat(ask("before").rootIsReused).isTrue();
        assertThat(ask("after").rootIsReused).isFalse();
    }

    @Test
    void aResentRequestsLinkEndsWithItsRootsReuse() {
        chains.noteResent(replace("resent", "root"));
        assertThat(ask("resent").hasRoot()).isTrue();

        chains.noteResent(order("root"));

        assertThat(ask("resent").hasRoot()).isFalse();
    }

    @Test
    void aReportSparesTheLookupUnlessTheConnectionHasItsOwnUseOfTheId() {
        chains.note(replace("b", "accepted"), ClientId.of("a"));

        Naming naming = chains.ask(order("b"), ClientId.of("b"), ClientId.of("z"));

        assertThat(naming.reference).hasToString("b");
        assertThat(naming.root).hasToString("a");
        assertThat(naming.rootIsFirstId).isTrue();
    }

    @Test
    void aRequestWithNoRightScopeCountsInEveryScope() {
        chains.note(replace("b", "z"), null);
        chains.note(inNoScope(replace("b", "a")), null);
        assertThat(ask("b").root).hasToString("a");

        chains.note(order("a"), null);
        assertThat(ask("b").rootIsReused).isTrue();

        chains.note(order("b"), null);
        assertThat(ask("b").hasRoot()).isFalse();
    }

    @Test
    void oneWithOnlyAWrongSymbolKeepsToItsAccount() {
        Action ofAnother = replace("b", "a");
        ofAnother.account++;
        ofAnother.instrument = ChainRoots.ANY_SCOPE;

        chains.note(ofAnother, null);

        assertThat(ask("b").hasRoot()).isFalse();
        assertThat(chains.ask(ofAnother, ClientId.of("b"), null).root).hasToString("a");
    }

    @Test
    void oneWithAnUnheardSymbolCountsForThatAloneUntilItsIdIsUsedThere() {
        int instrument = order("b").instrument;
        reject(on(-instrument, replace("b", "a")));
        reject(on(-instrument - 1, replace("b", "z")));
        reject(on(-instrument - 1, replace("c", "z")));

        assertThat(ask("b").root).hasToString("a");
        assertThat(ask("c").hasRoot()).isFalse();

        chains.note(order("b"), null);
        assertThat(ask("b").hasRoot()).isFalse();
    }

    @Test
    void itsDenialMakesItCountForAllUnlessItsIdHasBeenUsedSince() {
        Action kept = on(-99, replace("b", "a"));
        Action reused = on(-99, replace("c", "a"));
        chains.note(kept, null);
        chains.note(reused, null);
        chains.note(order("c"), null);
        chains.note(order("a"), null);

        chains.onDenied(kept, kept.account);
        chains.onDenied(reused, reused.account);

        assertThat(ask("b").root).hasToString("a");
        assertThat(ask("b").rootIsReused).isTrue();
        assertThat(ask("c").hasRoot()).isFalse();
    }

    @Test
    void aRequestThatNamesItselfBeginsNoChain() {
        chains.note(replace("self", "self"), null);

        assertThat(ask("self").hasRoot()).isFalse();
    }

    @Test
    void aClientsOwnTagLeavesALinkButMayNotPassForAnEarlierOne() {
        Action counted = replace("b", "a");
        chains.note(counted, null);
        Action reuse = order("a");
        reuse.attemptTag = counted.attemptTag;
        assertThat(chains.wouldPassForEarlier(reuse)).isTrue();

        Action tagged = replace("b", "a");
        tagged.attemptTag = counted.attemptTag + 1;
        assertThat(chains.wouldPassForEarlier(tagged)).isFalse();
        chains.note(tagged, null);

        assertThat(ask("b").root).hasToString("a");
        assertThat(ask("b").referenceClientTag).isEqualTo(tagged.attemptTag);
    }

    @Test
    void aRootKeepsTheClientsTagFromBeforeItWasNamed() {
        Action order = order("a");
        order.attemptTag = 7;
        chains.note(order, null);
        chains.note(replace("b", "a"), null);
        order.attemptTag = 8;
        order.price++;
        chains.note(order, null);

        assertThat(ask("b").rootClientTag).isEqualTo(7);
    }

    @Test
    void butTakesThatOfItsOrdersResend() {
        Action order = order("a");
        order.attemptTag = 7;
        chains.note(order, null);
        chains.note(replace("b", "a"), null);
        order.attemptTag = 8;
        chains.note(order, null);

        assertThat(ask("b").rootClientTag).isEqualTo(8);
        assertThat(ask("b").rootIsReused).isFalse();
    }

    @Test
    void anAckedLinkStaysOnlyIfItWasSequencedAheadOfItsOrder() {
        chains.note(order("a"), null);
        chains.note(replace("ahead", "a"), null);
        chains.note(replace("behind", "a"), null);

        ack(order("a"), 2);
        ack(replace("behind", "a"), 3);
        ack(replace("ahead", "a"), 1);

        assertThat(ask("ahead").root).hasToString("a");
        assertThat(ask("behind").hasRoot()).isFalse();
    }

    @Test
    void aResendIsKnownBehindAThousandRejectedOrdersAndAnyNumberOfAckedOnes() {
        chains.note(order("a"), null);
        for (int i = 1; i <= 10_000; i++) {
            chains.note(order("o" + i), null);
            if (i > 1000) {
                ack(order("o" + i), i);
            }
        }
        chains.note(replace("b", "a"), null);
        chains.note(order("a"), null);

        assertThat(ask("b").rootIsReused).isFalse();
    }

    @Test
    void aSharersRequestLeavesNoLink() {
        isSharer = true;

        chains.note(replace("b", "a"), null);

        assertThat(ask("b").hasRoot()).isFalse();
    }

    @Test
    void butOneThatAwaitsItsRankDoes() {
        generation = Generation.NONE;

        chains.note(replace("b", "a"), ClientId.of("a"));

        assertThat(ask("b").root).hasToString("a");
    }

    @Test
    void aFirmThatFillsTheBudgetTakesNoLinksFromAnother() {
        shedARun(chains, 1, 100);
        ChainRoots last = chains;
        for (int i = 0; i < 8; i++) {
            last = connectionOfFirm(2);
            shedARun(last, 1, ChainRoots.MAX_LINKS);
        }
        shedARun(chains, 101, ChainRoots.MAX_LINKS);

        assertThat(ask("r1").hasRoot()).isTrue();
        assertThat(last.ask(order("r1"), ClientId.of("r1"), null).hasRoot()).isFalse();
        assertThat(last.ask(order("r1"), ClientId.of("r" + ChainRoots.MAX_LINKS), null).root)
                .hasToString("r0");
    }

    private ChainRoots connectionOfFirm(int firm) {
        return new ChainRoots(
                SessionKey.of(firm, 1),
                () -> generation,
                () -> LogonPositions.NONE,
                instrument -> 0,
                name -> List.of(),
                instrument -> -instrument,
                () -> isSharer,
                budget,
                new SplittableRandom(firm));
    }

    /** It met no open order. */
    private void ack(Action action, long position) {
        action.session = SessionKey.of(1, 1);
        chains.onAck(action, new Result(), position);
    }

    private void reject(Action unheard) {
        chains.note(unheard, null);
        chains.onNotDenied(unheard);
    }

    private Naming ask(String id) {
        return chains.ask(order(id), ClientId.of(id), null);
    }

    private static void shedARun(ChainRoots connection, int first, int last) {
        for (int i = first; i <= last; i++) {
            connection.note(replace("r" + i, "r" + (i - 1)), null);
        }
    }

    private static Action inNoScope(Action action) {
        action.account = ChainRoots.ANY_SCOPE;
        action.instrument = ChainRoots.ANY_SCOPE;
        return action;
    }

    private static Action on(int instrument, Action action) {
        action.instrument = instrument;
        return action;
    }

    private static Action order(String id) {
        return sell(id, 1, 100);
    }

    private static Action replace(String id, String named) {
        return amend(ActionKind.REPLACE, id, order(named), 1, 100);
    }
}
