package halyard.gateway;

import static halyard.gateway.TestVenue.KEY;
import static halyard.gateway.TestVenue.cancel;
import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.gateway.reports.Cursor;
import halyard.orders.Action;
import halyard.orders.Site;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ConnectionsTest {
    private final TestVenue venue = new TestVenue(Site.NORTH);

    @Test
    void aLogonGetsTheListingAndItsCursorsAtOnce() {
        RawClient client = venue.logOn(1);

        assertThat(client.symbols).containsExactly("A", "B", "C", "D");
        assertThat(client.reportCursor).isEqualTo(new Cursor(0, 1, 0));
        assertThat(client.reachable).isTrue();
    }

    @Test
    void aGatewayWithLongTurnsStillPingsItsReplicas() {
        ScriptedReplica replica = venue.shard.in(Site.NORTH);
        replica.pings = 0;

        for (int turn = 0; turn < 8; turn++) {
            venue.gateway.pause();
            venue.run(300);
            venue.gateway.resume();
            venue.run(1);
        }

        assertThat(replica.pings).isGreaterThanOrEqualTo(4);
    }

    @Test
    void aClientThatIsTooOldIsToldWhatToUpgradeTo() {
        RawClient earlier = logOnInVersion(3);

        assertThat(earlier.answers).containsExactly("close MALFORMED");
        assertThat(earlier.closeReason).contains("version 3 of the protocol is too old", "upgrade", "version 4");
        assertThat(logOnInVersion(4).accepted).isTrue();
    }

    @Test
    void aBadLogonLearnsNothingAndSupersedesNobody() {
        RawClient good = venue.logOn(1);
        RawClient badKey = venue.logOn("another key", 1);

        assertThat(badKey.answers).containsExactly("close BAD_KEY");
        assertThat(badKey.symbols).isEmpty();
        assertThat(venue.logOn(1, new Cursor(2, 0, 0)).closeReason).isEqualTo("there is no shard 2");
        assertThat(venue.logOn(1, new Cursor(0, -1, 0)).answers).containsExactly("close BAD_CURSOR");
        assertThat(good.closed).isFalse();
    }

    @Test
    void aMalformedFrameIsToldWhy() {
        byte[] submit = venue.connect().submission(sell("a", 1, 1), false);
        byte[] unknown = submit.clone();
        unknown[2] = 99;

        assertThat(reasonFor(new byte[3])).isEqualTo("a frame is too short for its 8-byte header");
        assertThat(reasonFor(new byte[8])).isEqualTo("the schema ID must be 1, not 0");
        assertThat(reasonFor(unknown)).isEqualTo("a client sends no message with template ID 99");
        assertThat(reasonFor(Arrays.copyOf(submit, submit.length - 1))).isEqualTo("a Submit is cut short");
        assertThat(reasonFor(Arrays.copyOf(submit, submit.length + 1))).isEqualTo("a Submit has bytes after its end");
        assertThat(reasonFor(new byte[70_000])).isEqualTo("a frame of 70000 bytes is over the limit of 65536");
        assertThat(reasonFor(venue.connect().logon(KEY, 2))).startsWith("Logon must be the first frame");
    }

    @Test
    void idleConnectionsAreLimitedInNumberAndTime() {
        var strangers = new ArrayList<RawClient>();
        for (int i = 0; i < GatewaySettings.TINY.strangers(); i++) {
            strangers.add(venue.connect());
        }
        RawClient pinging = venue.logOn(1);
        RawClient silent = venue.logOn(2);
        silent.pinging = false;
        assertThat(strangers.remove(0).answers).containsExactly("close UNAVAILABLE");

        venue.run(5100);
        strangers.forEach(stranger -> assertThat(stranger.answers).containsExactly("close SILENT"));
        assertThat(silent.closed).isFalse();
        venue.run(5100);
        assertThat(silent.answers).containsExactly("close SILENT");
        assertThat(pinging.closed).isFalse();
    }

    @Test
    void aFullGatewayTurnsLogonsAway() {
        for (int i = 0; i < GatewaySettings.TINY.sessions(); i++) {
            assertThat(venue.logOn(0).closed).isFalse();
        }

        assertThat(venue.logOn(1).answers).containsExactly("close UNAVAILABLE");
    }

    @Test
    void damagedFramesHurtOnlyTheirOwnConnection() {
        RawClient bystander = venue.logOn(60_000);
        RawClient client = venue.connect();
        List<byte[]> samples = List.of(
                client.submission(sell("a", 1, 100), false),
                client.submission(cancel("123e4567-e89b-12d3-a456-426614174000", sell("a", 1, 100)), true),
                client.subscription(true, List.of(1, 2), new Cursor(0, 1, 0)),
                client.statusRequest(1, 1, "a"),
                client.openOrdersRequest(0, 0),
                client.unsubscription());
        byte[] logon = client.logon(KEY, 1, new Cursor(0, 1, 0), new Cursor(1, 0, 0));
        var random = new SplittableRandom(1);
        int closes = 0;
        for (int i = 0; i < 20_000; i++) {
            if (client.closed || i == 0) {
                closes++;
                client.loop.kill();
                client = venue.connect();
                client.send(random.nextInt(4) == 0 ? damage(logon, random) : logon);
            }
            client.send(damage(samples.get(random.nextInt(samples.size())), random));
            venue.world.runFor(300_000);
        }
        bystander.answers.clear();
        bystander.submit(sell("fine", 1, Action.MAX_PRICE));
        venue.run(5);

        assertThat(closes).isBetween(1000, 19_000);
        assertThat(bystander.answers).singleElement().asString().startsWith("fine RESTED");
    }

    private static byte[] damage(byte[] sample, RandomGenerator random) {
        byte[] frame =
                Arrays.copyOf(sample, random.nextInt(8) == 0 ? random.nextInt(2 * sample.length) : sample.length);
        for (int flips = random.nextInt(3); flips > 0 && frame.length > 0; flips--) {
            frame[random.nextInt(frame.length)] =
                    (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(-1, 5));
        }
        return frame;
    }

    private String reasonFor(byte[] frame) {
        RawClient client = venue.logOn(1);
        client.send(frame);
        venue.run(5);
        assertThat(client.answers).containsExactly("close MALFORMED");
        assertThat(client.closed).isTrue();
        return client.closeReason;
    }

    @Test
    void eachAckNamesTheRequestThatItAnswers() {
        RawClient client = venue.logOn(1);
        client.submit(TestVenue.sell("a", 1, 100));
        client.submit(TestVenue.sell("a", 1, 100));
        venue.restElsewhere(1, "other", 1);
        venue.run(20);

        assertThat(client.ackedRequests).containsExactlyInAnyOrder(1L, 2L, Long.MIN_VALUE);
    }

    private RawClient logOnInVersion(int version) {
        RawClient client = venue.connect();
        var logon = ByteBuffer.allocate(16 + KEY.length()).order(ByteOrder.LITTLE_ENDIAN);
        for (int field : new int[] {2, 1, 1, version, 1, 28, 0, KEY.length()}) { // The header, session, and no cursors.
            logon.putShort((short) field);
        }
        client.send(logon.put(KEY.getBytes(StandardCharsets.UTF_8)).array());
        venue.run(50);
        return client;
    }
}
