package halyard.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.clientprotocol.sbe.LogonDecoder;
import halyard.clientprotocol.sbe.SubmitDecoder;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** The recorder between a client and real links of the fake network. */
class RecordedLoopTest {
    private static final Address GATEWAY = new Address("gateway", 1);
    private static final int MAX_FRAME_LENGTH = 1024;

    private final FakeWorld world = new FakeWorld(1);
    private final RecordWriter record = RecordWriter.inMemory();
    private final List<String> heard = new ArrayList<>();

    @Test
    void framesPassBothWaysAndAreRecordedUntilTheLinkCloses() {
        var script = new ScriptedVenue();
        ScriptedClient session = script.logon(1);
        var trading = new RandomTrading(script, 1);
        script.send(session, trading.next());
        Action unanswered = trading.next();
        unanswered.clientId.setText("unanswered");
        session.attempt(unanswered);
        List<Frame> requests = script.frames.stream()
                .filter(frame -> frame.is(LogonDecoder.TEMPLATE_ID) || frame.is(SubmitDecoder.TEMPLATE_ID))
                .toList();
        List<Frame> answers = script.frames.stream()
                .filter(frame -> !requests.contains(frame))
                .toList();

        startGateway(requests.size(), answers);
        startClient(requests);
        world.runFor(1_000_000_000);
        record.close();

        assertThat(heard).containsExactly("frame", "frame", "frame", "closed");
        CheckResult result = Checker.check(record, CheckSettings.SIMULATION);
        assertThat(result.violations()).isEmpty();
        assertThat(result.count(Verdict.VERIFIED)).isEqualTo(1);
        assertThat(result.count(Verdict.IN_DOUBT)).isEqualTo(1);
    }

    @Test
    void anOpenRecordCannotBeChecked() {
        assertThatThrownBy(() -> Checker.check(record, CheckSettings.SIMULATION))
                .hasMessageContaining("closed");
    }

    private void startGateway(int requestCount, List<Frame> answers) {
        world.newLoop("gateway", 0).start(loop -> {
            loop.listen(GATEWAY, MAX_FRAME_LENGTH, accepted -> new LinkHandler() {
                private int received;

                @Override
                public void onFrame(Link link, DirectBuffer frame, int length) {
                    if (++received == requestCount) {
                        send(link, answers);
                        link.close();
                    }
                }

                @Override
                public void onClosed(Link link) {}
            });
            return nowNs -> Long.MAX_VALUE;
        });
    }

    private void startClient(List<Frame> requests) {
        world.newLoop("client", 0).start(loop -> {
            record.recorderFor(loop).clientLoop().connect(GATEWAY, MAX_FRAME_LENGTH, new LinkHandler() {
                @Override
                public void onOpen(Link link) {
                    send(link, requests);
                }

                @Override
                public void onFrame(Link link, DirectBuffer frame, int length) {
                    heard.add("frame");
                }

                @Override
                public void onClosed(Link link) {
                    heard.add("closed");
                }
            });
            return nowNs -> Long.MAX_VALUE;
        });
    }

    private static void send(Link link, List<Frame> frames) {
        for (Frame frame : frames) {
            link.claim(frame.bytes.capacity()).putBytes(0, frame.bytes.byteArray());
            link.commit(frame.bytes.capacity());
        }
    }
}
