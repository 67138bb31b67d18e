package halyard.engine;

import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ClientId;
import halyard.orders.MalformedDataException;
import halyard.orders.MassCancel;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Sharding;
import halyard.orders.Site;
import halyard.replication.Replication;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Role;
import halyard.shardprotocol.sbe.ChangeRulesDecoder;
import halyard.shardprotocol.sbe.CopyCheckpointDecoder;
import halyard.shardprotocol.sbe.CopyHistoryDecoder;
import halyard.shardprotocol.sbe.DefineDecoder;
import halyard.shardprotocol.sbe.EndQueryDecoder;
import halyard.shardprotocol.sbe.FilterDecoder;
import halyard.shardprotocol.sbe.FollowDecoder;
import halyard.shardprotocol.sbe.HandoverDecoder;
import halyard.shardprotocol.sbe.HelloDecoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.NextPageDecoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.PingDecoder;
import halyard.shardprotocol.sbe.PresenceDecoder;
import halyard.shardprotocol.sbe.QueryFreshDecoder;
import halyard.shardprotocol.sbe.QueryOrderDecoder;
import halyard.shardprotocol.sbe.QueryOrdersDecoder;
import halyard.shardprotocol.sbe.QueryRulesDecoder;
import halyard.shardprotocol.sbe.ReadHistoryDecoder;
import halyard.shardprotocol.sbe.ResumeDecoder;
import halyard.shardprotocol.sbe.SubmitDecoder;
import halyard.shardprotocol.sbe.SubmitMassCancelDecoder;
import halyard.shardprotocol.sbe.UnfollowDecoder;
import halyard.venue.Venue;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.jspecify.annotations.Nullable;

/** One link from a gateway, an operator or a peer that is copying: reads its requests and keeps its streams going. */
final class Caller implements LinkHandler {
    private static final long MAX_SILENCE_NS = 5_000_000_000L;
    /** A caller that pings does so twice a second. Closing tells a gateway that the way here is cut. */
    private static final long MAX_SILENCE_AFTER_PING_NS = 1_200_000_000;

    private static final int MAX_BACKLOG = 256 << 20;

    private final ReplicaParts parts;
    private final Arrivals arrivals;
    private final Controls controls;
    private final Link link;
    private final Replies replies;
    private final EventStream events;
    private final Queries queries;
    private final FreshPositions fresh;
    private final CheckpointSender checkpoint;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final SubmitDecoder submit = new SubmitDecoder();
    private final ByteReader in = new ByteReader();
    private final TransitClock transit = new TransitClock();
    private @Nullable LinkHandler peer;
    private boolean greeted;
    private boolean submits;
    private boolean closed;
    private long heardNs;
    private long maxSilenceNs = MAX_SILENCE_NS;
    private boolean statusDue;

    Caller(ReplicaParts parts, Arrivals arrivals, Controls controls, Checkpoints checkpoints, Link link) {
        this.controls = controls;
        this.parts = parts;
        this.arrivals = arrivals;
        this.link = link;
        replies = new Replies(link);
        events = new EventStream(parts.history(), link, replies);
        queries = new Queries(parts, replies);
        fresh = new FreshPositions(parts, replies);
        checkpoint = new CheckpointSender(parts, checkpoints, replies);

        heardNs = parts.loop().nanoTime();
    }

    /** Whether the link has closed, or turned out to be replication's. */
    boolean isFinished() {
        return closed || peer != null;
    }

    /** Whether a gateway is keeping this link up. */
    boolean isLiveGateway() {
        return maxSilenceNs == MAX_SILENCE_AFTER_PING_NS && link.isFrom(Role.GATEWAY);
    }

    /** The journal offset that a peer will need once it has the checkpoint that it is copying. */
    long neededFrom() {
        return checkpoint.journalOffset();
    }

    void sendStatus(Phase phase, String note) {
        if (greeted) {
            replies.status(phase, parts, note);
            statusDue = false;
        }
    }

    void sendFairRate(int perSecond) {
        if (submits) {
            replies.fairRate(perSecond);
        }
    }

    boolean isStatusDue() {
        return statusDue;
    }

    /** Sends new events. Returns the next deadline. */
    long publish(long nowNs, boolean serving) {
        if (serving) {
            queries.publishRules();
        }
        return serving || (events.isCopy() && !parts.replication().isDiverged()) ? events.work(nowNs) : Long.MAX_VALUE;
    }

    void publishAtOnce(long nowNs) {
        if (!isFinished()) {
            publish(nowNs, true);
            link.flush();
        }
    }

