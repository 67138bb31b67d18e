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
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Rules on the pledges of its own site's replicas. The first to ask about one decides whether it is broken or sealed,
 * and all who ask later hear the same. It knows nothing else of them, and stores nothing: a pledge names a nonce that only this process has.
 *
 * <p>A replica has it forget them all before the shard goes on without a holder. In case an operator has wrongly called this
 * gateway stopped, it also seals nothing for a replica that knows less than it does of overrides and new tenants.
 */
final class PledgeKeeper implements Duty {
    private static final int MAX_FRAME_LENGTH = 4096;
    private static final int QUESTION_LENGTH = MessageHeaderDecoder.ENCODED_LENGTH + AskKeeperDecoder.BLOCK_LENGTH;
    /** Past this it forgets those of the shard. */
    private static final int MAX_RULINGS = 1 << 16;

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

    PledgeKeeper(VenueWatch file, Site site, String name, Address ownAddress, Loop loop) {
        this.file = file;
        venue = file.forDialling();
        this.site = site;
        this.ownAddress = ownAddress;
        this.loop = loop;
        this.name = name;
        timeoutNs = venue.tuning().takeoverTimeoutNs();
        ranNs = loop.nanoTime();
        lines = IntStream.range(0, venue.shardCount()).mapToObj(Line::new).toList();
    }

    @Override
    public long work(long nowNs) {
        forgetIfItStoodStill(nowNs);
        for (int i = 0; i < lines.size(); i++) {
            lines.get(i).work(nowNs);
        }
        return nowNs + 2 * timeoutNs;
    }

    /** A process that stood still may have missed an override. To forget is always safe. */
    private void forgetIfItStoodStill(long nowNs) {
        if (nowNs - ranNs > 8 * timeoutNs) {
            lines.forEach(Line::forget);
        }
        ranNs = nowNs;
    }

    /** The link to one replica, which asks several times in each {@link #maxSilenceNs}. */
    private final class Line implements LinkHandler {
        private final long maxSilenceNs = 8 * timeoutNs;
        private final int shard;
        private final Dials dials;
        private final int[] latestTenancies = new int[Site.COUNT];
        private final Long2ObjectHashMap<Ruling> rulings = new Long2ObjectHashMap<>();
        private long nonce = loop.random().nextLong() | 1;
        private @Nullable Link open;
        private long heardNs;
        private int latestIncarnation;

        Line(int shard) {
            this.shard = shard;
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
            if (length < QUESTION_LENGTH
                    || kind.wrap(frame, 0).templateId() != AskKeeperDecoder.TEMPLATE_ID
                    || question.wrapAndApplyHeader(frame, 0, kind).wantedRaw() > Ruling.FORGOTTEN.value()) {
                link.close(); // A refusal, which the gateway's other links report.
                return;
            }
            heardNs = loop.nanoTime();
            forgetIfItStoodStill(heardNs);
            Ruling wanted = isOutdated() && question.wanted() == Ruling.SEALED ? Ruling.NONE : question.wanted();
            Ruling ruling = rule(question.keeper(), question.pledge(), wanted);
            link.commit(answer.wrapAndApplyHeader(link.claim(MAX_FRAME_LENGTH), 0, header)
                    .keeper(nonce)
                    .pledge(question.pledge())
                    .ruling(ruling)
                    .limit());
        }

        private Ruling rule(long keeper, long pledge, Ruling wanted) {
            if ((wanted == Ruling.FORGOTTEN && keeper == nonce) || rulings.size() == MAX_RULINGS) {
                forget();
            }
            if (keeper != nonce || wanted == Ruling.NONE) {
                return wanted == Ruling.FORGOTTEN ? wanted : Ruling.NONE;
            }
            Ruling earlier = rulings.putIfAbsent(pledge, wanted);
            return earlier == null ? wanted : earlier;
        }

        void forget() {
            rulings.clear();
            nonce = loop.random().nextLong() | 1;
        }

        /** Notes what the question knows, too. */
        private boolean isOutdated() {
            boolean lacksTenant = false;
            for (int seat = 0; seat < Site.COUNT; seat++) {
                int inFile = file.current().tenancyOf(shard, Site.at(seat));
                latestTenancies[seat] = Math.max(latestTenancies[seat], Math.max(inFile, question.tenancies(seat)));
                lacksTenant |= question.tenancies(seat) < latestTenancies[seat];
            }
            latestIncarnation = Math.max(latestIncarnation, question.incarnation());
            return question.incarnation() < latestIncarnation || lacksTenant;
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
