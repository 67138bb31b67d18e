package halyard.simulator.text;

import static halyard.simulator.text.TextVenue.MS;

import halyard.fakeruntime.FakeChannel;
import halyard.fakeruntime.FakeLoop;
import halyard.orders.Site;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.simulator.text.Findings.Promise;
import halyard.simulator.text.Request.Answer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A text client's TCP connection, and the requests on it that have no answer yet. */
abstract class Connection implements LinkHandler {
    private record Unread(Request request, long end) {}

    private static final long ANSWER_LIMIT_NS = 2000 * MS;

    private static final long DIAL_LIMIT_NS = 1000 * MS;

    final TextVenue venue;
    final Port port;
    final FakeLoop loop;
    int session;

    private final String client;
    private final Link link;
    private final long dialledNs;
    private final List<Request> unanswered = new ArrayList<>();
    private final ArrayDeque<Unread> unread = new ArrayDeque<>();
    private long bytesSent;
    private long bytesRead;
    private int messagesToLive = Integer.MAX_VALUE;
    private boolean closed;

    /** One in five comes from any site, so that its bytes are slow, and can be held by a cut. */
    Connection(TextVenue venue, String client, int session, Port port) {
        this.venue = venue;
        this.client = client;
        this.session = session;
        this.port = port;
        loop = venue.world.newLoop(
                client,
                venue.oneIn(5)
                        ? venue.random.nextInt(Site.COUNT)
                        : port.thread().zone());
        link = loop.connect(port.address(), Integer.MAX_VALUE, this);
        FakeChannel.watchReadsFrom(link, this::onReadByGateway);
        dialledNs = venue.world.nowNs();
        log("dials " + port + " from " + Site.at(loop.zone()));
    }

    /** Whether it has got far enough to send requests. */
    abstract boolean isLoggedOn();

    /** Whether what is sent now surely has a generation, or follows the answer to the logon. */
    boolean followsChains() {
        return false;
    }

    abstract void write(Request request);

    abstract void onBytes(byte[] bytes);

    /** Ends it by its protocol's own goodbye, if it has one. */
    void leave() {
        close();
    }

    final boolean isReady() {
        return !closed && link.isOpen() && isLoggedOn();
    }

    /** A cut can swallow a refusal. */
    final boolean hasDialledInVain() {
        return !link.isOpen() && venue.world.nowNs() - dialledNs > DIAL_LIMIT_NS;
    }

    final boolean isClosed() {
        return closed;
    }

    final boolean awaitsAnswers() {
        return !closed && !unanswered.isEmpty();
    }

    /** It will break after this many more messages, and lose what has come behind them. */
    final void breakAfter(int messages) {
        messagesToLive = messages;
    }

    final void submit(Request request) {
        request.isTimed = loop.zone() == port.thread().zone() && port.isServing();
        request.isOrdered = followsChains();
        venue.sent.add(request);
        unanswered.add(request);
        write(request);
        unread.add(new Unread(request, bytesSent));
    }

    final void requireAnswersInTime() {
        for (Request request : unanswered) {
            request.isTimed &= port.isServing();
            venue.findings.require(
                    !request.isTimed || venue.world.nowNs() - request.sentNs <= ANSWER_LIMIT_NS,
                    Promise.ONE_ANSWER_IN_TIME,
                    () -> "no answer in 2 s to " + request);
        }
    }

    final @Nullable Request oldestUnanswered(String id) {
        return unanswered.stream()
                .filter(each -> each.id.equals(id))
                .findFirst()
                .orElse(null);
    }

    final void onAnswer(Request request, Answer answer) {
        venue.findings.require(
                request.answer == Answer.NONE,
                Promise.ONE_ANSWER_IN_TIME,
                () -> request + " had a second answer, " + answer);
        unanswered.remove(request);
        request.answer = answer;
        request.answeredNs = venue.world.nowNs();
    }

    /** A logon that is refused for want of a start leaves nothing in doubt. */
    final void rejectUnanswered() {
        List.copyOf(unanswered).forEach(request -> onAnswer(request, Answer.REJECTED));
    }

    /** Counts a message that has been handled. */
    final void age() {
        if (--messagesToLive == 0) {
            close();
        }
    }

    /** Now and then in two pieces. */
    final void send(byte[] bytes) {
        int cut = venue.oneIn(8) ? venue.random.nextInt(1, bytes.length) : 0;
        if (cut > 0) {
            sendPiece(bytes, 0, cut);
            link.flush();
        }
        sendPiece(bytes, cut, bytes.length - cut);
    }

    final void close() {
        if (!closed) {
            closed = true;
            log("has closed its connection to " + port);
            link.close();
        }
    }

    final void log(String text) {
        venue.log(client, text);
    }

    @Override
    public final void onFrame(Link from, DirectBuffer frame, int length) {
        if (length == 0) {
            close();
        } else {
            var bytes = new byte[length];
            frame.getBytes(0, bytes);
            onBytes(bytes);
        }
    }

    @Override
    public final void onClosed(Link ended) {
        close();
    }

    @Override
    public final String toString() {
        return client + " at " + port;
    }

    private void onReadByGateway(int bytes) {
        bytesRead += bytes;
        while (!unread.isEmpty() && unread.element().end <= bytesRead) {
            Request request = unread.remove().request;
            request.historyWhenRead = venue.historyEnd.applyAsLong(venue.shardOf(request.action.instrument));
        }
    }

    private void sendPiece(byte[] bytes, int offset, int length) {
        bytesSent += length;
        link.claim(length).putBytes(0, bytes, offset, length);
        link.commit(length);
    }
}
