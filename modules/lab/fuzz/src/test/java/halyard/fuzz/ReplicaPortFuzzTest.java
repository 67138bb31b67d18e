package halyard.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import halyard.orders.Action;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;
import halyard.orders.EncodedLists;
import halyard.orders.EraPosition;
import halyard.orders.GuardOrigin;
import halyard.orders.MassCancel;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.shardprotocol.GuardRequest;
import halyard.shardprotocol.PresenceEntry;
import halyard.shardprotocol.SubmitEntry;
import halyard.shardprotocol.sbe.AskGuardsEncoder;
import halyard.shardprotocol.sbe.ChangeRulesEncoder;
import halyard.shardprotocol.sbe.ChangeSessionsEncoder;
import halyard.shardprotocol.sbe.CopyCheckpointEncoder;
import halyard.shardprotocol.sbe.CopyHistoryEncoder;
import halyard.shardprotocol.sbe.CopyIndexEncoder;
import halyard.shardprotocol.sbe.FollowEncoder;
import halyard.shardprotocol.sbe.HandoverEncoder;
import halyard.shardprotocol.sbe.HelloEncoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.NextPageEncoder;
import halyard.shardprotocol.sbe.PresenceEncoder;
import halyard.shardprotocol.sbe.QueryFreshEncoder;
import halyard.shardprotocol.sbe.QueryOpenEncoder;
import halyard.shardprotocol.sbe.QueryOrderEncoder;
import halyard.shardprotocol.sbe.QueryOrdersEncoder;
import halyard.shardprotocol.sbe.QueryRulesEncoder;
import halyard.shardprotocol.sbe.QuerySessionsEncoder;
import halyard.shardprotocol.sbe.ReadExcerptsEncoder;
import halyard.shardprotocol.sbe.ReadHistoryEncoder;
import halyard.shardprotocol.sbe.ResumeEncoder;
import halyard.shardprotocol.sbe.SubmitMassCancelDecoder;
import halyard.shardprotocol.sbe.SubmitMassCancelEncoder;
import halyard.shardprotocol.sbe.SubmitsDecoder;
import halyard.shardprotocol.sbe.SubmitsEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** What gateways, operators and copying peers send to a replica. */
class ReplicaPortFuzzTest {
    private static final int EPOCH_AT = MessageHeaderEncoder.ENCODED_LENGTH + SubmitsEncoder.epochEncodingOffset();

    private static final Set<Integer> SUBMITS = Set.of(SubmitsDecoder.TEMPLATE_ID, SubmitMassCancelDecoder.TEMPLATE_ID);

    private static final int OPEN = -1;
    private static final int CLOSE = -2;

    private static @Nullable FuzzedVenue shared;

