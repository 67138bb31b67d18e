package halyard.engine.sequencer;

import halyard.engine.RelayedLink;
import halyard.engine.Replies;
import halyard.engine.Request;
import halyard.orders.ByteReader;
import halyard.orders.Control;
import halyard.orders.DirectoryMark;
import halyard.orders.EncodedLists;
import halyard.orders.FirmRequest;
import halyard.orders.MalformedDataException;
import halyard.orders.MarketControl.PullQuotes;
import halyard.orders.SessionKey;
import halyard.orders.SessionRecord;
import halyard.orders.TripLog;
import halyard.runtime.AckStage;
import halyard.runtime.Link;
import halyard.runtime.Role;
import halyard.shardprotocol.GuardRequest;
import halyard.shardprotocol.PresenceEntry;
import halyard.shardprotocol.Ranking;
import halyard.shardprotocol.SessionWrite;
import halyard.shardprotocol.sbe.AskGuardsDecoder;
import halyard.shardprotocol.sbe.AskRanksDecoder;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.CarryTripsDecoder;
import halyard.shardprotocol.sbe.ChangeRiskDecoder;
import halyard.shardprotocol.sbe.ChangeSessionsDecoder;
import halyard.shardprotocol.sbe.DefineDecoder;
import halyard.shardprotocol.sbe.HasVenueFileDecoder;
import halyard.shardprotocol.sbe.HeedsDecoder;
import halyard.shardprotocol.sbe.PresenceDecoder;
import halyard.shardprotocol.sbe.QueryFreshDecoder;
import halyard.shardprotocol.sbe.QueryVerdictDecoder;
import halyard.shardprotocol.sbe.SubmitMassCancelDecoder;
import halyard.shardprotocol.sbe.SubmitsDecoder;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;

/** The attempts and queries on an {@link InboundLink}. Whatever needs the books or the history goes on to its {@code Follower}. */
final class InboundRequests {
    private static final int MAX_UNREAD_REQUEST_BYTES = 32 << 20;

    private final InboundLink.Desk desk;
    private final Link link;
    private final TransitClock transit;
    private final Credits.Account account;
    private final RelayedLink relayed;
    private final Replies replies;
    private final Lease lease;
    private final FreshPositions fresh;
    private final IntPredicate knowsAccessOf;
    private final Predicate<Role> senderHasRole;
    private final SubmitsDecoder submits = new SubmitsDecoder();
    /** What its requests were let in by. Operators and gateways of feature level 6 don't say. */
    private DirectoryMark heeded = new DirectoryMark(Integer.MAX_VALUE, Integer.MAX_VALUE);

    InboundRequests(InboundLink.Desk desk, Link link, TransitClock transit, Credits.Account account) {
        this.desk = desk;
        this.link = link;
        this.transit = transit;
        this.account = account;
        relayed = desk.matcher().open(link);
        replies = relayed.direct;
        senderHasRole = link::isFrom;
        knowsAccessOf = firm -> desk.matcher().accessLosses.areKnownAt(heeded, firm);
        lease = new Lease(replies, transit);
        fresh = new FreshPositions(desk.replication(), desk.matcher(), replies);
    }

    /** Whether it needs {@link #work}. Only a request makes it so. */
    boolean isBusy() {
        return fresh.hasQuestions();
    }

    void work(long nowNs) {
        fresh.work(nowNs);
    }

    void close() {
        desk.files().forget(link);
        desk.controls().leases().end(lease, desk.loop().nanoTime());
        desk.matcher().close(relayed);
    }

    /**
     * Whether the sender's role allows a request. If not, it throws {@link MalformedDataException}, but for the writes
     * that feed nodes of feature level 6 try in good faith.
     */
    boolean permits(Request request, int templateId) {
        if (Rights.allow(senderHasRole, templateId)) {
            return true;
        }
        if (!link.isFrom(Role.FEED)) {
            throw Rights.refusalOf(templateId);
        }
        switch (templateId) {
            case ChangeRiskDecoder.TEMPLATE_ID ->
                replies.queryFailed(request.as(new ChangeRiskDecoder()).request());
            case DefineDecoder.TEMPLATE_ID, PresenceDecoder.TEMPLATE_ID -> {}
            default -> throw Rights.refusalOf(templateId);
        }
        return false;
    }

    /** Returns whether the frame has attempts, which the {@link Arrivals} are then ready to read. */
    boolean read(Request request, int templateId, DirectBuffer frame, long nowNs) {
        if (templateId == SubmitsDecoder.TEMPLATE_ID) {
            request.as(submits);
            beginAttempts(submits.epoch(), submits.sentNs(), request, nowNs);
            return true;
        }
        if (templateId == SubmitMassCancelDecoder.TEMPLATE_ID) {
            SubmitMassCancelDecoder message = request.as(new SubmitMassCancelDecoder());
            beginAttempts(message.epoch(), message.sentNs(), request, nowNs);
            desk.arrivals()
                    .readMassCancel(
                            message.attempt(),
                            message.session(),
                            message.generation(),
                            message.followsMassCancel() == Bool.YES);
        } else if (!obey(request, templateId, nowNs)
                && desk.matcher().forward(relayed, frame, frame.capacity()) > MAX_UNREAD_REQUEST_BYTES) {
            throw new MalformedDataException("it asks faster than the replica answers");
        }
        return false;
    }

