package halyard.replication;

import halyard.replication.sbe.HeldUpDecoder;
import halyard.replication.sbe.HeldUpEncoder;
import halyard.replication.sbe.MessageHeaderDecoder;
import halyard.replication.sbe.MessageHeaderEncoder;
import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The {@link Sentry}'s connection to one peer of one replica. It is a lane of their link, and ends with that. */
final class SentryLink implements LinkHandler {
    static final int LANE = 254;

    private static final int LENGTH = MessageHeaderEncoder.ENCODED_LENGTH + HeldUpEncoder.BLOCK_LENGTH;

    private final Address address;
    private final Timeouts timeouts;
    private volatile @Nullable Consumer<Link> wantedHello;

    // The rest is the sentry's.
    private @Nullable Consumer<Link> hello;
    private @Nullable Link link;
    private long nextDialNs;
    private long nextUseNs;

    SentryLink(Address address, Timeouts timeouts) {
        this.address = address;
        this.timeouts = timeouts;
    }

    static boolean saysHeldUp(DirectBuffer frame) {
        var header = new MessageHeaderDecoder();
        return frame.capacity() >= LENGTH
                && header.wrap(frame, 0).templateId() == HeldUpDecoder.TEMPLATE_ID
                && new HeldUpDecoder().wrapAndApplyHeader(frame, 0, header).isSoRaw() != 0;
    }

    /** On the sequencer's thread. The hello names the present link, and is said on the sentry's. Null means that there is none. */
    void follow(@Nullable Consumer<Link> helloOfLink) {
        wantedHello = helloOfLink;
    }

    boolean isWanted() {
        return wantedHello != null;
    }

    void work(Loop loop, boolean isHeldUp, long nowNs) {
        Consumer<Link> wanted = wantedHello;
        if (!Objects.equals(wanted, hello) || (nowNs >= nextDialNs && (link == null || !link.isOpen()))) {
            if (link != null) {
                link.close();
            }
            hello = wanted;
            link = wanted == null ? null : loop.connect(address, Errands.MAX_FRAME_LENGTH, this);
            nextDialNs = nowNs + timeouts.deadLinkNs();
        } else if (link != null && link.isOpen() && link.backlog() == 0 && (isHeldUp || nowNs >= nextUseNs)) {
            nextUseNs = nowNs + timeouts.settleNs(); // Firewalls forget idle connections.
            new HeldUpEncoder()
                    .wrapAndApplyHeader(link.claim(LENGTH), 0, new MessageHeaderEncoder())
                    .isSo(StatusSender.flag(isHeldUp));
            link.commit(LENGTH);
        }
    }

    @Override
    public void onOpen(Link opened) {
        if (hello != null && opened.equals(link)) {
            hello.accept(opened);
        }
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {}

    @Override
    public void onClosed(Link closed) {}
}
