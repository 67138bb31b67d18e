package halyard.replication;

import halyard.orders.MalformedDataException;
import halyard.replication.sbe.ErrandDecoder;
import halyard.replication.sbe.ErrandEncoder;
import halyard.replication.sbe.MessageHeaderDecoder;
import halyard.replication.sbe.MessageHeaderEncoder;
import halyard.runtime.Link;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Small requests that a backup takes to its primary, for a gateway that is cut off from that. An empty answer is a failure. */
public final class Errands {
    static final int MAX_FRAME_LENGTH = 16 << 10;

    private static final int BODY_AT =
            MessageHeaderEncoder.ENCODED_LENGTH + ErrandEncoder.BLOCK_LENGTH + ErrandEncoder.bodyHeaderLength();
    /** The answers to some are lost with their link, so the oldest give way. */
    private static final int MAX_UNANSWERED = 256;

    private static final byte[] FAILURE = {};

    private record Sent(Link link, Consumer<byte[]> listener) {}

    private final Backing backing;
    private final Map<Long, Sent> unanswered = new HashMap<>();
    private BiConsumer<byte[], Consumer<byte[]>> server = (request, answer) -> answer.accept(FAILURE);
    private long lastNumber;

    Errands(Backing backing) {
        this.backing = backing;
    }

    /** It gets each request of a peer's, and answers then or later. */
    public void serveWith(BiConsumer<byte[], Consumer<byte[]>> itsServer) {
        server = itsServer;
    }

    /** The listener may never hear. */
    public void send(byte[] request, Consumer<byte[]> listener) {
        Peer primary = backing.followed();
        Link link = primary == null ? null : primary.link;
        if (link == null) {
            listener.accept(FAILURE);
            return;
        }
        unanswered.put(++lastNumber, new Sent(link, listener));
        unanswered.remove(lastNumber - MAX_UNANSWERED);
        write(link, lastNumber, false, request);
    }

    void take(Peer peer, DirectBuffer frame) {
        if (frame.capacity() < BODY_AT) {
            throw new MalformedDataException("its errand is cut short");
        }
        var errand = new ErrandDecoder().wrapAndApplyHeader(frame, 0, new MessageHeaderDecoder());
        long number = errand.number();
        byte[] body = new byte[frame.capacity() - BODY_AT];
        frame.getBytes(BODY_AT, body);
        Link link = peer.link;
        if (errand.isAnswer() == 0) {
            server.accept(body, answer -> write(link, number, true, answer));
            return;
        }
        Sent sent = unanswered.remove(number);
        if (sent != null && sent.link.equals(link)) {
            sent.listener.accept(body);
        }
    }

    private static void write(@Nullable Link link, long number, boolean isAnswer, byte[] body) {
        if (link != null && link.isOpen()) {
            link.commit(new ErrandEncoder()
                    .wrapAndApplyHeader(link.claim(BODY_AT + body.length), 0, new MessageHeaderEncoder())
                    .number(number)
                    .isAnswer((short) (isAnswer ? 1 : 0))
                    .putBody(body, 0, body.length)
                    .limit());
        }
    }
}
