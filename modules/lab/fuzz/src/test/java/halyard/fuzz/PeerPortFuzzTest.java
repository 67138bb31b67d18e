package halyard.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import halyard.orders.Site;
import halyard.replication.Replication;
import halyard.replication.sbe.EntriesDecoder;
import halyard.replication.sbe.EntriesEncoder;
import halyard.replication.sbe.MessageHeaderDecoder;
import halyard.replication.sbe.MessageHeaderEncoder;
import halyard.replication.sbe.ParcelDecoder;
import halyard.replication.sbe.ParcelEncoder;
import halyard.replication.sbe.PeerHelloEncoder;
import halyard.replication.sbe.StatusDecoder;
import halyard.replication.sbe.StatusEncoder;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.provider.MethodSource;

/** What a backup hears on a link that says it is from the primary's site. */
class PeerPortFuzzTest {
    private static final int BODY = MessageHeaderDecoder.ENCODED_LENGTH;
    private static final List<Integer> MAY_FOLLOW_HELLO =
            List.of(EntriesDecoder.TEMPLATE_ID, ParcelDecoder.TEMPLATE_ID);

    private static @Nullable FuzzedVenue shared;

    static Stream<byte[]> seeds() {
        var header = new MessageHeaderEncoder();
        byte[] hello = Frames.encode(frame -> new PeerHelloEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .venueId(FuzzedVenue.VENUE.id())
                .shardCount(1)
                .limit());
        byte[] status = Frames.encode(frame ->
                new StatusEncoder().wrapAndApplyHeader(frame, 0, header).limit());
        byte[] entries = Frames.encode(frame -> new EntriesEncoder()
                .wrapAndApplyHeader(frame, 0, header).stream(halyard.replication.sbe.Stream.LEAD)
                        .epoch(3)
                        .putBatches(new byte[40], 0, 40)
                        .limit());
        byte[] parcel = Frames.encode(frame -> new ParcelEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .sequence(1)
                .putZstd(new byte[40], 0, 40)
                .limit());
        return Stream.of(Frames.join(hello, status), Frames.join(hello, entries), Frames.join(hello, parcel));
    }

    @MethodSource("seeds")
    @FuzzTest(maxDuration = "1m")
    void malformedFramesCloseTheLinkAndStopNoReplica(byte[] input) {
        FuzzedVenue venue = FuzzedVenue.next(shared);
        shared = null;
        Wire wire = venue.connect(Site.WEST);
        List<byte[]> frames = Frames.split(input);
        frames.removeIf(PeerPortFuzzTest::isWellFormedStatus);

        frames.forEach(wire::send);
        venue.world.runFor(2 * FuzzedVenue.MS);

        if (!frames.isEmpty()
                && isHello(frames.get(0))
                && frames.stream().skip(1).anyMatch(frame -> !MAY_FOLLOW_HELLO.contains(templateOf(frame)))) {
            assertThat(wire.closed).isTrue();
        }
        wire.end();
        venue.assertStillTrades();
        shared = venue;
    }

    static boolean isHello(byte[] frame) {
        return frame.length >= BODY && Replication.isPeerHello(new UnsafeBuffer(frame));
    }

    private static int templateOf(byte[] frame) {
        return frame.length < BODY
                ? 0
                : new MessageHeaderDecoder().wrap(new UnsafeBuffer(frame), 0).templateId();
    }

    /** Replicas believe each other, so a well-formed lie is outside what they must withstand. */
    private static boolean isWellFormedStatus(byte[] frame) {
        if (templateOf(frame) != StatusDecoder.TEMPLATE_ID
                || frame.length < BODY + StatusDecoder.diskLowEncodingOffset()) {
            return false;
        }
        var status = new StatusDecoder().wrap(new UnsafeBuffer(frame), BODY, StatusDecoder.BLOCK_LENGTH, 0);
        return Math.max(status.roleRaw(), status.wantedRaw()) <= 3
                && (status.recoveringRaw()
                                | status.incompleteRaw()
                                | status.holdsActionsRaw()
                                | status.relaxedRaw()
                                | status.voteRecoveringRaw()
                                | status.pinnedRaw())
                        <= 1;
    }
}
