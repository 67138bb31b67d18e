package halyard.adapter;

import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Dials;
import halyard.runtime.Duty;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.shardprotocol.sbe.AskKeeperDecoder;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.KeeperHelloEncoder;
import halyard.shardprotocol.sbe.KeeperRulingEncoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.Ruling;
import halyard.venue.Venue;
import halyard.venue.VenueWatch;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Rules on the pledges of its own site's replicas. The first to ask about one decides whether it is broken or sealed. It knows
 * nothing else of them: a pledge names a nonce that only its {@link Rulings} have.
 *
 * <p>A replica has it end its term before the shard goes on without a holder. In case an operator has wrongly called this
 * gateway stopped, it also seals nothing for a replica that knows less than it does of overrides and new tenants.
 */
final class PledgeKeeper implements Duty {
    private static final int MAX_FRAME_LENGTH = 4096;
    private static final int SHORTEST_QUESTION = AskKeeperDecoder.lifeEncodingOffset();
    /** No operator sees a gateway missed, calls it stopped and resumes in less. */
    private static final long LONGEST_STALL_NS = 5_000_000_000L;

    private final VenueWatch file;
    private final Venue venue;
    private final Site site;
    private final String name;
    private final Address ownAddress;
    private final Loop loop;
    private final long timeoutNs;
    private final List<Line> lines;
    private final MessageHeaderDecoder kind = new MessageHeaderDecoder();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final AskKeeperDecoder question = new AskKeeperDecoder();
    private final KeeperRulingEncoder answer = new KeeperRulingEncoder();
    private long ranNs;

    PledgeKeeper(VenueWatch file, Site site, String name, Address ownAddress, KeeperMemory memory, Loop loop) {
        this.file = file;
        venue = file.forDialling();
        this.site = site;
        this.ownAddress = ownAddress;
        this.loop = loop;
        this.name = name;
        timeoutNs = venue.tuning().takeoverTimeoutNs();
        ranNs = loop.nanoTime();
        lines = IntStream.range(0, venue.shardCount())
                .mapToObj(shard -> new Line(shard, memory.of(shard, loop)))
                .toList();
    }

    @Override
    public long work(long nowNs) {
        endTermsIfItStoodStill(nowNs);
        for (int i = 0; i < lines.size(); i++) {
            lines.get(i).work(nowNs);
        }
        return nowNs + Math.min(2 * timeoutNs, LONGEST_STALL_NS / 8);
    }

    /** A process that stood still may have missed an override. */
    private void endTermsIfItStoodStill(long nowNs) {
        if (nowNs - ranNs > LONGEST_STALL_NS) {
            lines.forEach(line -> line.rulings.endTerm());
        }
        ranNs = nowNs;
    }

    /** The link to one replica, which asks several times in each {@link #maxSilenceNs}. */
    private final class Line implements LinkHandler {
        private final long maxSilenceNs = 8 * timeoutNs;
        private final int shard;
        private final Dials dials;
        private final int[] latestTenancies = new int[Site.COUNT];
        private final Rulings rulings;
        private @Nullable Link open;
        private long heardNs;
        private int latestIncarnation;

        Line(int shard, ByteBuffer memory) {
            this.shard = shard;
            rulings = new Rulings(memory, loop.random());
            Address address = venue.route(site, venue.replicaAddress(shard, site));
            dials = new Dials(() -> loop.connect(address, MAX_FRAME_LENGTH, this), 2 * timeoutNs, maxSilenceNs);
        }

        void work(long nowNs) {
            if (open == null) {
                dials.work(nowNs);
            } else if (nowNs - heardNs > maxSilenceNs) {
                open.close();
            }
        }

        @Override
        public void onOpen(Link link) {
            dials.remove(link);
            dials.closeAll();
            open = link;
            heardNs = loop.nanoTime();
            boolean sharesMachine = venue.replicaAddress(shard, site).host().equals(ownAddress.host());
            link.commit(new KeeperHelloEncoder()
                    .wrapAndApplyHeader(link.claim(MAX_FRAME_LENGTH), 0, header)
                    .venueId(venue.id())
                    .shard(shard)
                    .sharesMachine(sharesMachine ? Bool.YES : Bool.NO)
                    .name(name)
                    .address(ownAddress.toString())
                    .limit());
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame, int length) {
            if (length < MessageHeaderDecoder.ENCODED_LENGTH
                    || kind.wrap(frame, 0).templateId() != AskKeeperDecoder.TEMPLATE_ID
                    || length < kind.encodedLength() + Math.max(SHORTEST_QUESTION, kind.blockLength())
                    || question.wrapAndApplyHeader(frame, 0, kind).wantedRaw() > Ruling.FORGOTTEN.value()) {
                link.close(); // A refusal, which the gateway's other links report.
                return;
            }
            heardNs = loop.nanoTime();
            endTermsIfItStoodStill(heardNs);
            boolean lacksTenant = lacksTenant();
            latestIncarnation = Math.max(latestIncarnation, question.incarnation());
            boolean isOutdated = question.incarnation() < latestIncarnation || lacksTenant;
            Ruling wanted = isOutdated && question.wanted() == Ruling.SEALED ? Ruling.NONE : question.wanted();
            long life = kind.blockLength() < AskKeeperDecoder.BLOCK_LENGTH ? Rulings.NO_LIFE : question.life();
            Ruling ruling = rulings.rule(question.keeper(), question.pledge(), wanted, life);
            link.commit(answer.wrapAndApplyHeader(link.claim(MAX_FRAME_LENGTH), 0, header)
                    .keeper(rulings.nonce())
                    .pledge(question.pledge())
                    .ruling(ruling)
                    .knowsLaterTenant(lacksTenant ? Bool.YES : Bool.NO)
                    .limit());
        }

        /** Notes what the question knows, too. */
        private boolean lacksTenant() {
            boolean lacksTenant = false;
            for (int seat = 0; seat < Site.COUNT; seat++) {
                int inFile = file.current().tenancyOf(shard, Site.at(seat));
                latestTenancies[seat] = Math.max(latestTenancies[seat], Math.max(inFile, question.tenancies(seat)));
                lacksTenant |= question.tenancies(seat) < latestTenancies[seat];
            }
            return lacksTenant;
        }

        @Override
        public void onClosed(Link link) {
            dials.remove(link);
            if (link.equals(open)) {
                open = null;
            }
        }
    }
}
