package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.CloseCode;
import halyard.clientprotocol.sbe.OriginCode;
import halyard.orders.Site;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** What a client needs to end its doubt, and to know its own acks. */
final class BarrierTest extends PlainScenario {
    private static final long PROGRAM = 5L << Integer.SIZE;

    @Test
    void whatHasNoAckByThenIsNeverSequenced() {
        PlainClient old = logOn(Site.NORTH).inGeneration(PROGRAM);
        old.buy("sequenced");
        old.awaitAnswer("sequenced");
        network.block(old.zone, NORTH);
        old.buy("held");
        var next = new PlainClient(venue, Site.WEST, Site.COUNT + 5, 1, OptionalLong.of(0)).inGeneration(PROGRAM + 1);

        next.barrier("barrier", 0);
        next.awaitAnswer("barrier");
        network.heal();
        run(2000);

        assertThat(next.heard).containsExactly("sequenced RESTED", "barrier passed");
    }

    @Test
    void itsAnswerFollowsTheReportsThatItsGatewayWasBehindWith() {
        PlainClient old = logOn(Site.NORTH).inGeneration(PROGRAM);
        PlainClient next = logOn(Site.SOUTH).inGeneration(PROGRAM + 1);
        venue.replica(Site.SOUTH, 0).loop().pause();
        old.buy("sequenced");
        run(1);

        next.barrier("barrier", 0);
        next.awaitAnswer("barrier");

        assertThat(next.heard).containsExactly("sequenced RESTED", "barrier passed");
    }

    @Test
    void itIsJournaledOnceAndNamesWhereItsProgramBegan() {
        PlainClient earlier = logOn(Site.NORTH).inGeneration(PROGRAM - (1L << Integer.SIZE));
        earlier.buy("earlier");
        earlier.awaitAnswer("earlier");
        PlainClient first = logOn(Site.NORTH).inGeneration(PROGRAM);
        first.buy("own");
        first.awaitAnswer("own");
        PlainClient moved = logOn(Site.SOUTH).inGeneration(PROGRAM + 1);
        moved.barrier("one", 0);
        moved.awaitAnswer("one");
        long position = moved.barrierPosition;

        venue.replica(Site.NORTH, 0).kill();
        run(2000);
        moved.barrier("two", 0);

        assertThat(moved.awaitAnswer("two")).isEqualTo("two passed");
        assertThat(moved.barrierPosition).isEqualTo(position).isGreaterThan(first.ackPosition);
        assertThat(moved.programPosition).isEqualTo(first.ackPosition - 1);
    }

    @Test
    void aConnectionThatHasBeenPassedIsEndedInstead() {
        PlainClient old = logOn(Site.SOUTH);
        logOnWithOrder(Site.NORTH);

        old.barrier("barrier", 0);
        run(500);

        assertThat(old.heard).doesNotContain("barrier passed");
        assertThat(old.closeCause).isEqualTo(CloseCode.SUPERSEDED);
    }

    @Test
    void itNeedsAGenerationAndAShard() {
        PlainClient sharer = share(Site.NORTH);
        PlainClient holder = logOn(Site.NORTH);

        sharer.barrier("sharer", 0);
        holder.barrier("shard", 1);

        assertThat(sharer.awaitAnswer("sharer")).isEqualTo("sharer INVALID");
        assertThat(holder.awaitAnswer("shard")).isEqualTo("shard INVALID");
    }

    @Test
    void anAckSaysWhoseAttemptWasSequenced() {
        PlainClient passed = logOn(Site.SOUTH);
        PlainClient holder = logOnWithOrder(Site.NORTH);
        assertThat(holder.ackOrigin).isEqualTo(OriginCode.OWN);

        share(Site.NORTH).buy("sharer's");
        holder.awaitAnswer("sharer's");
        assertThat(holder.ackOrigin).isEqualTo(OriginCode.OTHER);

        holder.buy("own");
        holder.awaitAnswer("own");
        assertThat(holder.ackOrigin).as("once it is seen to hold the shard").isEqualTo(OriginCode.HOLDER);
        passed.cancel("late", "order");
        holder.awaitAnswer("late");
        assertThat(holder.ackOrigin).as("a passed program's cancel").isEqualTo(OriginCode.OTHER);

        PlainClient otherSession = logOn(Site.NORTH, 2);
        otherSession.buy("own");
        otherSession.awaitAnswer("own");
        assertThat(otherSession.ackOrigin).as("another session's repeat").isEqualTo(OriginCode.OTHER);
    }

    @Test
    void aMassCancelIsARepeatOnlyUnderAnotherTag() {
        PlainClient client = logOnWithOrder(Site.NORTH);
        for (long tag : new long[] {(1L << 61) + 7, (1L << 61) + 7, 7}) {
            client.attemptTag = tag;
            client.cancelAll("all");
            run(200);
        }

        assertThat(client.heard)
                .filteredOn(line -> line.startsWith("all"))
                .containsExactly("all swept 1", "all swept 1", "all swept 1 before");
    }
}
