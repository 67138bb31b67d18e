package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.client.Failure;
import halyard.client.Reply;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mass cancel of an account's quotes takes those that were sent before it, and nothing else. */
final class QuotePullTest extends MarketScenario {
    private final List<String> answers = new ArrayList<>();

    @Test
    void itSparesOrdersAndTheSameQuoteRightBehindIt() {
        ReportLog maker = makerWithAQuote();
        maker.send(buy(1, "order", 1, 50));

        pull(maker);

        assertThat(maker.send(quote("later", 1, 90))).containsExactly("RESTED 0, RESTED 0");
        assertThat(cancelledOf(maker)).containsExactly("earlier", "earlier");
        pull(maker);
        assertThat(maker.send(sell(2, "hit", 1, 90))).containsExactly("TRADED 1");
        assertThat(cancelledOf(maker)).hasSize(2);
        assertThat(answers).containsExactly("2", "2 before");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40, 100})
    void oneThatIsSentAgainToTheNextPrimarySparesLaterQuotes(int afterMs) {
        ReportLog maker = makerWithAQuote();
        venue.replica(Site.NORTH, 0).loop().pause();
        run(afterMs);

        pull(maker);
        for (int i = 0; i < 600; i++) {
            maker.core.submit(quote("later" + i, 2, 90), 100 + i);
            run(1);
        }
        run(1500);

        // This small journal sheds a few of them in each of West's round trips, and the last may be among those.
        assertThat(IntStream.range(0, 600))
                .allMatch(i -> maker.reports.contains("later" + i + " BID RESTED 500") != maker.wasRejected(100L + i));
        if (maker.wasRejected(699L)) {
            maker.send(quote("later599", 2, 90));
        }
        assertThat(cancelledOf(maker)).containsExactly("earlier", "earlier");
        assertThat(maker.reports)
                .filteredOn(report -> report.matches("later5[0-9]{2} BID RESTED 500"))
                .hasSizeGreaterThan(50);
        assertThat(maker.reports).contains("later599 BID RESTED 500");
        assertThat(answers).containsExactly("2");
    }

    @Test
    void aQuoteThatOnlyRemovesSidesLeavesCancelOnDisconnectOn() {
        PlainClient dead = logOnWithOrder(Site.NORTH);
        dead.cancelOnDisconnect(2000);
        run(100);
        dead.close();
        var tool = new ReportLog(venue, Site.SOUTH, 1, Cursors.NONE);
        Action removal = quote("removal", 1, 90);
        removal.setQuote(0, 0, 0, 0);

        tool.send(removal);
        run(2500);

        assertThat(cancelledOf(tool)).contains("order");
    }

    private ReportLog makerWithAQuote() {
        var maker = new ReportLog(venue, Site.SOUTH, 1, Cursors.NONE);
        maker.send(quote("earlier", 1, 90));
        return maker;
    }

    private static List<String> cancelledOf(ReportLog session) {
        return session.reports.stream()
                .filter(report -> report.contains("CANCELLED"))
                .map(report -> report.substring(0, report.indexOf(' ')))
                .toList();
    }

    private void pull(ReportLog session) {
        session.core.massCancel(MassCancel.ofQuotes(1, 0, ClientId.of("pull")), new Reply<>() {
            @Override
            public void onAnswer(MassCancelResult result) {
                answers.add(result.cancelled() + (result.repeat() ? " before" : ""));
            }

            @Override
            public void onFailure(Failure failure) {
                answers.add(failure.toString());
            }
        });
    }
}