    /** Does what is off the ack path. Returns whether more could be done at once. */
    boolean work(long nowNs, long ownPauseNs) {
        heardNs += ownPauseNs;
        if (nowNs - heardNs > maxSilenceNs || link.backlog() > MAX_BACKLOG) {
            link.close();
        }
        checkpoint.work();
        fresh.work(nowNs);
        return queries.work(nowNs);
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        if (peer != null) {
            peer.onFrame(from, frame, length);
            return;
        }
        heardNs = arrivals.nowNs();
        boolean isSubmit;
        try {
            isSubmit = read(frame, length);
        } catch (MalformedDataException | IndexOutOfBoundsException | IllegalArgumentException e) {
            parts.loop().log("refuses a link: " + e.getMessage());
            replies.refuseAndClose(String.valueOf(e.getMessage()));
            return;
        }
        if (isSubmit) {
            submits = true;
            arrivals.accept(heardNs); // Outside the try: its failures must stop the replica.
        }
    }

    @Override
    public void onClosed(Link from) {
        if (peer != null) {
            peer.onClosed(from);
        }
        closed = true;
        replies.unfilter();
        queries.close();
        checkpoint.close();
    }

    private boolean read(DirectBuffer frame, int length) {
        header.wrap(frame, 0);
        if (!greeted) {
            greet(frame);
            return false;
        }
        if (header.templateId() != SubmitDecoder.TEMPLATE_ID) {
            if (header.templateId() == SubmitMassCancelDecoder.TEMPLATE_ID) {
                requireGateway();
                readMassCancel(open(new SubmitMassCancelDecoder(), frame), length);
                return true;
            }
            serve(frame, length);
            return false;
        }
        requireGateway();
        submit.wrapAndApplyHeader(frame, 0, header);
        Attempt attempt = arrivals.next(replies);
        Action action = attempt.action;
        action.read(wrapRest(frame, submit.limit(), length));
        String problem = action.problem();
        if (problem != null || Sharding.shardOf(action.instrument, parts.venue().shardCount()) != parts.shard()) {
            throw new MalformedDataException(problem != null ? problem : "the instrument is in another shard");
        }
        if (!action.clientId.hasValidText() || (action.hasRef() && !action.refId.hasValidText())) {
            throw new MalformedDataException("an ID must unpack to 1 to 36 printable ASCII characters");
        }
        attempt.number = submit.attempt();
        attempt.resubmission = submit.resubmissionRaw() != 0;
        attempt.epoch = submit.epoch();
        attempt.arrivedNs = transit.unhinderedArrival(submit.sentNs(), heardNs);
        attempt.lifeNs = submit.lifeNs() == 0 ? Long.MAX_VALUE : submit.lifeNs();
        attempt.graceMs = header.version() < SubmitDecoder.graceMsSinceVersion() ? 0 : submit.graceMs();
        if (attempt.graceMs != 0) {
            requireGuardable(action.session, attempt.graceMs);
        }
        return true;
    }

    private static void requireGuardable(int session, int graceMs) {
        if (SessionKey.number(session) == 0 || Setting.Guard.problem(graceMs) != null) {
            throw new MalformedDataException("a session or its grace period is out of range");
        }
    }

    private void readMassCancel(SubmitMassCancelDecoder message, int length) {
        MassCancel request = MassCancel.read(wrapRest(message.buffer(), message.limit(), length));
        int instrument = request.instrument();
        if (message.session() < 0
                || (instrument != 0
                        && Sharding.shardOf(instrument, parts.venue().shardCount()) != parts.shard())) {
            throw new MalformedDataException("a mass cancel has no session, or is for another shard");
        }
        Attempt attempt = arrivals.next(replies);
        request.toStandIn(message.session(), attempt.action);
        attempt.number = message.attempt();
        attempt.resubmission = true;
        attempt.epoch = message.epoch();
        attempt.arrivedNs = transit.unhinderedArrival(message.sentNs(), heardNs);
        attempt.graceMs = 0;
    }

    private void greet(DirectBuffer frame) {
        if (Replication.isPeerHello(frame)) {
            require(Role.ENGINE);
            peer = parts.replication().accept(link, frame);
            return;
        }
        if (header.schemaId() != HelloDecoder.SCHEMA_ID || header.templateId() != HelloDecoder.TEMPLATE_ID) {
            throw new MalformedDataException("the first frame must be a Hello");
        }
        var hello = new HelloDecoder().wrapAndApplyHeader(frame, 0, header);
        Venue venue = parts.venue();
        if (hello.venueId() != venue.id()
                || hello.shardCount() != venue.shardCount()
                || hello.shard() != parts.shard()) {
            throw new MalformedDataException("this is shard %d of %d in venue %016x, not shard %d of %d in venue %016x"
                    .formatted(
                            parts.shard(),
                            venue.shardCount(),
                            venue.id(),
                            hello.shard(),
                            hello.shardCount(),
                            hello.venueId()));
        }
        greeted = true;
        statusDue = true;
    }

