package halyard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.orders.Site;
import halyard.replication.sbe.Role;
import halyard.runtime.Link;
import halyard.venue.Geography;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.junit.jupiter.api.Test;

/** Queries begin rounds faster than the link carries statuses. */
final class StatusSenderTest implements Link {
    private final FakeWorld world = new FakeWorld(1);
    private final Standing west = Standings.empty(world, world.newLoop("west", 0), Site.WEST);
    private final StatusSender sender = new StatusSender(
            west, new Peer(Site.SOUTH, Geography.DEFAULT), Standings.TIMEOUTS, new BacklogMemory(0, 1));
    private int queued;
    private int backlog;

    @Test
    void roundsDoNotPileUpOnABackedUpLink() {
        beginRounds(1000);

        assertThat(queued).isEqualTo(5);
    }

    @Test
    void theLatestGoesOnceTheLinkDrainsOrAHeartbeatIsDue() {
        beginRounds(1000);

        send(Standings.TIMEOUTS.heartbeatNs());
        assertThat(queued).isEqualTo(6);

        beginRounds(1);
        backlog = 0;
        send(0);
        assertThat(queued).isEqualTo(7);
    }

    @Test
    void aPromiseGoesAtOnce() {
        beginRounds(1000);

        west.promise(7);
        send(0);

        assertThat(queued).isEqualTo(6);
    }

    private void beginRounds(int count) {
        for (int i = 0; i < count; i++) {
            west.readRound++;
            send(0);
        }
    }

    private void send(long nowNs) {
        sender.begin(0, Role.BACKUP, false);
        sender.send(this, nowNs, 0, 0, false, new StateMarks());
    }

    @Override
    public boolean isOpen() {
        return true;
    }

    @Override
    public MutableDirectBuffer claim(int maxLength) {
        return new ExpandableArrayBuffer(maxLength);
    }

    @Override
    public void commit(int length) {
        queued++;
        backlog += length;
    }

    @Override
    public void flush() {}

    @Override
    public int backlog() {
        return backlog;
    }

    @Override
    public void close() {}
}
