package halyard.load;

import halyard.clientprotocol.sbe.AckDecoder;
import halyard.clientprotocol.sbe.HeartbeatDecoder;
import halyard.clientprotocol.sbe.InvalidDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.RejectDecoder;
import halyard.clientprotocol.sbe.UnknownDecoder;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.venue.Firm;
import java.util.BitSet;
import java.util.concurrent.ThreadLocalRandom;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;

/** One session of a {@link Flood}. It sends whenever its socket has room, however many answers it is owed. */
final class Pipeline implements LinkHandler {
    private static final int BATCH = 128;
    private static final int MAX_FRAME_LENGTH = 64 << 10;
    private static final int MAX_UNSENT_BYTES = 16 << 10;

    private final Loop loop;
    private final Flood.Plan plan;
    private final Firm firm;
    private final String key;
    private final int session;
    private final String stem;
    private final Link link;
    private final PlainFrames frames = new PlainFrames();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final AckDecoder ack = new AckDecoder();
    private final RejectDecoder reject = new RejectDecoder();
    private final LongArrayList batchTimesNs = new LongArrayList();
    private final BitSet answered = new BitSet();
    private boolean loggedOn;
    private boolean closed;
    private int sent;
    private long acked;
    private long rejected;
    private long unknown;
    private long longestNs;

    Pipeline(Loop loop, LoadSettings settings, Flood.Plan plan, int session) {
        this.loop = loop;
        this.plan = plan;
        this.session = session;
        firm = plan.firm();
        key = settings.keys.apply(firm);
        stem = Integer.toString(ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE), Character.MAX_RADIX);
        link = loop.connect(plan.gateway().address(), MAX_FRAME_LENGTH, this);
    }

    /** Sends one batch if it is due and fits, and returns whether it did. */
    boolean send(long nowNs) {
        if (!loggedOn || closed || link.backlog() > MAX_UNSENT_BYTES || !isDue(nowNs)) {
            return false;
        }
        batchTimesNs.addLong(nowNs);
        for (int i = 0; i < BATCH; i++) {
            boolean cancel = i < BATCH * plan.shareOfCancels();
            link.commit(frames.submit(
                    link.claim(PlainFrames.ROOM), ++sent, cancel, firm.firstAccount(), plan.instrument(), stem));
        }
        return true;
    }

    boolean awaitsAnswers() {
        return !closed && acked + rejected + unknown < sent;
    }

    Flood.Outcome outcome() {
        return new Flood.Outcome(sent, acked, rejected, unknown, longestNs / 1e6);
    }

    @Override
    public void onOpen(Link opened) {
        link.commit(frames.logon(link.claim(PlainFrames.ROOM), key, session));
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        switch (header.wrap(frame, 0).templateId()) {
            case HeartbeatDecoder.TEMPLATE_ID -> loggedOn = true;
            case AckDecoder.TEMPLATE_ID -> {
                int id = ack.wrapAndApplyHeader(frame, 0, header).limit();
                int prefix = stem.length() + 1;
                acked += answer(frame.parseNaturalIntAscii(id + 1 + prefix, frame.getByte(id) - prefix));
            }
            case RejectDecoder.TEMPLATE_ID ->
                rejected += answer(reject.wrapAndApplyHeader(frame, 0, header).request());
            case UnknownDecoder.TEMPLATE_ID ->
                unknown += answer(new UnknownDecoder()
                        .wrapAndApplyHeader(frame, 0, header)
                        .request());
            case InvalidDecoder.TEMPLATE_ID ->
                throw new IllegalStateException(new InvalidDecoder()
                        .wrapAndApplyHeader(frame, 0, header)
                        .reason());
            default -> {}
        }
    }

    @Override
    public void onClosed(Link ended) {
        closed = true;
    }

    private boolean isDue(long nowNs) {
        return sent == 0 || sent <= (nowNs - batchTimesNs.getLong(0)) / 1e9 * plan.perSecond() / plan.sessions();
    }

    /** Returns 1 for a request's first answer, and else 0: an ack may follow an unknown. */
    private int answer(long request) {
        int index = (int) request - 1;
        if (answered.get(index)) {
            return 0;
        }
        answered.set(index);
        longestNs = Math.max(longestNs, loop.nanoTime() - batchTimesNs.getLong(index / BATCH));
        return 1;
    }
}
