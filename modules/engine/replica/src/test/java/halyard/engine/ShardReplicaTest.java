package halyard.engine;

import static halyard.engine.TestShard.MS;
import static halyard.engine.TestShard.order;
import static halyard.orders.EraPosition.START;
import static halyard.shardprotocol.GuardRequest.Reason.ASKED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.engine.checkpoint.CheckpointFile;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.EraPosition;
import halyard.orders.FeatureLevel;
import halyard.orders.GuardOrigin;
import halyard.orders.MassCancel;
import halyard.orders.Outcome;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.replication.sbe.PeerHelloEncoder;
import halyard.shardprotocol.GuardRequest;
import halyard.shardprotocol.sbe.HelloEncoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.venue.Tuning;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShardReplicaTest {
    private final FakeWorld world = new FakeWorld(1);
    private final List<FakeDisk> disks = TestShard.emptyDisks(world);

    @Test
    void aRepeatHasAllOfAHundredThousandFillsAlsoAfterAPowerCut() {
        ReplicaSettings settings = ReplicaSettings.of(new Tuning(120, 0, 16, 1, 0));
        var shard = new TestShard(world, disks, settings);
        List<Action> makers = sells(100_000);
        Action taker = order(2, "taker", Side.BUY, makers.size(), 100);
        shard.trade(makers);
        shard.trade(List.of(taker));

        ShardLink.Repeat first = shard.connect(shard.primary()).resubmit(taker);

        assertThat(first.outcome()).isEqualTo(Outcome.TRADED);
        assertThat(first.makerIds())
                .isEqualTo(
                        makers.stream().map(maker -> maker.clientId.toString()).toList());

        shard.kill();
        disks.forEach(FakeDisk::losePower);
        var restarted = new TestShard(world, disks, settings);
        restarted.trade(List.of(order(2, "later", Side.BUY, 1, 1)));

        assertThat(restarted.connect(Site.WEST).resubmit(taker)).isEqualTo(first);
        restarted.assertSameState();
    }

    @Test
    void aReplicaWhoseCheckpointIsDamagedCopiesAPeers() {
        var shard = new TestShard(world, disks, ReplicaSettings.tiny());
        shard.trade(sells(3000));
        world.runFor(2000 * MS);
        List<String> orders = shard.connect(Site.NORTH).openOrders();
        shard.kill();
        disks.get(0).flipBit(CheckpointFile.NAME, 1000, 0);

        var restarted = new TestShard(world, disks, ReplicaSettings.tiny());
        restarted.trade(List.of());

        assertThat(world.logs().toString()).contains("ignores its checkpoint", "copies a checkpoint");
        assertThat(new HashSet<>(restarted.connect(Site.NORTH).openOrders()))
                .hasSize(3000)
                .isEqualTo(new HashSet<>(orders));
        restarted.assertSameState();
    }

    @Test
    void aFollowerFromAnotherReplicaGetsTheDefinitionsOnlyIfItLacksOne() {
        var shard = new TestShard(world, disks, ReplicaSettings.tiny());
        var first = new Setting.Listing(5, "FIRST", "0.01", "1");
        var second = new Setting.Listing(6, "SECOND", "0.01", "1");
        var rate = new Setting.Rate(1, 100);
        ShardLink operator = shard.connect(shard.primary());
        operator.change(List.of(first, rate));
        world.runFor(200 * MS);
        assertThat(operator.followKnowing(0)).contains(first, rate);
        long known = operator.definitionsHash;

        ShardLink moved = shard.connect(Site.WEST);
        assertThat(moved.followKnowing(known)).containsExactly(rate);

        operator.change(List.of(second));
        world.runFor(200 * MS);
        assertThat(moved.toldBeforeItsEvent).containsEntry(second, true);
        assertThat(shard.connect(Site.WEST).followKnowing(known)).contains(first, second, rate);
    }

    /** The history that comes with a checkpoint is there before the checkpoint's rules are. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFollowerHearsOfAListingBeforeItsEventWhileTheReplicaCopiesACheckpoint(boolean readsPages) {
        var shard = new TestShard(world, disks, ReplicaSettings.tiny());
        Site away = shard.primary().nearest();
        ShardReplica leader = shard.replicas.get(shard.primary().ordinal());
        ShardLink operator = shard.connect(shard.primary());
        ShardLink follower = shard.connect(away);
        follower.follow();
        world.network().isolate(away.ordinal());
        world.runFor(1000 * MS);
        var listing = new Setting.Listing(5, "LATE", "0.01", "1");
        operator.change(List.of(listing));
        for (Action sell : sells(6000)) {
            long position = leader.position();
            operator.submit(sell);
            follower.ping();
            shard.await(() -> leader.position() > position);
        }

        world.network().heal();
        for (int ms = 0; ms < 3000; ms++) {
            if (readsPages) {
                follower.readHistory();
            }
            world.runFor(MS);
        }

        assertThat(world.logs().toString()).contains("copies a checkpoint", "jumps to position");
        assertThat(follower.toldBeforeItsEvent).isEqualTo(Map.of(listing, true));
        assertThat(follower.matched).contains("maker-1", "maker-6000");
    }

    @Test
    void anotherSitesFolderIsRefusedAndLeftAsItWas() {
        var shard = new TestShard(world, disks, ReplicaSettings.tiny());
        shard.trade(sells(500));
        shard.kill();
        List<String> paths = disks.get(0).paths();

        assertThatThrownBy(() -> new ShardReplica(
                        TestShard.VENUE,
                        Site.SOUTH,
                        0,
                        world.newLoop("south", 1),
                        disks.get(0),
                        ReplicaSettings.tiny()))
                .hasMessageContaining("belongs to");
        assertThat(disks.get(0).paths()).isEqualTo(paths);
    }

    /** As 0.2.0 journaled it: the asking gateway's file ends at the first number, and the file that changed last at the second. */
    @ParameterizedTest
    @CsvSource({"10, 20, 2", "8, 8, 1", "10, 10, 1", "8, 20, 2", "20, 8, 2"})
    void aMassCancelSparesLostAccountsButNotThoseThatItsGatewayHasYetToLearnOf(
            int lastAccount, int lastAtPresent, int cancelled) {
        var shard = new TestShard(world, disks, ReplicaSettings.tiny());
        ShardLink link = shard.connect(shard.primary());
        link.define(List.of(new Setting.Accounts(1, "acme", 1, 10), new Setting.Accounts(1, "acme", 1, 20)));
        int session = SessionKey.of(1, 1);
        List<Action> orders = List.of(order(5, "a", Side.BUY, 1, 1), order(15, "b", Side.BUY, 1, 1));
        orders.forEach(each -> each.session = session);
        shard.trade(orders);
        link.define(List.of(new Setting.Access(1, "north", 1, 1, 20)));
        link.define(List.of(new Setting.Access(1, "north", 2, 1, lastAtPresent)));

        MassCancel ofFirm = MassCancel.ofFirm(0, ClientId.of("m")).within(1, lastAccount);

        assertThat(link.massCancel(session, ofFirm).cancelled()).isEqualTo(cancelled);
    }

    /** The first frames of a gateway of 0.1.0, and of a gateway and a replica of the release after it. */
    @ParameterizedTest
    @CsvSource({"2, 0", "2, 2", "3, 4"})
    void aNodeOfAnotherReleaseIsRefusedByName(int schemaId, int version) {
        var shard = new TestShard(world, disks, ReplicaSettings.tiny());
        var link = new ShardLink(shard, shard.primary(), frame -> {
            new MessageHeaderEncoder()
                    .wrap(frame, 0)
                    .blockLength(26)
                    .templateId(1)
                    .schemaId(schemaId)
                    .version(version);
            frame.setMemory(8, 26, (byte) 0);
            frame.putLong(8, TestShard.VENUE.id());
            frame.putInt(16, 1);
            return 8 + 26;
        });
        world.runFor(100 * MS);

        assertThat(link.refusal).contains("different releases");
        assertThat(link.closed).isTrue();
    }

    @Test
    void aNodeOfALaterReleaseIsServedThoughItsHelloIsLonger() {
        var shard = new TestShard(world, disks, ReplicaSettings.tiny());
        var link = new ShardLink(shard, shard.primary(), frame -> {
            var header = new MessageHeaderEncoder();
            int length = new HelloEncoder()
                    .wrapAndApplyHeader(frame, 0, header)
                    .venueId(TestShard.VENUE.id())
                    .shardCount(1)
                    .shard(0)
                    .limit();
            header.version(FeatureLevel.CURRENT + 1).blockLength(HelloEncoder.BLOCK_LENGTH + Long.BYTES);
            return length + Long.BYTES;
        });
        world.runFor(100 * MS);

        assertThat(link.closed).isFalse();
    }

    @Test
    void bothProtocolsHaveTheFeatureLevelForTheirVersion() {
        assertThat(List.of(HelloEncoder.SCHEMA_VERSION, PeerHelloEncoder.SCHEMA_VERSION))
                .containsOnly(FeatureLevel.CURRENT);
    }

    /** A control character, a byte above ASCII, a text that ends as a counter does, and a UUID of one byte. */
    @ParameterizedTest
    @ValueSource(longs = {0x0A01, 0x618002, 0x816102, 0x6181})
    void anIdThatIsNoValidTextIsRefusedBeforeItIsSequenced(long packed) {
        var shard = new TestShard(world, disks, ReplicaSettings.tiny());
        ShardLink link = shard.connect(shard.primary());
        Action action = order(1, "a", Side.BUY, 1, 1);
        action.clientId.setWord(0, packed);

        link.submit(action);
        world.runFor(100 * MS);

        assertThat(link.refusal).contains("printable");
        assertThat(link.closed).isTrue();
        assertThat(shard.connect(shard.primary()).openOrders()).isEmpty();
    }

    @Test
    void anOrderIsSequencedThoughTheFrameBehindItIsRefused() {
        var shard = new TestShard(world, disks, ReplicaSettings.tiny());
        ShardLink link = shard.connect(shard.primary());
        Action malformed = order(1, "b", Side.BUY, 0, 1);

        link.submit(order(1, "a", Side.BUY, 1, 1));
        link.submit(malformed);
        world.runFor(100 * MS);

        assertThat(link.refusal).contains("quantity");
        assertThat(shard.connect(shard.primary()).openOrders()).hasSize(1);
    }

    /** In the other order, the new order would switch the guard off. */
    @Test
    void anOrderIsSequencedBeforeTheRequestBehindIt() {
        var shard = new TestShard(world, disks, ReplicaSettings.tiny());
        ShardLink link = shard.connect(shard.primary());
        link.resubmits = false;
        link.follow();
        Action order = order(1, "a", Side.BUY, 1, 1);
        order.session = SessionKey.of(1, 1);

        link.submit(order);
        link.arm(order.session, 500);
        world.runFor(2000 * MS);

        assertThat(link.matched).contains("a");
        assertThat(shard.connect(shard.primary()).openOrders()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLongestRequestsForCancelOnDisconnectFitBatchesAndBlocks(boolean isTiny) {
        var shard = new TestShard(world, disks, isTiny ? ReplicaSettings.tiny() : ReplicaSettings.of(Tuning.DEFAULT));
        ShardLink link = shard.connect(shard.primary());
        var far = new EraPosition(Integer.MAX_VALUE, Long.MAX_VALUE);
        ShardReplica primary = shard.replicas.get(shard.primary().ordinal());
        link.arm(SessionKey.of(1, 1), 60_000);
        var random = new SplittableRandom(1);

        for (int round = 0; round < 200; round++) {
            long before = primary.position();
            link.askGuards(random.ints(30, 1, 40)
                    .mapToObj(shards -> new GuardOrigin(1, false, Collections.nCopies(shards, far)))
                    .map(origin ->
                            new GuardRequest(SessionKey.of(1, 1), 1, 1, 60_000, START, START, true, ASKED, origin))
                    .toList());
            world.runFor(100 * MS);

            assertThat(primary.position()).isGreaterThan(before);
        }
    }

    private static List<Action> sells(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> order(1, "maker-" + number, Side.SELL, 1, 100))
                .toList();
    }
}
