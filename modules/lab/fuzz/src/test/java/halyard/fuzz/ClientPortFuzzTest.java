package halyard.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.CancelOnDisconnectEncoder;
import halyard.clientprotocol.sbe.CloseDecoder;
import halyard.clientprotocol.sbe.LogonDecoder;
import halyard.clientprotocol.sbe.LogonEncoder;
import halyard.clientprotocol.sbe.MassCancelEncoder;
import halyard.clientprotocol.sbe.MassQuoteEncoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.OpenOrdersRequestEncoder;
import halyard.clientprotocol.sbe.OrderStatusRequestEncoder;
import halyard.clientprotocol.sbe.ScopeCode;
import halyard.clientprotocol.sbe.SubmitWithTermsEncoder;
import halyard.clientprotocol.sbe.SubscribeEncoder;
import halyard.clientprotocol.sbe.UnsubscribeEncoder;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.provider.MethodSource;

class ClientPortFuzzTest {
    private static final int SESSION = 0x5A5A;

    private static @Nullable FuzzedVenue shared;

    static Stream<byte[]> seeds() {
        var header = new MessageHeaderEncoder();
        byte[] logon = Trader.logon(SESSION);
        byte[] resumingLogon = Frames.encode(frame -> {
            var message = new LogonEncoder()
                    .wrapAndApplyHeader(frame, 0, header)
                    .startedMicros(0)
                    .wantsGeneration(Bool.NO)
                    .ageMicros(0)
                    .defersStart(Bool.NO)
                    .session(SESSION);
            message.cursorsCount(1).next().shard(0).position(3).reportNumber(0);
            return message.key(FuzzedVenue.KEY).limit();
        });
        byte[] status = Frames.encode(frame -> new OrderStatusRequestEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .account(3)
                .instrument(1)
                .clientId("resting-1")
                .limit());
        byte[] open = Frames.encode(frame -> new OpenOrdersRequestEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .limit());
        byte[] unsubscribe = Frames.encode(frame ->
                new UnsubscribeEncoder().wrapAndApplyHeader(frame, 0, header).limit());
        byte[] massCancel = Frames.encode(frame -> new MassCancelEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .scope(ScopeCode.ACCOUNT)
                .target(3)
                .clientId("all")
                .limit());
        byte[] guard = Frames.encode(frame -> new CancelOnDisconnectEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .graceMs(500)
                .limit());
        byte[] stop = Frames.encode(frame -> new SubmitWithTermsEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .account(3)
                .instrument(1)
                .quantity(1)
                .stopPrice(900)
                .clientId("stop")
                .refId("")
                .limit());
        byte[] quote = Frames.encode(frame -> {
            var message =
                    new MassQuoteEncoder().wrapAndApplyHeader(frame, 0, header).account(3);
            message.entriesCount(1).next().instrument(1).bidPrice(1).bidQuantity(1);
            return message.clientId("quote").limit();
        });
        Stream<byte[]> actions =
                Stream.concat(Stream.of(logon), Actions.varied().stream().map(Trader::submit));
        return Stream.of(
                Frames.join(actions.toArray(byte[][]::new)),
                Frames.join(resumingLogon, status, open),
                Frames.join(logon, massCancel, massCancel),
                Frames.join(logon, stop, quote, quote),
                Frames.join(logon, guard, Trader.submit(Actions.varied().get(0))),
                Frames.join(logon, subscribe(0)),
                Frames.join(logon, subscribe(1), unsubscribe));
    }

    @MethodSource("seeds")
    @FuzzTest(maxDuration = "1m")
    void nothingThatAClientSendsHarmsAnother(byte[] input) {
        FuzzedVenue venue = FuzzedVenue.next(shared);
        shared = null;
        var wire = new Wire(venue.world, FuzzedVenue.GATEWAY.site(), FuzzedVenue.GATEWAY.address());

        Frames.split(input).stream()
                .filter(frame -> !supersedesTheTrader(frame))
                .forEach(wire::send);
        venue.world.runFor(5 * FuzzedVenue.MS);

        if (wire.closed) {
            assertThat(new MessageHeaderDecoder().wrap(wire.heard.getLast(), 0).templateId())
                    .as("a close says why")
                    .isEqualTo(CloseDecoder.TEMPLATE_ID);
        }
        wire.end();
        venue.assertStillTrades();
        shared = venue;
    }

    private static boolean supersedesTheTrader(byte[] frame) {
        var bytes = new UnsafeBuffer(frame);
        int body = MessageHeaderDecoder.ENCODED_LENGTH;
        return frame.length >= body + LogonDecoder.startedMicrosEncodingOffset()
                && new MessageHeaderDecoder().wrap(bytes, 0).templateId() == LogonDecoder.TEMPLATE_ID
                && bytes.getShort(body) == Trader.SESSION;
    }

    private static byte[] subscribe(int cursorCount) {
        return Frames.encode(frame -> {
            var message = new SubscribeEncoder().wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder());
            message.snapshot(Bool.YES).instrumentsCount(1).next().instrument(1);
            var cursors = message.cursorsCount(cursorCount);
            for (int shard = 0; shard < cursorCount; shard++) {
                cursors.next().shard(shard).position(2);
            }
            return message.limit();
        });
    }
}
