package halyard.simulator;

import halyard.orders.Site;
import halyard.replication.sbe.MessageHeaderEncoder;
import halyard.replication.sbe.PeerHelloEncoder;
import halyard.replication.sbe.PledgeEncoder;
import halyard.replication.sbe.PledgeStep;
import halyard.replication.sbe.StatusEncoder;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.venue.Venue;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** All that South says on a new link before it has heard anything on it, in an earlier life that offers a pledge. */
record StragglingOffer(Venue venue, int run) implements LinkHandler {
    private static final long LIFE = 77;

    private static final int MAX_FRAME = 1024;
    private static final short NO_SITE = 255;

    @Override
    public void onOpen(Link link) {
        var header = new MessageHeaderEncoder();
        link.commit(new PeerHelloEncoder()
                .wrapAndApplyHeader(emptyFrame(link), 0, header)
                .venueId(venue.id())
                .shardCount(venue.shardCount())
                .site((short) Site.SOUTH.ordinal())
                .limit());
        link.commit(new PledgeEncoder()
                .wrapAndApplyHeader(emptyFrame(link), 0, header)
                .step(PledgeStep.OFFER)
                .pledge(1)
                .limit());
        link.commit(new StatusEncoder()
                .wrapAndApplyHeader(emptyFrame(link), 0, header)
                .life(LIFE)
                .run(run)
                .successor(NO_SITE)
                .waived(NO_SITE)
                .limit());
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int length) {}

    @Override
    public void onClosed(Link link) {}

    private static MutableDirectBuffer emptyFrame(Link link) {
        MutableDirectBuffer frame = link.claim(MAX_FRAME);
        frame.setMemory(0, MAX_FRAME, (byte) 0);
        return frame;
    }
}
