package halyard.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import halyard.clientprotocol.sbe.CutDecoder;
import halyard.clientprotocol.sbe.CutEncoder;
import halyard.clientprotocol.sbe.KindCode;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;

/** The session has seen 9 positions of shard 0, and has yet to hear shard 1. Era 1 voids all after position 1. */
class HistoryChangeTest {
    private final Cursors before =
            new Cursors(ScriptedGateway.VENUE_ID, List.of(new Cursors.Shard(0, 0, 0, 0, 9)), "at-1");

    @Test
    void voidedAcksThatWereKeptComeAgain() {
        Cursors saved = Cursors.parse(resumeFrom().toString());
        Scene scene = new Scene().start(settings -> settings.withCursors(saved));

        scene.north.ack(attempt("never-voided"));
        scene.north.ack(attempt("rests"));
        scene.north.ack(attempt("rests"), 0, true);
        scene.north.ack(attempt("trades"), 1, false);
        scene.north.fill("trades", 100, false, false);
        scene.run(1);

        assertThat(scene.kept).containsExactly("rests with 0", "trades with 1");
        assertThat(scene.client.reportCursors().undone()).containsExactly(new Cursors.Undone(0, 1, 1));
    }

    @Test
    void acksOfTheNewEraAndOfOtherShardsWereNotUndone() {
        assertThat(resumeFrom().haveUndone(0, 2, 1)).isFalse();
        assertThat(resumeFrom().haveUndone(1, 2, 0)).isFalse();
    }

    @Test
    void cursorsOfTheLastReleaseStillOweTheirKeptAcks() {
        Cursors old = Cursors.parse("4d 0:0:0:1:1 undone:0:1:1:500");

        assertThat(old.haveUndone(0, 2, 0)).isTrue();
        assertThat(old.haveUndone(0, 2, 1)).isFalse();
    }

    @Test
    void fillsFollowAKeptOfferThatIsResumedWithoutItsBid() {
        Scene scene = new Scene().start(settings -> settings.withCursors(resumeFrom()));
        scene.north.positions[0] = 1;

        scene.north.ack(new ScriptedGateway.Attempt(0, 0, 1, 1, KindCode.OFFER, "quote", false, 0, 0));
        scene.north.fill("rests", 100, true, false);
        scene.run(1);

        assertThat(scene.kept).containsExactly("quote with 0");
        assertThat(scene.reports).containsExactly("quote", "rests@100");
    }

    @Test
    void noHeartbeatMovesACursorPastAKeptAckThatIsStillUnheard() {
        Scene scene = new Scene().start(settings -> settings.withCursors(resumeFrom()));
        scene.north.ack(attempt("never-voided"));
        scene.north.ack(attempt("trades"), 1, false);

        scene.run(150);

        assertThat(scene.client.reportPosition(0)).isLessThan(2);
    }

    @Test
    void anUnheardShardStillStartsFromTheFirstLogon() {
        assertThat(resumeFrom().firstLogon()).isEqualTo("at-1");
    }

    @Test
    void cursorsNeverPassAKeptAckThatIsStillUnheard() {
        Scene scene = new Scene().start(settings -> settings.withCursors(resumeFrom()));
        scene.north.ack(attempt("never-voided"));
        scene.north.ack(attempt("trades"), 2, false);
        scene.north.fill("trades", 100, false, false);
        scene.run(1);
        assertThat(scene.client.reportCursors().shards().get(0).number()).isOne();

        scene.north.fill("trades", 100, false, false);
        scene.run(1);

        assertThat(scene.kept).containsExactly("trades with 2");
        assertThat(scene.client.reportCursors().shards().get(0).number()).isEqualTo(4);
    }

    @Test
    void aProgramThatWouldMissKeptAcksIsRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> HalyardClient.builder()
                        .session(1)
                        .onHistoryChanged(change -> {})
                        .connect())
                .withMessageContaining("needs onKept");
        assertThatIllegalArgumentException()
                .isThrownBy(
                        () -> HalyardClient.builder().resumeFrom(resumeFrom()).connect())
                .withMessageContaining("needs onKept");
    }

    private Cursors resumeFrom() {
        var frame = new ExpandableArrayBuffer();
        new CutEncoder().wrap(frame, 0).position(1).resumeEra(1);
        return new HistoryChange(List.of(), before)
                .with(new CutDecoder().wrap(frame, 0, CutDecoder.BLOCK_LENGTH, CutDecoder.SCHEMA_VERSION))
                .resumeFrom();
    }

    private static ScriptedGateway.Attempt attempt(String clientId) {
        return new ScriptedGateway.Attempt(0, 0, 1, 1, KindCode.NEW, clientId, false, 0, 0);
    }
}
