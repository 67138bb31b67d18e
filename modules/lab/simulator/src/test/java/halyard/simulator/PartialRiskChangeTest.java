package halyard.simulator;

import static halyard.orders.MarketControl.EVERY;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.client.Failure;
import halyard.client.Reply;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.MarketControl;
import halyard.orders.MarketControl.Authority;
import halyard.orders.RiskChange;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A firm's limits and blocks that need room on both of two shards. */
final class PartialRiskChangeTest extends MarketScenario implements Reply<Boolean> {
    private static final int LIMITS_OF_A_FIRM = 75_000;
    private static final int LIMITS_A_COMMAND = 250;

    private final List<String> answers = new ArrayList<>();

    @Override
    int shardCount() {
        return 2;
    }

    @Test
    void oneThatIsCalledInvalidIsInForceNowhere() {
        useUpTheFirstShardsRoom();
        var session = new ReportLog(venue, Site.NORTH, 1, Cursors.NONE);

        change(session, RiskChange.limit(1, EVERY, 1, 1));

        assertThat(answers).containsExactly("INVALID");
        assertThat(outcomeOfABuy(session, 2)).startsWith("RESTED");
    }

    @Test
    void twoThatRaceForTheLastRoomBothHoldEverywhere() {
        useUpTheFirstShardsRoom();
        command(new MarketControl.LimitRisk(Authority.FIRM, 1, 2, EVERY, null));
        var session = new ReportLog(venue, Site.NORTH, 1, Cursors.NONE);

        change(session, RiskChange.limit(2, EVERY, 1, 1), RiskChange.limit(1, EVERY, 1, 1));

        assertThat(answers).containsExactly("done", "done");
        assertThat(outcomeOfABuy(session, 1)).startsWith("REFUSED");
        assertThat(outcomeOfABuy(session, 2)).startsWith("REFUSED");
    }

    @Test
    void oneThatNeedsNoRoomDoesNotPassOneThatDoes() {
        var session = new ReportLog(venue, Site.NORTH, 1, Cursors.NONE);

        change(session, RiskChange.block(1), RiskChange.unblock(1));

        assertThat(outcomeOfABuy(session, 1)).startsWith("RESTED");
    }

    @Test
    void aSilentShardKeepsNoBlockFromTheOther() {
        var session = new ReportLog(venue, Site.NORTH, 1, Cursors.NONE);
        run(200);
        Stream.of(Site.values()).forEach(site -> venue.replica(site, 1).loop().pause());

        change(session, RiskChange.block(1));

        assertThat(outcomeOfABuy(session, 1)).startsWith("REFUSED_BLOCKED");
    }

    @Override
    public void onAnswer(Boolean isNew) {
        answers.add("done");
    }

    @Override
    public void onFailure(Failure failure) {
        answers.add(failure.kind().name());
    }

    private void change(ReportLog session, RiskChange... changes) {
        for (int i = 0; i < changes.length; i++) {
            session.core.changeRisk(ClientId.of("change-" + i), changes[i], this);
        }
        session.wake();
        run(500);
    }

    private static String outcomeOfABuy(ReportLog session, int instrument) {
        Action order = buy(1, "order", 5, 90);
        order.instrument = instrument;
        return session.send(order).get(0);
    }

    private void useUpTheFirstShardsRoom() {
        var limit = new MarketControl.RiskLimit(1, 1);
        for (int set = 0; set < LIMITS_OF_A_FIRM; set += LIMITS_A_COMMAND) {
            command(IntStream.range(set, set + LIMITS_A_COMMAND)
                    .mapToObj(each -> new MarketControl.LimitRisk(Authority.FIRM, 1, each + 2, EVERY, limit))
                    .toArray(MarketControl[]::new));
        }
    }
}
