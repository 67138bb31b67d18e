package halyard.engine.sequencer;

import halyard.engine.RelayedLink;
import halyard.engine.Replies;
import halyard.engine.Request;
import halyard.orders.EncodedLists;
import halyard.orders.MalformedDataException;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import halyard.orders.Site;
import halyard.replication.Replication;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.runtime.Role;
import halyard.shardprotocol.ReplicaFrames;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.ChangeRulesDecoder;
import halyard.shardprotocol.sbe.ChangeRulesIfDecoder;
import halyard.shardprotocol.sbe.ChangeSessionsDecoder;
import halyard.shardprotocol.sbe.CopyCheckpointDecoder;
import halyard.shardprotocol.sbe.CopyHistoryDecoder;
import halyard.shardprotocol.sbe.DefineDecoder;
import halyard.shardprotocol.sbe.FilterDecoder;
import halyard.shardprotocol.sbe.GatewayLinkDecoder;
import halyard.shardprotocol.sbe.HandoverDecoder;
import halyard.shardprotocol.sbe.HasVenueFileDecoder;
import halyard.shardprotocol.sbe.HelloDecoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.PingDecoder;
import halyard.shardprotocol.sbe.PresenceDecoder;
import halyard.shardprotocol.sbe.QueryFreshDecoder;
import halyard.shardprotocol.sbe.QueryOtherFilesDecoder;
import halyard.shardprotocol.sbe.QueryOverrideDecoder;
import halyard.shardprotocol.sbe.QueryPastStampsDecoder;
import halyard.shardprotocol.sbe.ResumeDecoder;
import halyard.shardprotocol.sbe.SubmitMassCancelDecoder;
import halyard.shardprotocol.sbe.SubmitsDecoder;
import halyard.venue.Venue;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One link from a gateway, an operator or a peer, on the sequencer's thread. It takes attempts and commands, and passes
 * whatever needs the books or the history on to its {@code Follower}.
 */
public final class InboundLink implements LinkHandler {
    /** What all of a replica's callers use. */
    public record Desk(
            Venue venue,
            int shard,
            Loop loop,
            Replication replication,
            MatcherView matcher,
            Arrivals arrivals,
            Credits credits,
            Controls controls,
            VenueFiles files,
            SessionWrites sessionWrites,
            Sequencer sequencer,
            PastStamps pastStamps,
            PositionTimeline timeline) {}

    private static final long MAX_SILENCE_NS = 5_000_000_000L;
    /** A caller that pings does so at least twice a second. Closing tells a gateway that the way here is cut. */
    private static final long MAX_SILENCE_AFTER_PING_NS = 1_200_000_000;

    private static final int MAX_BACKLOG = 256 << 20;
    private static final int MAX_UNREAD_REQUEST_BYTES = 32 << 20;

    private final Desk desk;
    private final Consumer<InboundLink> onIdentified;
    private final Link link;
    private final Replies replies;
    private final FreshPositions fresh;
    private final Request request = new Request();
    private final SubmitsDecoder submits = new SubmitsDecoder();
    private final PingDecoder ping = new PingDecoder();
    private final TransitClock transit = new TransitClock();
    private final LongUnaryOperator positionAtSendersTime = this::positionAt;

    private @Nullable LinkHandler peer;
    // Both are set by the Hello.
    private @Nullable RelayedLink relayed;
    private Credits.@Nullable Account account;
    private boolean closed;
    private long heardNs;
    private long maxSilenceNs = MAX_SILENCE_NS;
    private boolean statusDue;
    // These are set by a GatewayLink.
    private boolean identified;
    private long dialer;
    private int generation;
    /** The last epoch whose fences it has been told. */
    private int fencedEpoch;

    /** {@code onIdentified} hears when a gateway has said which of its links this is. */
    InboundLink(Desk desk, Link link, Consumer<InboundLink> onIdentified) {
        this.onIdentified = onIdentified;
        this.desk = desk;
        this.link = link;
        replies = new Replies(link);
        fresh = new FreshPositions(desk.replication, desk.matcher, replies);
        heardNs = desk.loop.nanoTime();
    }

    /** Whether the link has closed, or turned out to be replication's. */
    boolean isFinished() {
        return closed || peer != null;
    }

    /** Whether a gateway is keeping this link up. */
    boolean isLiveGateway() {
        return maxSilenceNs == MAX_SILENCE_AFTER_PING_NS && link.isFrom(Role.GATEWAY);
    }

    boolean isStatusDue() {
        return statusDue;
    }

    /** A gateway has given up its older links, but their last bytes may still come. */
    void closeIfReplacedBy(InboundLink other) {
        if (identified && other.identified && dialer == other.dialer && generation < other.generation) {
            closed = true;
            link.close();
        }
    }

