package halyard.relay;

import halyard.orders.Site;
import halyard.runtime.Address;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/**
 * The client of a relay's control port. It holds no connection between calls. A change is in force when its call
 * returns. A relay that doesn't answer gives {@link UncheckedIOException}, and one that refuses gives
 * {@link IllegalArgumentException}.
 */
public final class RelayControl {
    private static final int TIMEOUT_MS = 10_000;

    private final Address address;

    public RelayControl(Address address) {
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

    /** Lifts all blocks. The delay stays as it is. */
    public void heal() {
        ask("heal");
    }

    /** Changes the delay of all that is sent from now on. */
    public void setDelay(Duration roundTrip, Duration jitter) {
        ask("delay " + roundTrip + " " + jitter);
    }

    /** An answer also shows that the relay serves all its routes. */
    public LinkConditions conditions() {
        return ask("conditions");
    }

    LinkConditions ask(String request) {
        String reply;
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.host(), address.port()), TIMEOUT_MS);
            socket.setSoTimeout(TIMEOUT_MS);
            var frame = ByteBuffer.allocate(Integer.BYTES + request.length()).order(ByteOrder.LITTLE_ENDIAN);
            frame.putInt(request.length()).put(request.getBytes(StandardCharsets.US_ASCII));
            socket.getOutputStream().write(frame.array());

            var input = new DataInputStream(socket.getInputStream());
            int length = Integer.reverseBytes(input.readInt());
            if (length < 0 || length > ControlServer.MAX_FRAME_LENGTH) {
                throw new IOException("something else listens there");
            }
            byte[] bytes = new byte[length];
            input.readFully(bytes);
            reply = new String(bytes, StandardCharsets.US_ASCII);
        } catch (IOException e) {
            throw new UncheckedIOException("the relay at " + address + " does not answer: " + e, e);
        }
        if (!reply.startsWith(ControlServer.OK)) {
            throw new IllegalArgumentException("the relay at " + address + " refused: " + reply);
        }
        return LinkConditions.fromWords(reply.substring(ControlServer.OK.length()));
    }
}
