package halyard.costs;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.clientprotocol.sbe.AckDecoder;
import halyard.clientprotocol.sbe.FillReportDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.costs.rig.OneCoreVenue;
import java.nio.file.Path;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A build that is quick because it is wrong must not get a figure. */
class AnswersTest {
    private static final Shape SHAPE = Shape.ENGINE;
    private static final int NONE = -1;

    private Trader trader;
    private int spoiledMessage = NONE;
    private int spoiledOffset;

    @BeforeEach
    void trade(@TempDir Path folder) {
        var venue = new OneCoreVenue(new Rig.Plan(SHAPE.shards, SHAPE.instruments, folder, () -> 0));
        trader = new Trader(new Spoiler(venue), SHAPE, Traffic.TRADES, 1, 10_000);
        trader.sendNew(10, SHAPE.batch);
    }

    @Test
    void aWrongAckIsCaught() {
        spoilNext(
                AckDecoder.TEMPLATE_ID, MessageHeaderDecoder.ENCODED_LENGTH + AckDecoder.openQuantityEncodingOffset());

        assertThatThrownBy(() -> trader.sendNew(1, 1)).hasMessageContaining(", and not Answer");
    }

    @Test
    void aWrongRepeatIsCaught() {
        spoilNext(AckDecoder.TEMPLATE_ID, MessageHeaderDecoder.ENCODED_LENGTH + AckDecoder.positionEncodingOffset());

        assertThatThrownBy(() -> trader.sendRepeats(1, 1)).hasMessageContaining(", and not Answer");
    }

    @Test
    void aWrongFillIsCaught() {
        spoilNext(
                FillReportDecoder.TEMPLATE_ID,
                MessageHeaderDecoder.ENCODED_LENGTH + FillReportDecoder.priceEncodingOffset());

        assertThatThrownBy(() -> trader.sendNew(1, SHAPE.batch)).hasMessageEndingWith("is missing");
    }

    @Test
    void aLostAckIsCaught() {
        spoilNext(AckDecoder.TEMPLATE_ID, MessageHeaderDecoder.templateIdEncodingOffset() + 1);

        assertThatThrownBy(() -> trader.sendNew(1, 1)).hasMessage("1 actions got no answer");
    }

    private void spoilNext(int templateId, int offset) {
        spoiledMessage = templateId;
        spoiledOffset = offset;
    }

    private final class Spoiler implements Rig {
        private final Rig venue;

        Spoiler(Rig venue) {
            this.venue = venue;
        }

        @Override
        public Connection connect(int gateway, Reader reader) {
            return venue.connect(gateway, (frame, length) -> {
                if (new MessageHeaderDecoder().wrap(new UnsafeBuffer(frame), 0).templateId() == spoiledMessage) {
                    frame[spoiledOffset] ^= 1;
                    spoiledMessage = NONE;
                }
                reader.onFrame(frame, length);
            });
        }

        @Override
        public int protocolVersion() {
            return venue.protocolVersion();
        }

        @Override
        public void advance(long ns) {
            venue.advance(ns);
        }

        @Override
        public long spent(Part part) {
            return venue.spent(part);
        }
    }
}