    void onFence(Fences.Fence fence) {
        if (fencedEpoch == fence.epoch()) {
            replies.fence(fence, 0);
        }
    }

    void sendStatus(Phase phase, boolean diskIsStuck, long openOrders, String note, long nowNs) {
        Fences fences = desk.controls.fences();
        if (identified && fencedEpoch != fences.epoch()) {
            fencedEpoch = fences.epoch();
            fences.tell(replies, desk.matcher.progress.position, nowNs);
        }
        if (relayed != null) {
            Phase shown = diskIsStuck && phase == Phase.BACKUP && !identified ? Phase.STUCK : phase;
            replies.status(
                    shown,
                    desk.replication,
                    desk.matcher.progress,
                    openOrders,
                    heardNs,
                    nowNs,
                    desk.loop.wallMicros(),
                    note);
            statusDue = false;
        }
    }

    void work(long nowNs, long ownPauseNs) {
        heardNs += ownPauseNs;
        if (nowNs - heardNs > maxSilenceNs || link.backlog() > MAX_BACKLOG) {
            link.close();
        }
        fresh.work(nowNs);
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        if (peer != null) {
            peer.onFrame(from, frame, length);
            return;
        }
        if (closed) {
            return;
        }
        heardNs = desk.loop.nanoTime();
        boolean more = true;
        for (boolean first = true; more; first = false) {
            try {
                more = first ? read(frame) : desk.arrivals.readGroup(positionAtSendersTime);
            } catch (RuntimeException e) {
                desk.arrivals.discard();
                Request.refuse(e, replies, desk.loop);
                return;
            }
            desk.arrivals.admit(heardNs); // Outside the try: its failures must stop the replica.
        }
    }

    @Override
    public void onClosed(Link from) {
        if (peer != null) {
            peer.onClosed(from);
        }
        closed = true;
        desk.files.forget(link);
        if (relayed != null && account != null) {
            desk.matcher.close(relayed);
            account.close();
        }
    }

    /** Returns whether the frame has attempts that are still to be read. */
    private boolean read(DirectBuffer frame) {
        int templateId = request.wrap(frame);
        if (relayed == null || account == null) {
            greet(frame, templateId);
        } else if (templateId == SubmitsDecoder.TEMPLATE_ID) {
            requireGateway();
            request.as(submits);
            long arrivedNs = transit.unhinderedArrival(submits.sentNs(), heardNs);
            desk.arrivals.begin(relayed, account, submits.epoch(), arrivedNs, submits.fencesSeen(), request.rest());
            return desk.arrivals.readGroup(positionAtSendersTime);
        } else if (templateId == SubmitMassCancelDecoder.TEMPLATE_ID) {
            requireGateway();
            SubmitMassCancelDecoder message = request.as(new SubmitMassCancelDecoder());
            long arrivedNs = transit.unhinderedArrival(message.sentNs(), heardNs);
            desk.arrivals.begin(relayed, account, message.epoch(), arrivedNs, message.fencesSeen(), request.rest());
            desk.arrivals.readMassCancel(
                    message.attempt(),
                    message.session(),
                    message.connection(),
                    message.followsMassCancel() == Bool.YES);
        } else if (!obey(templateId)
                && desk.matcher.forward(relayed, frame, frame.capacity()) > MAX_UNREAD_REQUEST_BYTES) {
            throw new MalformedDataException("it asks faster than the replica answers");
        }
        return false;
    }

    /** What was matched by then reaches further back, and into earlier epochs. */
    private long positionAt(long senderNs) {
        long ownNs = transit.timeAt(senderNs);
        return Math.max(desk.sequencer.positionAt(ownNs), desk.timeline.positionAt(ownNs));
    }

    private void greet(DirectBuffer frame, int templateId) {
        if (request.isOfOtherRelease()) {
            throw new MalformedDataException(ReplicaFrames.OTHER_RELEASE);
        }
        if (Replication.isPeerHello(frame)) {
            require(Role.ENGINE);
            peer = desk.replication.accept(link, frame);
            return;
        }
        if (request.schemaId() != HelloDecoder.SCHEMA_ID || templateId != HelloDecoder.TEMPLATE_ID) {
            throw new MalformedDataException("the first frame must be a Hello");
        }
        HelloDecoder hello = request.as(new HelloDecoder());
        Venue venue = desk.venue;
        if (hello.venueId() != venue.id() || hello.shardCount() != venue.shardCount() || hello.shard() != desk.shard) {
            throw new MalformedDataException("this is shard %d of %d in venue %016x, not shard %d of %d in venue %016x"
                    .formatted(
                            desk.shard,
                            venue.shardCount(),
                            venue.id(),
                            hello.shard(),
                            hello.shardCount(),
                            hello.venueId()));
        }
        // Finality needs several turns, so a burst should wait once, in the socket, and not in each of them.
        link.setReadPerTurn(0);
        relayed = desk.matcher.open(link);
        account = desk.credits.open(replies);
        statusDue = true;
    }

