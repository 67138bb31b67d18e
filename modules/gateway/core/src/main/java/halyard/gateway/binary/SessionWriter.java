package halyard.gateway.binary;

import halyard.clientprotocol.ListingDigest;
import halyard.clientprotocol.sbe.BarrierPassedEncoder;
import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.CloseCode;
import halyard.clientprotocol.sbe.CloseEncoder;
import halyard.clientprotocol.sbe.CutEncoder;
import halyard.clientprotocol.sbe.EntitlementsEncoder;
import halyard.clientprotocol.sbe.GenerationOfferEncoder;
import halyard.clientprotocol.sbe.HeartbeatEncoder;
import halyard.clientprotocol.sbe.LaterGenerationEncoder;
import halyard.clientprotocol.sbe.ListingCompleteEncoder;
import halyard.clientprotocol.sbe.ListingEncoder;
import halyard.clientprotocol.sbe.LogonAcceptedEncoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.RoleCode;
import halyard.gateway.base.Position;
import halyard.gateway.directory.Instruments;
import halyard.gateway.directory.Login;
import halyard.gateway.reports.Cursor;
import halyard.gateway.reports.Rewind;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.PassedBarrier;
import halyard.gateway.session.Session;
import halyard.orders.AccountRanges;
import halyard.orders.Sharding;
import halyard.orders.Site;
import halyard.runtime.Link;
import halyard.runtime.Loop;
import halyard.venue.Firm;
import halyard.venue.Instrument;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Encodes the frames that start, keep up and end a connection. */
final class SessionWriter {
    private static final int INSTRUMENTS_PER_LISTING = 200;

    private final Venue venue;
    private final Site site;
    private final Loop loop;
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final HeartbeatEncoder heartbeat = new HeartbeatEncoder();
    private @Nullable Encoded listing;

    /** The latest additions, which go to every session. */
    private @Nullable Encoded additions;

    private final Instruments instruments;
    /** For a heartbeat, by shard. */
    private final long[] positions;

    private record Encoded(List<Instrument> instruments, List<DirectBuffer> frames, long digest) {}

    SessionWriter(Venue venue, Site site, Instruments instruments, Loop loop) {
        this.loop = loop;
        this.venue = venue;
        this.site = site;
        positions = new long[venue.shardCount()];
        this.instruments = instruments;
    }

    void accept(Link link, long wallMicros, Logon logon, Session session) {
        Login login = session.login;
        Firm firm = login.firm();
        listing = encoded(listing, instruments.all());
        if (listing.digest != logon.listingDigest()) {
            send(link, listing);
        }
        entitlements(link, login);
        String firstLogon = session.start.firstLogon();
        LogonAcceptedEncoder accepted = new LogonAcceptedEncoder()
                .wrapAndApplyHeader(link.claim(Frames.roomFor(firstLogon)), 0, header)
                .venueId(venue.id())
                .firstAccount(firm.firstAccount())
                .lastAccount(firm.lastAccount())
                .shardCount(venue.shardCount())
                .site(Frames.site(site))
                .clockNs(loop.nanoTime())
                .timeMicros(wallMicros);
        link.commit(accepted.firstLogon(firstLogon).limit());
    }

    private void entitlements(Link link, Login login) {
        List<AccountRanges.Range> ranges = login.firm().accounts().ranges();
        int length = Frames.ROOM + ranges.size() * EntitlementsEncoder.AccountsEncoder.sbeBlockLength();
        EntitlementsEncoder message = new EntitlementsEncoder()
                .wrapAndApplyHeader(link.claim(length), 0, header)
                .role(RoleCode.valueOf(login.role().name()));
        EntitlementsEncoder.AccountsEncoder accounts = message.accountsCount(ranges.size());
        ranges.forEach(range -> accounts.next().first(range.first()).last(range.last()));
        link.commit(message.limit());
    }

    void listed(Link link, List<Instrument> listed) {
        if (!listed.isEmpty()) {
            additions = encoded(additions, listed);
            send(link, additions);
            link.flush(); // Or thousands of sessions would each hold a copy, in fresh memory, until the turn ends.
        }
    }

