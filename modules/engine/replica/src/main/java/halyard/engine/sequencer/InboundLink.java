package halyard.engine.sequencer;

import halyard.engine.Census;
import halyard.engine.Replies;
import halyard.engine.Request;
import halyard.orders.Control;
import halyard.orders.LevelRaise;
import halyard.orders.MalformedDataException;
import halyard.orders.Site;
import halyard.replication.OverrideTerms;
import halyard.replication.Replication;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.runtime.Role;
import halyard.shardprotocol.ReplicaFrames;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.ChangeRulesDecoder;
import halyard.shardprotocol.sbe.ChangeRulesIfDecoder;
import halyard.shardprotocol.sbe.GatewayLinkDecoder;
import halyard.shardprotocol.sbe.HandoverDecoder;
import halyard.shardprotocol.sbe.HelloDecoder;
import halyard.shardprotocol.sbe.KeeperHelloDecoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.PingDecoder;
import halyard.shardprotocol.sbe.QueryLevelsDecoder;
import halyard.shardprotocol.sbe.QueryOtherFilesDecoder;
import halyard.shardprotocol.sbe.QueryOverrideDecoder;
import halyard.shardprotocol.sbe.RestDecoder;
import halyard.shardprotocol.sbe.ResumeDecoder;
import halyard.venue.Venue;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One link from a gateway, an operator or a peer, on the sequencer's thread. It takes commands, and has one status,
 * clock and credit. Attempts and queries go to its {@link InboundRequests}.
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
            Census census) {}

    private static final long MAX_SILENCE_NS = 5_000_000_000L;
    /** A gateway pings at least twice a second. Closing tells it that the way here is cut. */
    private static final long MAX_SILENCE_AFTER_PING_NS = 1_200_000_000;

    private static final int MAX_BACKLOG = 256 << 20;

    private final Desk desk;
    private final Consumer<InboundLink> onIdentified;
    private final Runnable onChanged;
    private final Link link;
    private final Replies replies;
    private final Request request = new Request();
    private final PingDecoder ping = new PingDecoder();
    private final TransitClock transit = new TransitClock();

    private @Nullable LinkHandler peer;
    // Both are set by the Hello.
    private @Nullable InboundRequests requests;
    private Credits.@Nullable Account account;
    private boolean closed;
    private int level = Integer.MAX_VALUE;
    private long heardNs;
    private boolean pings;
    private boolean statusDue;
    private boolean rests;
    // These are set by a GatewayLink.
    private boolean identified;
    private long dialer;
    private int generation;

    /** {@code onIdentified} hears when a gateway has said which of its links this is, and {@code onChanged} when it needs {@link #work}. */
    InboundLink(Desk desk, Link link, Consumer<InboundLink> onIdentified, Runnable onChanged) {
        this.onChanged = onChanged;
        this.onIdentified = onIdentified;
        this.desk = desk;
        this.link = link;
        replies = new Replies(link);
        heardNs = desk.loop.nanoTime();
    }

    /** Whether the link has closed, or turned out to be replication's. */
    boolean isFinished() {
        return closed || peer != null;
    }

    /** Whether a gateway or feed node is keeping this link up. */
    boolean isLiveGateway() {
        return pings && (link.isFrom(Role.GATEWAY) || link.isFrom(Role.FEED));
    }

    boolean bringsOrders() {
        return pings && link.isFrom(Role.GATEWAY);
    }

    /** The highest feature level that the other end knows. */
    int level() {
        return level;
    }

    boolean rests() {
        return rests;
    }

    void oweStatus() {
        statusDue = true;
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

    void sendStatus(Phase phase, boolean diskIsStuck, long openOrders, boolean hasGateway, String note, long nowNs) {
        statusDue = false;
        if (requests == null) {
            return;
        }
        Phase shown = diskIsStuck && (phase == Phase.BACKUP || phase == Phase.SEEKING) ? Phase.STUCK : phase;
        long micros = desk.replication.clock().microsAt(nowNs);
        replies.status(
                shown, desk.replication, desk.matcher.progress, openOrders, hasGateway, heardNs, nowNs, micros, note);
    }

    void flush() {
        link.flush();
    }

    /** Returns whether it needs the next turn too. */
    boolean work(long nowNs, long ownPauseNs) {
        heardNs += ownPauseNs;
        if (nowNs - heardNs > (pings && identified ? MAX_SILENCE_AFTER_PING_NS : MAX_SILENCE_NS)
                || link.backlog() > MAX_BACKLOG
                || level < desk.replication.levels().inForce()) {
            link.close();
        }
        if (requests == null || !requests.isBusy()) {
            return false;
        }
        requests.work(nowNs);
        return requests.isBusy();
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
        if (!Request.isSubmits(frame)) {
            desk.arrivals.admit(heardNs);
        }
        boolean more = true;
        for (boolean first = true; more; first = false) {
            long writesBefore = desk.sequencer.writesBegun();
            try {
                more = first ? read(frame) : desk.arrivals.readGroup();
            } catch (RuntimeException e) {
                if (desk.sequencer.writesBegun() != writesBefore) {
                    throw e; // Not the caller's fault, and half applied.
                }
                desk.arrivals.discard();
                desk.arrivals.admit(heardNs);
                Request.refuse(e, replies, desk.loop);
                return;
            }
            desk.arrivals.admitIfFull(heardNs); // Outside the try: its failures must stop the replica.
        }
    }

    @Override
    public void onClosed(Link from) {
        if (peer != null) {
            peer.onClosed(from);
        }
        closed = true;
        onChanged.run();
        if (requests != null) {
            requests.close();
        }
        if (account != null) {
            account.close();
        }
    }

    /** Returns whether the frame has attempts that are still to be read. */
    private boolean read(DirectBuffer frame) {
        int templateId = request.wrap(frame);
        if (requests == null) {
            greet(frame, templateId);
            return false;
        }
        if (!requests.permits(request, templateId) || obey(templateId)) {
            return false;
        }
        boolean more = requests.read(request, templateId, frame, heardNs);
        if (requests.isBusy()) {
            onChanged.run();
        }
        return more && desk.arrivals.readGroup();
    }

    private void onCommand(List<Control> controls, OptionalLong rulesHash) {
        for (Control control : controls) {
            String objection = objectionTo(control);
            if (objection != null) {
                replies.commandResult(objection);
                return;
            }
        }
        desk.controls.onCommand(link.memberName(), controls, rulesHash, replies);
    }

    private @Nullable String objectionTo(Control control) {
        return control instanceof LevelRaise raise ? desk.replication.levels().objectionTo(raise.level()) : null;
    }

    private void greet(DirectBuffer frame, int templateId) {
        level = request.level();
        if (request.isOfReleaseBefore(desk.replication.levels().inForce())) {
            throw new MalformedDataException(ReplicaFrames.OTHER_RELEASE);
        }
        if (Replication.isPeerHello(frame)) {
            if (!link.isFrom(Role.ENGINE)) {
                throw Rights.lackOf(Role.ENGINE);
            }
            peer = desk.replication.accept(link, frame);
            return;
        }
        if (request.schemaId() == KeeperHelloDecoder.SCHEMA_ID && templateId == KeeperHelloDecoder.TEMPLATE_ID) {
            if (!link.isFrom(Role.GATEWAY)) {
                throw Rights.lackOf(Role.GATEWAY);
            }
            peer = desk.replication.accept(link, request.as(new KeeperHelloDecoder()));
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
        account = desk.credits.open(replies);
        requests = new InboundRequests(desk, link, transit, account);
        statusDue = true;
        onChanged.run();
    }

    /** Returns false for a request that is for the {@link InboundRequests}. */
    private boolean obey(int templateId) {
        switch (templateId) {
            case RestDecoder.TEMPLATE_ID -> rests = true;
            case PingDecoder.TEMPLATE_ID -> {
                if (rests) {
                    rests = false;
                    statusDue = true;
                    onChanged.run();
                }
                pings = true;
                transit.measure(request.as(ping).sentNs(), heardNs);
                if (ping.aheadNs() != PingDecoder.aheadNsNullValue()) {
                    transit.bound(ping.aheadNs(), heardNs);
                }
            }
            case GatewayLinkDecoder.TEMPLATE_ID -> {
                GatewayLinkDecoder message = request.as(new GatewayLinkDecoder());
                identified = true;
                dialer = message.dialer();
                generation = message.generation();
                onIdentified.accept(this);
            }
            case QueryOtherFilesDecoder.TEMPLATE_ID ->
                replies.otherFiles(desk.files.nodesWithout(
                        request.as(new QueryOtherFilesDecoder()).fingerprint()));
            case ChangeRulesDecoder.TEMPLATE_ID -> {
                onCommand(request.controls(), OptionalLong.empty());
            }
            case ChangeRulesIfDecoder.TEMPLATE_ID -> {
                var rulesHash =
                        OptionalLong.of(request.as(new ChangeRulesIfDecoder()).rulesHash());
                onCommand(request.controls(), rulesHash);
            }
            case QueryLevelsDecoder.TEMPLATE_ID -> replies.levels(desk.replication.levels());
            case HandoverDecoder.TEMPLATE_ID -> {
                Site to = Site.at(request.as(new HandoverDecoder()).site());
                replies.commandResult(desk.replication.handOver(to, heardNs));
            }
            case ResumeDecoder.TEMPLATE_ID ->
                replies.commandResult(
                        desk.replication.waive(OverrideTerms.read(request.as(new ResumeDecoder())), heardNs));
            case QueryOverrideDecoder.TEMPLATE_ID -> {
                if (request.as(new QueryOverrideDecoder()).withdraw() == Bool.YES) {
                    desk.replication.withdrawWaiver();
                }
                replies.overrideState(
                        desk.replication.incarnation(),
                        desk.replication.isOverridePending(),
                        desk.replication.promised(),
                        desk.replication.pledges().unreachedKeepers(heardNs));
            }
            default -> {
                return false;
            }
        }
        return true;
    }
}