    private void serve(DirectBuffer frame, int length) {
        switch (header.templateId()) {
            case PingDecoder.TEMPLATE_ID -> {
                maxSilenceNs = MAX_SILENCE_AFTER_PING_NS;
                transit.measure(open(new PingDecoder(), frame).sentNs(), heardNs);
            }
            case FollowDecoder.TEMPLATE_ID -> {
                events.follow(open(new FollowDecoder(), frame).historyOffset());
                queries.watchRules();
            }
            case FilterDecoder.TEMPLATE_ID -> {
                requireGateway();
                replies.filter(parts.dealer(), open(new FilterDecoder(), frame));
            }
            case PresenceDecoder.TEMPLATE_ID -> {
                requireGateway();
                controls.onPresence(settingsIn(frame, length));
            }
            case ChangeRulesDecoder.TEMPLATE_ID -> {
                require(Role.OPERATOR);
                controls.onCommand(settingsIn(frame, length), replies);
            }
            case QueryFreshDecoder.TEMPLATE_ID ->
                fresh.ask(open(new QueryFreshDecoder(), frame).request(), heardNs);
            case DefineDecoder.TEMPLATE_ID -> {
                requireGateway();
                controls.onSeed(settingsIn(frame, length));
            }
            case QueryRulesDecoder.TEMPLATE_ID -> queries.queryRules();
            case UnfollowDecoder.TEMPLATE_ID -> {
                events.stop();
                replies.unfilter();
            }
            case ReadHistoryDecoder.TEMPLATE_ID -> queries.readHistory(open(new ReadHistoryDecoder(), frame));
            case QueryOrdersDecoder.TEMPLATE_ID -> queries.openView(open(new QueryOrdersDecoder(), frame));
            case NextPageDecoder.TEMPLATE_ID ->
                queries.nextPage(open(new NextPageDecoder(), frame).request());
            case EndQueryDecoder.TEMPLATE_ID ->
                queries.endView(open(new EndQueryDecoder(), frame).request());
            case CopyCheckpointDecoder.TEMPLATE_ID -> {
                require(Role.ENGINE);
                checkpoint.sendUpTo(open(new CopyCheckpointDecoder(), frame).upTo());
            }
            case QueryOrderDecoder.TEMPLATE_ID -> {
                QueryOrderDecoder query = open(new QueryOrderDecoder(), frame);
                var id = new ClientId();
                id.read(wrapRest(frame, query.limit(), length));
                queries.queryOrder(query.request(), query.account(), query.instrument(), id);
            }
            case CopyHistoryDecoder.TEMPLATE_ID -> {
                require(Role.ENGINE);
                CopyHistoryDecoder copy = open(new CopyHistoryDecoder(), frame);
                events.copy(copy.historyOffset(), copy.upTo());
            }
            case HandoverDecoder.TEMPLATE_ID -> {
                require(Role.OPERATOR);
                Site to = Site.at(open(new HandoverDecoder(), frame).site());
                replies.commandResult(parts.replication().handOver(to, heardNs));
            }
            case ResumeDecoder.TEMPLATE_ID -> {
                require(Role.OPERATOR);
                ResumeDecoder resume = open(new ResumeDecoder(), frame);
                Site missing = Site.at(resume.missingSite());
                replies.commandResult(parts.replication().waive(missing, resume.leastEra(), heardNs));
            }
            default -> throw new MalformedDataException("unknown message " + header.templateId());
        }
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

    private <T extends MessageDecoderFlyweight> T open(T decoder, DirectBuffer frame) {
        decoder.wrap(frame, MessageHeaderDecoder.ENCODED_LENGTH, header.blockLength(), header.version());
        return decoder;
    }

    private List<Setting> settingsIn(DirectBuffer frame, int length) {
        return Setting.readAll(wrapRest(frame, MessageHeaderDecoder.ENCODED_LENGTH + header.blockLength(), length));
    }

    /** The bytes of a message's only variable field. */
    private ByteReader wrapRest(DirectBuffer frame, int fieldAt, int frameLength) {
        return in.wrap(frame, fieldAt + Integer.BYTES, frameLength - fieldAt - Integer.BYTES);
    }
}