    void heartbeat(Link link, Session session, GatewayCore core, long silenceNs) {
        int heard = 0;
        for (int shard = 0; shard < venue.shardCount(); shard++) {
            positions[shard] = session.reports.position(shard);
            heard += positions[shard] == Position.NONE ? 0 : 1;
        }
        int room = Frames.ROOM + heard * HeartbeatEncoder.ShardsEncoder.sbeBlockLength();
        var shards = heartbeat
                .wrapAndApplyHeader(link.claim(room), 0, header)
                .silenceMs((int) (silenceNs / 1_000_000))
                .clockNs(loop.nanoTime())
                .shardsCount(heard);
        for (int shard = 0; shard < venue.shardCount(); shard++) {
            if (positions[shard] != Position.NONE) {
                shards.next()
                        .shard(shard)
                        .reportPosition(positions[shard])
                        .reportNumber(session.reports.number(shard))
                        .feedPosition(session.feed.position(shard))
                        .reachable(Frames.bool(core.canReach(shard)))
                        .era(core.era(shard))
                        .guarded(Frames.bool(session.tenure.isGuardedOn(shard)));
            }
        }
        link.commit(heartbeat.limit());
    }

    void cut(Link link, Rewind rewind) {
        Cursor resume = rewind.resume();
        link.commit(new CutEncoder()
                .wrapAndApplyHeader(link.claim(Frames.ROOM), 0, header)
                .shard(resume.shard())
                .position(rewind.position())
                .timeMicros(rewind.timeMicros())
                .resumePosition(resume.position())
                .resumeReportNumber(resume.reportNumber())
                .resumeEra(resume.era())
                .toldMicros(0)
                .limit());
    }

    void laterGeneration(Link link, int shard, long generation) {
        link.commit(new LaterGenerationEncoder()
                .wrapAndApplyHeader(link.claim(Frames.ROOM), 0, header)
                .generation(generation)
                .shard(shard)
                .isConnected(Bool.YES)
                .startedEarlier(Bool.NO)
                .limit());
    }

    void listingComplete(Link link, long request) {
        link.commit(new ListingCompleteEncoder()
                .wrapAndApplyHeader(link.claim(Frames.ROOM), 0, header)
                .request(request)
                .limit());
    }

    void generationOffer(Link link, long generation) {
        link.commit(new GenerationOfferEncoder()
                .wrapAndApplyHeader(link.claim(Frames.ROOM), 0, header)
                .generation(generation)
                .fromEveryShard(Bool.YES)
                .limit());
    }

    void barrierPassed(Link link, long request, PassedBarrier passed) {
        link.commit(new BarrierPassedEncoder()
                .wrapAndApplyHeader(link.claim(Frames.ROOM), 0, header)
                .request(request)
                .position(passed.position())
                .programPosition(passed.programPosition())
                .shard(passed.shard())
                .era(passed.era())
                .limit());
    }

    void close(Link link, CloseCode cause, String reason) {
        link.commit(new CloseEncoder()
                .wrapAndApplyHeader(link.claim(Frames.roomFor(reason)), 0, header)
                .cause(cause)
                .reason(reason)
                .limit());
    }

    private static void send(Link link, Encoded listing) {
        listing.frames.forEach(frame -> Frames.copy(link, frame, frame.capacity()));
    }

    private Encoded encoded(@Nullable Encoded kept, List<Instrument> wanted) {
        return kept != null && kept.instruments.equals(wanted) ? kept : inParts(wanted);
    }

    /** Even an empty listing has a part, since none at all means that it is unchanged. */
    private Encoded inParts(List<Instrument> all) {
        var parts = new ArrayList<byte[]>();
        for (int from = 0; from == 0 || from < all.size(); from += INSTRUMENTS_PER_LISTING) {
            parts.add(listing(all.subList(from, Math.min(all.size(), from + INSTRUMENTS_PER_LISTING))));
        }
        return new Encoded(
                all, parts.stream().<DirectBuffer>map(UnsafeBuffer::new).toList(), ListingDigest.of(parts));
    }

    private byte[] listing(List<Instrument> part) {
        var frame = new ExpandableArrayBuffer();
        var message = new ListingEncoder().wrapAndApplyHeader(frame, 0, header);
        var group = message.instrumentsCount(part.size());
        for (Instrument instrument : part) {
            group.next()
                    .instrument(instrument.id())
                    .tickDigits(instrument.tick().size().unscaledValue().longValueExact())
                    .lotDigits(instrument.lot().size().unscaledValue().longValueExact())
                    .tickScale((short) instrument.tick().size().scale())
                    .lotScale((short) instrument.lot().size().scale())
                    .shard(Sharding.shardOf(instrument.id(), venue.shardCount()))
                    .symbol(instrument.symbol());
        }
        return Arrays.copyOf(frame.byteArray(), message.limit());
    }
}