    /** Returns false for a request that is the matcher's to answer, and that this link may make. */
    private boolean obey(int templateId) {
        switch (templateId) {
            case PingDecoder.TEMPLATE_ID -> {
                maxSilenceNs = MAX_SILENCE_AFTER_PING_NS;
                transit.measure(request.as(ping).sentNs(), heardNs);
                if (ping.aheadNs() != PingDecoder.aheadNsNullValue()) {
                    transit.bound(ping.aheadNs(), heardNs);
                    desk.pastStamps.onPing(ping.clockId(), ping.sentNs(), ping.aheadNs());
                }
            }
            case GatewayLinkDecoder.TEMPLATE_ID -> {
                requireGateway();
                GatewayLinkDecoder message = request.as(new GatewayLinkDecoder());
                identified = true;
                dialer = message.dialer();
                generation = message.generation();
                onIdentified.accept(this);
            }
            case QueryFreshDecoder.TEMPLATE_ID ->
                fresh.ask(request.as(new QueryFreshDecoder()).request(), heardNs);
            case QueryPastStampsDecoder.TEMPLATE_ID ->
                replies.pastStamps(
                        request.as(new QueryPastStampsDecoder()).request(), desk.pastStamps.answer(request.rest()));
            case ChangeSessionsDecoder.TEMPLATE_ID -> {
                requireGateway();
                ChangeSessionsDecoder change = request.as(new ChangeSessionsDecoder());
                List<SessionValue> values =
                        EncodedLists.readAll(request.rest(), SessionRecord.MAX_IN_A_MESSAGE, SessionValue::read);
                desk.sessionWrites.onMessage(change.request(), change.epoch(), values, replies);
            }
            case PresenceDecoder.TEMPLATE_ID -> {
                requireGateway();
                onPresence(request.as(new PresenceDecoder()));
            }
            case HasVenueFileDecoder.TEMPLATE_ID ->
                desk.files.hear(link, request.as(new HasVenueFileDecoder()).fingerprint());
            case QueryOtherFilesDecoder.TEMPLATE_ID ->
                replies.otherFiles(desk.files.nodesWithout(
                        request.as(new QueryOtherFilesDecoder()).fingerprint()));
            case DefineDecoder.TEMPLATE_ID -> {
                requireGateway();
                desk.controls.onSeed(request.settings());
            }
            case ChangeRulesDecoder.TEMPLATE_ID -> {
                require(Role.OPERATOR);
                desk.controls.onCommand(link.memberName(), request.settings(), OptionalLong.empty(), replies);
            }
            case ChangeRulesIfDecoder.TEMPLATE_ID -> {
                require(Role.OPERATOR);
                var rulesHash =
                        OptionalLong.of(request.as(new ChangeRulesIfDecoder()).rulesHash());
                desk.controls.onCommand(link.memberName(), request.settings(), rulesHash, replies);
            }
            case HandoverDecoder.TEMPLATE_ID -> {
                require(Role.OPERATOR);
                Site to = Site.at(request.as(new HandoverDecoder()).site());
                replies.commandResult(desk.replication.handOver(to, heardNs));
            }
            case ResumeDecoder.TEMPLATE_ID -> {
                require(Role.OPERATOR);
                ResumeDecoder resume = request.as(new ResumeDecoder());
                replies.commandResult(
                        desk.replication.waive(Site.at(resume.missingSite()), resume.leastEra(), heardNs));
            }
            case QueryOverrideDecoder.TEMPLATE_ID -> {
                require(Role.OPERATOR);
                if (request.as(new QueryOverrideDecoder()).withdraw() == Bool.YES) {
                    desk.replication.withdrawWaiver();
                }
                replies.overrideState(desk.replication.incarnation(), desk.replication.isOverridePending());
            }
            case FilterDecoder.TEMPLATE_ID -> {
                requireGateway();
                return false;
            }
            case CopyCheckpointDecoder.TEMPLATE_ID, CopyHistoryDecoder.TEMPLATE_ID -> {
                require(Role.ENGINE);
                return false;
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    private void onPresence(PresenceDecoder presence) {
        RelayedLink from = Objects.requireNonNull(relayed);
        desk.controls.onPresence(
                request.settings(),
                session -> presence.arms() == Bool.YES
                        && !desk.controls.fences().hasMissed(from, presence.fencesSeen(), session));
    }

    private void requireGateway() {
        if (!link.isFrom(Role.GATEWAY)) {
            require(Role.OPERATOR);
        }
    }

    private void require(Role role) {
        if (!link.isFrom(role)) {
            throw new MalformedDataException("that needs the credentials of the role " + role);
        }
    }
}