    private void beginAttempts(int epoch, long sentNs, Request request, long nowNs) {
        long arrivedNs = transit.unhinderedArrival(sentNs, nowNs);
        ByteReader attempts = request.rest();
        desk.loop()
                .time(AckStage.TO_SEQUENCER, desk.replication().isPrimary(), nowNs - arrivedNs, attempts.remaining());
        desk.arrivals().begin(relayed, account, epoch, arrivedNs, knowsAccessOf, attempts);
    }

    /** Returns false for a request that is the matcher's to answer. */
    private boolean obey(Request request, int templateId, long nowNs) {
        switch (templateId) {
            case QueryFreshDecoder.TEMPLATE_ID ->
                fresh.ask(request.as(new QueryFreshDecoder()).request(), nowNs);
            case AskRanksDecoder.TEMPLATE_ID ->
                onRanksAsked(request.as(new AskRanksDecoder()).request(), request.rest());
            case ChangeSessionsDecoder.TEMPLATE_ID -> {
                ChangeSessionsDecoder change = request.as(new ChangeSessionsDecoder());
                List<SessionWrite> writes =
                        EncodedLists.readAll(request.rest(), SessionRecord.MAX_IN_A_MESSAGE, SessionWrite::read);
                if (writes.stream()
                        .allMatch(write ->
                                knowsAccessOf.test(SessionKey.firm(write.value().session())))) {
                    desk.sessionWrites().onMessage(change.request(), change.epoch(), writes, replies);
                } else {
                    replies.queryFailed(change.request());
                }
            }
            case ChangeRiskDecoder.TEMPLATE_ID -> onFirmRequest(request.as(new ChangeRiskDecoder()), request, nowNs);
            case QueryVerdictDecoder.TEMPLATE_ID -> {
                QueryVerdictDecoder query = request.as(new QueryVerdictDecoder());
                FirmRequest asked = Control.read(request.rest(), FirmRequest.class);
                desk.controls().forecast(query.request(), query.epoch(), asked, replies);
            }
            case PresenceDecoder.TEMPLATE_ID -> onPresence(request.as(new PresenceDecoder()), request, nowNs);
            case AskGuardsDecoder.TEMPLATE_ID ->
                onGuardsAsked(request.as(new AskGuardsDecoder()).core(), request.rest());
            case CarryTripsDecoder.TEMPLATE_ID ->
                onTrips(request.as(new CarryTripsDecoder()).epoch(), request.rest());
            case HeedsDecoder.TEMPLATE_ID -> {
                HeedsDecoder message = request.as(new HeedsDecoder());
                heeded = new DirectoryMark(message.changes(), message.revocations());
            }
            case HasVenueFileDecoder.TEMPLATE_ID ->
                desk.files().hear(link, request.as(new HasVenueFileDecoder()).fingerprint());
            case DefineDecoder.TEMPLATE_ID -> {
                if (desk.controls().wantsSeed()) {
                    desk.controls().onSeed(request.settings());
                }
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    private void onRanksAsked(long number, ByteReader encoded) {
        List<Ranking> wanted = EncodedLists.readAll(encoded, Ranking.MAX_IN_A_MESSAGE, Ranking::read);
        Consumer<List<Ranking>> answer = given -> replies.ranks(number, given);
        if (desk.replication().isPrimary()) {
            desk.controls().rank(wanted, knowsAccessOf.and(desk.sessionWrites()::admitsOneOf), answer);
        } else if (wanted.stream().allMatch(each -> knowsAccessOf.test(SessionKey.firm(each.session())))) {
            desk.replication().errands().send(Ranking.encode(wanted), given -> answer.accept(Ranking.decode(given)));
        } else {
            replies.queryFailed(number);
        }
    }

    private void onGuardsAsked(long core, ByteReader encoded) {
        for (GuardRequest asked : EncodedLists.readAll(encoded, GuardRequest.MAX_IN_A_MESSAGE, GuardRequest::read)) {
            boolean hasAccess = knowsAccessOf.test(SessionKey.firm(asked.session()));
            desk.controls().guardRequests().decide(asked, core, hasAccess, replies);
        }
    }

    private void onTrips(int epoch, ByteReader encoded) {
        List<PullQuotes> pulls =
                EncodedLists.readAll(encoded, TripLog.MAX_IN_A_MESSAGE, in -> Control.read(in, PullQuotes.class));
        desk.controls().onTrips(epoch, pulls);
    }

    private void onFirmRequest(ChangeRiskDecoder message, Request request, long nowNs) {
        FirmRequest asked = Control.read(request.rest(), FirmRequest.class);
        if (knowsAccessOf.test(asked.firm()) && desk.sessionWrites().admitsOneOf(asked.firm())) {
            desk.controls().onFirmRequest(message.request(), message.epoch(), asked, replies, nowNs);
        } else {
            replies.queryFailed(message.request());
        }
    }

    private void onPresence(PresenceDecoder presence, Request request, long nowNs) {
        List<PresenceEntry> changes =
                EncodedLists.readAll(request.rest(), PresenceEntry.MAX_IN_A_MESSAGE, PresenceEntry::read);
        if (presence.startsAnew() == Bool.YES) {
            desk.controls().leases().end(lease, nowNs);
        }
        desk.controls().leases().renew(lease, changes, knowsAccessOf, presence.asOfNs(), nowNs);
    }
}
