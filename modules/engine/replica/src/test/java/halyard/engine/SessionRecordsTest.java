package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.SessionKey;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import halyard.orders.Site;
import halyard.shardprotocol.SessionWrite;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SessionRecordsTest {
    private final FakeWorld world = new FakeWorld(1);
    private final List<FakeDisk> disks = TestShard.emptyDisks(world);
    private final TestShard shard = new TestShard(world, disks, ReplicaSettings.tiny());

    @Test
    void onlyASlotsNextValueIsTaken() {
        ShardLink link = shard.connect(shard.primary());
        link.set(List.of(mark(1, 1, "first")));

        assertThat(textsIn(link.set(List.of(mark(1, 1, "late"), mark(1, 3, "early")))))
                .containsOnly("first");
        assertThat(textsIn(link.set(List.of(mark(1, 2, "second"))))).containsExactly("second");
    }

    @Test
    void aLowerGenerationsMarkIsRefusedFromTheEntryThatPassesIt() {
        ShardLink link = shard.connect(shard.primary());
        SessionValue before = mark(1, 1, "before");
        List<SessionRecord> records = link.write(List.of(
                new SessionWrite(before, 5),
                SessionWrite.ofAnyone(SessionValue.generation(before.session(), 6)),
                new SessionWrite(mark(1, 2, "passed"), 5),
                new SessionWrite(mark(1, 2, "holder's"), 6)));

        assertThat(records.get(0).values()).map(SessionRecord.Stored::value).contains(mark(1, 2, "holder's"));
    }

    @Test
    void manyValuesShareAnEntryAndOutliveTheJournalThatHadThem() {
        ShardLink link = shard.connect(shard.primary());
        List<SessionRecord> written = link.set(marks(300, "kept"));
        assertThat(written.get(0).position()).isLessThan(30);
        shard.trade(flow(1, 3000));
        shard.kill();

        var restarted = new TestShard(world, disks, ReplicaSettings.tiny());

        assertThat(textsIn(restarted.connect(restarted.primary()).set(marks(300, "again"))))
                .hasSize(300)
                .containsOnly("kept");
    }

    @Test
    void pagesOfFailedIdsThatWereStoredStayInEveryReplicasState() {
        int session = SessionKey.of(1, 1);
        List<SessionValue> pages = IntStream.rangeClosed(1, 200)
                .mapToObj(
                        version -> new SessionValue(session, SessionValue.Slot.FAILED_IDS, version, "page " + version))
                .toList();
        assertThat(textsIn(shard.connect(shard.primary()).set(pages))).containsOnly("page 200");
        shard.trade(flow(1, 3000));
        shard.restart(Site.WEST, disks.get(Site.WEST.ordinal()), ReplicaSettings.tiny());
        shard.awaitAllServing();
        shard.trade(flow(3001, 3100));

        shard.assertSameState();
        assertThat(shard.connect(Site.WEST).recordOf(session).values())
                .map(SessionRecord.Stored::value)
                .containsExactly(pages.get(199));
    }

    private static List<Action> flow(int first, int last) {
        return IntStream.rangeClosed(first, last).mapToObj(FixedFlow::action).toList();
    }

    private static List<SessionValue> marks(int count, String text) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> mark(number, 1, text))
                .toList();
    }

    private static SessionValue mark(int number, long version, String text) {
        return new SessionValue(SessionKey.of(1, number), SessionValue.Slot.FIX_MARK, version, text);
    }

    private static List<String> textsIn(List<SessionRecord> records) {
        return records.stream()
                .flatMap(record -> record.values().stream())
                .map(stored -> stored.value().text())
                .toList();
    }
}
