package halyard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.shardprotocol.KeeperNonce;
import halyard.shardprotocol.sbe.KeeperHelloDecoder;
import halyard.shardprotocol.sbe.KeeperHelloEncoder;
import halyard.shardprotocol.sbe.KeeperRulingEncoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.Ruling;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.junit.jupiter.api.Test;

/** A keeper's answers lag behind a replica's questions. */
final class KeeperLinksTest implements Link {
    private static final long KEEPER = KeeperNonce.first(0x1234_5678_9abc_def0L);
    private static final long PLEDGE = 5;
    private static final long GIVER = 11;
    private static final long HEIR = 13;

    private final KeeperLinks keepers = new KeeperLinks(1, 0, new FakeWorld(1).newLoop("west", 0), Standings.TIMEOUTS);
    private final MutableDirectBuffer frame = new ExpandableArrayBuffer();

    @Test
    void aRefusalToBreakAPledgeIsNotTakenForTheNextLifesSeal() {
        keepers.ask(KEEPER, PLEDGE, Ruling.BROKEN, GIVER);
        LinkHandler line = linkKeeper();
        keepers.ask(KEEPER, PLEDGE, Ruling.SEALED, HEIR);
        keepers.work(0);

        answerSealed(line);
        assertThat(keepers.rulingOn(PLEDGE)).isEqualTo(Ruling.NONE);

        answerSealed(line);
        assertThat(keepers.rulingOn(PLEDGE)).isEqualTo(Ruling.SEALED);
    }

    private LinkHandler linkKeeper() {
        new KeeperHelloEncoder()
                .wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder())
                .venueId(1)
                .name("west-gateway");
        return keepers.accept(this, new KeeperHelloDecoder().wrapAndApplyHeader(frame, 0, new MessageHeaderDecoder()));
    }

    private void answerSealed(LinkHandler line) {
        KeeperRulingEncoder answer = new KeeperRulingEncoder()
                .wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder())
                .keeper(KEEPER)
                .pledge(PLEDGE)
                .ruling(Ruling.SEALED);
        line.onFrame(this, frame, answer.limit());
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
    public void commit(int length) {}

    @Override
    public void flush() {}

    @Override
    public int backlog() {
        return 0;
    }

    @Override
    public void close() {}
}
