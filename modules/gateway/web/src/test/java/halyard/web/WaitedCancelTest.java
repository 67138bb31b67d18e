package halyard.web;

import static halyard.web.SimulatedPort.MS;
import static halyard.web.SimulatedPort.send;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In simulated time, a WebSocket's request has waited before it is read, and then finds no primary. */
class WaitedCancelTest implements LinkHandler {
    private static final Map<String, String> FIELDS =
            Map.of("cancel", "'account':1,'instrument':'A','ref_id':'a'", "mass_cancel", "'scope':'firm'");

    private final SimulatedPort port = new SimulatedPort();
    private final FakeWorld world = port.world;
    private final FakeLoop gateway = port.gateway;
    private final List<FakeLoop> engines = port.engines;
    private final StringBuilder heard = new StringBuilder();

    @ParameterizedTest
    @CsvSource({"cancel, 450", "cancel, 5000", "mass_cancel, 450"})
    void thatWaitCountsTowardsItsLimitButLeavesItASecond(String type, long waitedMs) {
        Link socket = logOn();
        engines.subList(1, engines.size()).forEach(FakeLoop::pause);
        world.runFor(1000 * MS);
        gateway.pause();
        send(
                socket,
                RawSocket.framed("{'type':'%s','request':7,'client_id':'c',%s}".formatted(type, FIELDS.get(type))));
        world.runFor(waitedMs * MS);
        gateway.resume();

        world.runFor(1000 * MS);
        assertThat(heard).doesNotContain("\"request\":\"7\"");
        world.runFor(200 * MS);
        assertThat(heard).contains("\"request\":\"7\"");
        world.runFor(500 * MS);
        assertThat(heard).containsOnlyOnce("\"request\":\"7\"");
    }

    @Test
    void anOrderThatHasWaitedIsAnsweredInTimeThoughThePrimaryGoesSilent() {
        Link socket = logOn();
        gateway.pause();
        send(
                socket,
                RawSocket.framed("{'type':'new','request':7,'client_id':'n','account':1,'instrument':'A',"
                        + "'side':'buy','price':1,'quantity':1}"));
        world.runFor(450 * MS);
        engines.forEach(FakeLoop::pause);
        gateway.resume();

        world.runFor(1350 * MS);

        assertThat(heard).containsOnlyOnce("\"request\":\"7\"");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "cancel | 'client_id':'c','account':1,'instrument':'A','ref_id':'a'",
                "mass_cancel | 'client_id':'c','scope':'firm'",
                "trading_status | 'instrument':'A'",
                "depth | 'instrument':'A'",
                "trades | 'instrument':'A'"
            })
    void aLongWaitInTheSocketAndOneForStalledMatchersDoNotAddUp(String type, String fields) {
        Link socket = logOn();
        gateway.pause();
        send(socket, RawSocket.framed("{'type':'%s','request':7,%s}".formatted(type, fields)));
        world.runFor(1100 * MS);
        engines.forEach(engine -> engine.stallSpawned(5000 * MS));
        gateway.resume();

        world.runFor(300 * MS);
        assertThat(heard).doesNotContain("\"request\":\"7\"");
        world.runFor(600 * MS);
        assertThat(heard).containsOnlyOnce("\"request\":\"7\"");
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        heard.append(frame.getStringWithoutLengthAscii(0, length));
    }

    @Override
    public void onClosed(Link closed) {}

    private Link logOn() {
        Link socket = port.connect(world.newLoop("client", 0), this);
        send(socket, RawSocket.UPGRADE);
        world.runFor(10 * MS);
        send(socket, RawSocket.framed("{'type':'logon','key':'key','session':1}"));
        world.runFor(1000 * MS);
        assertThat(heard).contains("logon_accepted");
        return socket;
    }
}