    static Stream<byte[]> seeds() {
        var header = new MessageHeaderEncoder();
        byte[] id = Frames.encode(buffer -> {
            var out = new ByteWriter().wrap(buffer, 0);
            ClientId.of("resting-1").write(out);
            return out.offset();
        });
        Stream<byte[]> requests = Stream.of(
                Frames.encode(frame ->
                        new FollowEncoder().wrapAndApplyHeader(frame, 0, header).limit()),
                Frames.encode(frame -> new ReadHistoryEncoder()
                        .wrapAndApplyHeader(frame, 0, header)
                        .position(5)
                        .historyOffset(-1)
                        .limit()),
                Frames.encode(frame -> new ReadHistoryEncoder()
                        .wrapAndApplyHeader(frame, 0, header)
                        .historyOffset(7)
                        .limit()),
                Frames.encode(frame -> new QueryOrderEncoder()
                        .wrapAndApplyHeader(frame, 0, header)
                        .account(3)
                        .instrument(1)
                        .putClientId(id, 0, id.length)
                        .limit()),
                Frames.encode(frame -> {
                    var query = new QueryOrdersEncoder().wrapAndApplyHeader(frame, 0, header);
                    query.firstAccount(1)
                            .lastAccount(9)
                            .instrumentsCount(1)
                            .next()
                            .instrument(1);
                    return query.limit();
                }),
                Frames.encode(frame -> new QueryFreshEncoder()
                        .wrapAndApplyHeader(frame, 0, header)
                        .limit()),
                Frames.encode(frame -> new QueryOpenEncoder()
                        .wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder())
                        .putNames(new byte[] {3, 1, 1, 'a'}, 0, 4)
                        .limit()),
                Frames.encode(frame -> new QuerySessionsEncoder()
                        .wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder())
                        .request(1)
                        .putSessions(new byte[] {1, 2}, 0, 2)
                        .limit()),
                Frames.encode(frame -> new ChangeSessionsEncoder()
                        .wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder())
                        .request(1)
                        .epoch(3)
                        .putValues(new byte[] {1, 1, 1, 1, 'a', 1}, 0, 6)
                        .limit()),
                Frames.encode(frame -> new ReadExcerptsEncoder()
                        .wrapAndApplyHeader(frame, 0, header)
                        .request(1)
                        .position(1)
                        .historyOffset(-1)
                        .putTopics(new byte[] {1, 0, 1, 0}, 0, Integer.BYTES)
                        .limit()),
                Frames.encode(frame -> new HandoverEncoder()
                        .wrapAndApplyHeader(frame, 0, header)
                        .site((short) 1)
                        .limit()),
                Frames.encode(frame -> new ResumeEncoder()
                        .wrapAndApplyHeader(frame, 0, header)
                        .missingSite((short) 2)
                        .gateways("north-1 north-2")
                        .stoppedGateways("north-2")
                        .limit()),
                Frames.encode(frame -> new CopyHistoryEncoder()
                        .wrapAndApplyHeader(frame, 0, header)
                        .upTo(5000)
                        .limit()),
                Frames.encode(frame -> new CopyIndexEncoder()
                        .wrapAndApplyHeader(frame, 0, header)
                        .upTo(5000)
                        .limit()),
                Frames.encode(frame -> new CopyCheckpointEncoder()
                        .wrapAndApplyHeader(frame, 0, header)
                        .upTo(5000)
                        .limit()));
        byte[] nextPage = Frames.encode(frame ->
                new NextPageEncoder().wrapAndApplyHeader(frame, 0, header).limit());
        return Stream.of(requests, controls(), Actions.varied().stream().map(ReplicaPortFuzzTest::submit))
                .flatMap(each -> each)
                .flatMap(request -> Stream.of(Frames.join(hello(), request, nextPage), inATrunk(request)));
    }

    @MethodSource("seeds")
    @FuzzTest(maxDuration = "1m")
    void noRequestStopsAReplicaOrAGateway(byte[] input) {
        FuzzedVenue venue = FuzzedVenue.next(shared);
        shared = null;
        Wire wire = venue.connect(venue.primary());

        List<byte[]> frames = Frames.split(input);
        int start = !frames.isEmpty() && opensStrand(frames.get(0)) ? Integer.BYTES : 0;
        for (byte[] frame : frames) {
            var bytes = new UnsafeBuffer(frame);
            int epochAt = start + EPOCH_AT;
            if (frame.length >= epochAt + Integer.BYTES
                    && SUBMITS.contains(
                            new MessageHeaderDecoder().wrap(bytes, start).templateId())) {
                bytes.putInt(epochAt, bytes.getInt(epochAt) + venue.epoch()); // So that 0 gets sequenced.
            }
            if (!PeerPortFuzzTest.isHello(Arrays.copyOfRange(frame, Math.min(start, frame.length), frame.length))) {
                wire.send(frame);
            }
        }
        venue.world.runFor(10 * FuzzedVenue.MS);

        wire.end();
        venue.assertStillTrades();
        assertThat(venue.world.logs()).noneMatch(line -> line.text().startsWith("history: the block"));
        shared = venue;
    }

    @Test
    void aSeedInATrunkReachesTheReplica() {
        FuzzedVenue venue = FuzzedVenue.next(null);
        Wire wire = venue.connect(venue.primary());

        Frames.split(inATrunk(hello())).subList(0, 2).forEach(wire::send);
        venue.world.runFor(10 * FuzzedVenue.MS);

        DirectBuffer answer = wire.heard.getFirst();
        assertThat(answer.getInt(0)).isEqualTo(1);
        assertThat(new MessageHeaderDecoder().wrap(answer, Integer.BYTES).schemaId())
                .isEqualTo(HelloEncoder.SCHEMA_ID);
    }

    /** Two strands to the shard, one to nobody, and a close. */
    private static byte[] inATrunk(byte[] request) {
        return Frames.join(
                signal(OPEN, 1, 0),
                inStrand(1, hello()),
                signal(OPEN, 2, 0),
                signal(OPEN, 3, 9),
                inStrand(1, request),
                signal(CLOSE, 2, 0));
    }

    private static boolean opensStrand(byte[] frame) {
        return frame.length == 3 * Integer.BYTES && new UnsafeBuffer(frame).getInt(0) == OPEN;
    }

    private static byte[] signal(int kind, int strand, int shard) {
        return littleEndian(3 * Integer.BYTES)
                .putInt(kind)
                .putInt(strand)
                .putInt(shard)
                .array();
    }

    private static byte[] inStrand(int strand, byte[] frame) {
        return littleEndian(Integer.BYTES + frame.length)
                .putInt(strand)
                .put(frame)
                .array();
    }

    private static ByteBuffer littleEndian(int length) {
        return ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    }

    private static Stream<byte[]> controls() {
        var header = new MessageHeaderEncoder();
        byte[] request = Frames.encode(buffer -> {
            var out = new ByteWriter().wrap(buffer, 0);
            MassCancel.ofFirm(0, ClientId.of("all")).write(out);
            return out.offset();
        });
        byte[] massCancel = Frames.encode(frame -> new SubmitMassCancelEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .session(SessionKey.of(1, 9))
                .putRequest(request, 0, request.length)
                .limit());
        byte[] query = Frames.encode(frame ->
                new QueryRulesEncoder().wrapAndApplyHeader(frame, 0, header).limit());
        Stream<byte[]> changes = Actions.settings().stream().map(setting -> {
            byte[] bytes = setting instanceof Setting.Guard guard
                    ? EncodedLists.encode(
                            List.of(new PresenceEntry(
                                    PresenceEntry.Kind.PRESENT,
                                    guard.session(),
                                    1,
                                    1,
                                    guard.graceMs(),
                                    new PresenceEntry.Request(1, 0),
                                    0)),
                            PresenceEntry::write)
                    : Setting.encode(List.of(setting));
            return Frames.encode(frame -> setting instanceof Setting.Guard
                    ? new PresenceEncoder()
                            .wrapAndApplyHeader(frame, 0, header)
                            .putChanges(bytes, 0, bytes.length)
                            .limit()
                    : new ChangeRulesEncoder()
                            .wrapAndApplyHeader(frame, 0, header)
                            .putSettings(bytes, 0, bytes.length)
                            .limit());
        });
        var seen = new EraPosition(0, 7);
        byte[] guards = EncodedLists.encode(
                List.of(new GuardRequest(
                        SessionKey.of(1, 9),
                        1,
                        1,
                        500,
                        seen,
                        seen,
                        true,
                        GuardRequest.Reason.ASKED,
                        new GuardOrigin(1, false, List.of(seen, seen)))),
                GuardRequest::write);
        byte[] askGuards = Frames.encode(frame -> new AskGuardsEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .putRequests(guards, 0, guards.length)
                .limit());
        return Stream.concat(Stream.of(massCancel, query, askGuards), changes);
    }

    static byte[] hello() {
        return Frames.encode(frame -> new HelloEncoder()
                .wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder())
                .venueId(FuzzedVenue.VENUE.id())
                .shardCount(1)
                .limit());
    }

    private static byte[] submit(Action action) {
        var bytes = new ExpandableArrayBuffer();
        var writer = new ByteWriter().wrap(bytes, 0);
        var entry = new SubmitEntry();
        entry.lifeNs = Long.MAX_VALUE;
        entry.write(writer);
        action.write(writer);
        return Frames.encode(frame -> new SubmitsEncoder()
                .wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder())
                .putAttempts(bytes, 0, writer.offset())
                .limit());
    }
}
