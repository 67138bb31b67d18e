package halyard.simulator;

import static halyard.orders.MarketControl.EVERY;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.client.Failure;
import halyard.client.Reply;
import halyard.fakeruntime.KnownBug;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.MarketControl;
import halyard.orders.MarketControl.Authority;
import halyard.orders.RiskChange;
import halyard.orders.Site;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A firm sets a limit for every instrument, and only one of two shards has room for it. */
final class PartialRiskChangeTest extends MarketScenario implements Reply<Boolean> {
    private static final int LIMITS_OF_A_FIRM = 75_000;
    private static final int LIMITS_A_COMMAND = 250;

    private boolean isInvalid;

    @Override
    int shardCount() {
        return 2;
    }

    @Test
    @KnownBug("invalid-risk-change-partly-holds")
    void oneThatIsCalledInvalidIsInForceNowhere() {
        useUpTheFirstShardsRoom();
        var session = new ReportLog(venue, Site.NORTH, 1, Cursors.NONE);
        session.core.changeRisk(ClientId.of("limit"), RiskChange.limit(1, EVERY, 1, 1), this);
        session.wake();
        run(2000);

        Action pastTheLimit = buy(1, "order", 5, 90);
        pastTheLimit.instrument = 2;

        assertThat(session.send(pastTheLimit).get(0)).startsWith(isInvalid ? "RESTED" : "REFUSED");
    }

    @Override
    public void onAnswer(Boolean isNew) {}

    @Override
    public void onFailure(Failure failure) {
        isInvalid = failure.kind() == Failure.Kind.INVALID;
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
