package halyard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Site;
import halyard.replication.sbe.MessageHeaderDecoder;
import halyard.replication.sbe.MessageHeaderEncoder;
import halyard.replication.sbe.Role;
import halyard.replication.sbe.StatusEncoder;
import halyard.replication.sbe.Stream;
import halyard.venue.Geography;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** South has begun a detour by West, and lacks the start record. It is too little behind for North to run ahead. */
class DetourTest {
    private static final int EPOCH = 3;

    private final FakeWorld world = new FakeWorld(1);
    private final FakeLoop loop = world.newLoop("south", 0);
    private final Standing south = Standings.empty(world, loop, Site.SOUTH);
    private final Peer north = new Peer(Site.NORTH, Geography.DEFAULT);
    private final Peer west = new Peer(Site.WEST, Geography.DEFAULT);
    private final Detour detour = new Detour(south, Standings.TIMEOUTS, loop);
    private long end = south.farBehindBytes / 2;
    private long nowNs;

    @BeforeEach
    void fallBehind() {
        south.epoch = EPOCH;
        for (int look = 0; look < 3; look++) {
            assertThat(isTaken()).isFalse();
            nowNs += Standings.TIMEOUTS.lagNs();
            end += 100;
            hear(north, status -> status.role(Role.PRIMARY));
            hear(west, status -> {});
        }
        assertThat(isTaken()).isTrue();
    }

    @Test
    void itEndsOnceNorthHasSentAllThatItAnnouncedThoughSouthDroppedThat() {
        north.sentUpTo = end - 1;
        assertThat(isTaken()).isTrue();

        north.sentUpTo = end;
        assertThat(isTaken()).isFalse();
    }

    @Test
    void itEndsIfWestTakesOneBySouth() {
        hear(west, status -> status.wanted(Stream.FINAL));

        assertThat(isTaken()).isFalse();
    }

    @Test
    void itEndsIfWestLosesNorth() {
        hear(west, status -> status.silenceNs(Standings.TIMEOUTS.takeoverNs()));

        assertThat(isTaken()).isFalse();
    }

    @Test
    void itEndsIfWestFallsSilent() {
        nowNs += Standings.TIMEOUTS.takeoverNs();

        assertThat(isTaken()).isFalse();
    }

    private boolean isTaken() {
        return detour.isTaken(north, west, nowNs);
    }

    private void hear(Peer peer, Consumer<StatusEncoder> change) {
        var status = new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + StatusEncoder.BLOCK_LENGTH]);
        change.accept(new StatusEncoder()
                .wrapAndApplyHeader(status, 0, new MessageHeaderEncoder())
                .role(Role.BACKUP)
                .epoch(EPOCH)
                .promised(EPOCH)
                .journalEnd(end)
                .knownFinal(end));
        peer.remember(status, new MessageHeaderDecoder().wrap(status, 0), nowNs);
    }
}
