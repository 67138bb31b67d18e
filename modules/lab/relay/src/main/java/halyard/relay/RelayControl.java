package halyard.relay;

import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.BlockingLink;
import halyard.runtime.Security;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The client of a relay's control port. It holds no connection between calls. A change is in force when its call
 * returns. A relay that doesn't answer gives {@link UncheckedIOException}, and one that refuses gives
 * {@link IllegalArgumentException}.
 */
public final class RelayControl {
    private static final Duration LIMIT = Duration.ofSeconds(10);

    private final Address address;
    private final Security security;

    public RelayControl(Address address, Security security) {
        this.security = security;
        this.address = address;
    }

    /** Silently stops all that {@code from} sends across the link, on top of any earlier block. */
    public void block(Site from) {
        ask("block " + from);
    }

    /** Silently stops both directions. */
    public void blockBoth() {
        ask("block");
    }

    /** Silently stops both directions of the one route that begins there. */
    public void blockRoute(Address entrance) {
        ask("block-route " + entrance.port());
    }

    /** Lifts that route's own block, and no other. */
    public void healRoute(Address entrance) {
        ask("heal-route " + entrance.port());
    }

    /** Lifts all blocks. The delay and the bandwidth stay as they are. */
    public void heal() {
        ask("heal");
    }

    /** Changes the delay of all that is sent from now on. */
    public void setDelay(Duration roundTrip, Duration jitter) {
        ask("delay " + roundTrip + " " + jitter);
    }

    /** Limits each direction, over all its connections. */
    public void setBandwidth(long bytesASecond) {
        ask("bandwidth " + bytesASecond);
    }

    /** An answer also shows that the relay serves all its routes. */
    public LinkConditions conditions() {
        return ask("conditions");
    }

    LinkConditions ask(String request) {
        String reply;
        try (var link = BlockingLink.open(security, address, ControlServer.MAX_FRAME_LENGTH, LIMIT)) {
            link.send(new UnsafeBuffer(request.getBytes(StandardCharsets.US_ASCII)), request.length());
            DirectBuffer frame = link.receive(LIMIT);
            reply = frame.getStringWithoutLengthAscii(0, frame.capacity());
        } catch (IOException e) {
            throw new UncheckedIOException("the relay at " + address + " does not answer: " + e, e);
        }
        if (!reply.startsWith(ControlServer.OK)) {
            throw new IllegalArgumentException("the relay at " + address + " refused: " + reply);
        }
        return LinkConditions.fromWords(reply.substring(ControlServer.OK.length()));
    }
}
