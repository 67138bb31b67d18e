package halyard.check;

import halyard.clientprotocol.sbe.AckDecoder;
import halyard.clientprotocol.sbe.BustReportDecoder;
import halyard.clientprotocol.sbe.CancelOnDisconnectDecoder;
import halyard.clientprotocol.sbe.CloseCode;
import halyard.clientprotocol.sbe.CloseDecoder;
import halyard.clientprotocol.sbe.FeedHeartbeatDecoder;
import halyard.clientprotocol.sbe.FeedLimitsDecoder;
import halyard.clientprotocol.sbe.FeedListedDecoder;
import halyard.clientprotocol.sbe.FeedNoticeDecoder;
import halyard.clientprotocol.sbe.FeedStateDecoder;
import halyard.clientprotocol.sbe.FeedUpdateDecoder;
import halyard.clientprotocol.sbe.FillReportDecoder;
import halyard.clientprotocol.sbe.HeartbeatDecoder;
import halyard.clientprotocol.sbe.InvalidDecoder;
import halyard.clientprotocol.sbe.LogonAcceptedDecoder;
import halyard.clientprotocol.sbe.LogonDecoder;
import halyard.clientprotocol.sbe.MassCancelDecoder;
import halyard.clientprotocol.sbe.MassCancelledDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.NoticeCode;
import halyard.clientprotocol.sbe.RejectDecoder;
import halyard.clientprotocol.sbe.SideCode;
import halyard.clientprotocol.sbe.SnapshotPartDecoder;
import halyard.clientprotocol.sbe.SnapshotStatusesDecoder;
import halyard.clientprotocol.sbe.SubmitDecoder;
import halyard.clientprotocol.sbe.SubmitWithTermsDecoder;
import halyard.clientprotocol.sbe.SubscribeDecoder;
import halyard.clientprotocol.sbe.SubscribedDecoder;
import halyard.clientprotocol.sbe.UnknownDecoder;
import halyard.clientprotocol.sbe.UnsubscribeDecoder;
import halyard.orders.MalformedDataException;
import halyard.orders.Sharding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Hands what passed on one connection to the audits of its attempts, its session's reports and its feed. */
final class ConnectionAudit {
    /** What lasts from one of a client's connections to the next. Its streams belong to the latest that began them. */
    static final class Client {
        final int number;
        final FeedAudit feed;

        @Nullable
        ReportAudit reports;

        @Nullable
        ConnectionAudit reporting;

        @Nullable
        ConnectionAudit subscribed;

        Client(int number, FeedAudit feed) {
            this.number = number;
            this.feed = feed;
        }

        void finish() {
            feed.finish();
            if (reports != null) {
                reports.finish();
            }
        }
    }

    final AnswerAudit answers;
    final Client client;
    private final Evidence evidence;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final List<ReportAudit.Cursor> cursors = new ArrayList<>();
    private final Map<Long, FeedAudit.Request> subscriptions = new HashMap<>();
    private boolean hasSubscribed;
    private boolean awaitsStreams;
    private int session;
    private int shardCount = 1;
    private int firstAccount;
    private int lastAccount;

    ConnectionAudit(Evidence evidence, Client client, AnswerAudit answers) {
        this.evidence = evidence;
        this.client = client;
        this.answers = answers;
    }

    int shardCount() {
        return shardCount;
    }

    int shardOf(Sighting sighting) {
        return Sharding.shardOf(sighting.stamp.instrument, shardCount);
    }

    void onAttempt(Attempt attempt) {
        attempt.action.session = session;
        if (attempt.action.hasTerms()) {
            evidence.onMarketUse(attempt.action.instrument);
        }
        answers.onAttempt(attempt);
    }

    void onAck(long reportNumber, SeenAck ack) {
        ack.session = session;
        answers.onAck(ack);
        beginStreams();
        if (client.reports != null && client.reporting == this) {
            client.reports.onAck(shardOf(ack), reportNumber, ack);
        }
    }

    void onFill(long reportNumber, SeenFill fill) {
        fill.session = session;
        beginStreams();
        if (client.reports != null && client.reporting == this) {
            client.reports.onFill(shardOf(fill), reportNumber, fill);
        }
    }

    void onUpdate(SeenUpdate update) {
        if (client.subscribed == this) {
            client.feed.onUpdate(shardOf(update), update);
        }
    }

    /** Takes a frame that was recorded whole, and returns its template's number. */
    int onFrame(DirectBuffer frame, long now) {
        try {
            int template = header.wrap(frame, 0).templateId();
            dispatch(template, frame, now);
            return template;
        } catch (MalformedDataException | IndexOutOfBoundsException e) {
            evidence.findings.report(
                    Promise.RIGHT,
                    now,
                    "session " + session + "'s connection carried a malformed frame: " + e.getMessage());
            return 0;
        }
    }

    private void dispatch(int template, DirectBuffer frame, long now) {
        switch (template) {
            case LogonDecoder.TEMPLATE_ID -> onLogon(new LogonDecoder().wrapAndApplyHeader(frame, 0, header));
            case LogonAcceptedDecoder.TEMPLATE_ID ->
                onAccepted(new LogonAcceptedDecoder().wrapAndApplyHeader(frame, 0, header));
            case BustReportDecoder.TEMPLATE_ID ->
                onBust(new BustReportDecoder().wrapAndApplyHeader(frame, 0, header), now);
            case SubmitDecoder.TEMPLATE_ID, SubmitWithTermsDecoder.TEMPLATE_ID -> {
                var malformed = new Attempt();
                malformed.request = new SubmitDecoder()
                        .wrap(frame, header.encodedLength(), header.blockLength(), header.version())
                        .request();
                malformed.sentAt = now;
                onAttempt(malformed);
            }
            case RejectDecoder.TEMPLATE_ID ->
                answers.onAnswer(
                        new RejectDecoder().wrapAndApplyHeader(frame, 0, header).request(), true, now);
            case InvalidDecoder.TEMPLATE_ID ->
                answers.onAnswer(
                        new InvalidDecoder()
                                .wrapAndApplyHeader(frame, 0, header)
                                .request(),
                        true,
                        now);
            case UnknownDecoder.TEMPLATE_ID ->
                answers.onAnswer(
                        new UnknownDecoder()
                                .wrapAndApplyHeader(frame, 0, header)
                                .request(),
                        false,
                        now);
            case MassCancelDecoder.TEMPLATE_ID ->
                answers.massCancels.onRequest(
                        new MassCancelDecoder().wrapAndApplyHeader(frame, 0, header), firstAccount, lastAccount, now);
            case MassCancelledDecoder.TEMPLATE_ID ->
                answers.massCancels.onDone(
                        new MassCancelledDecoder().wrapAndApplyHeader(frame, 0, header), shardCount, now);
            case CancelOnDisconnectDecoder.TEMPLATE_ID ->
                evidence.massCancels.onCancelOnDisconnect(session, firstAccount, lastAccount);
            case HeartbeatDecoder.TEMPLATE_ID ->
                onHeartbeat(new HeartbeatDecoder().wrapAndApplyHeader(frame, 0, header), now);
            case CloseDecoder.TEMPLATE_ID -> {
                // The client has been told plainly that its streams can't go on.
                if (new CloseDecoder().wrapAndApplyHeader(frame, 0, header).causeRaw()
                        == CloseCode.BAD_CURSOR.value()) {
                    client.finish();
                }
            }
            case SubscribeDecoder.TEMPLATE_ID ->
                onSubscribe(new SubscribeDecoder().wrapAndApplyHeader(frame, 0, header));
            case SubscribedDecoder.TEMPLATE_ID ->
                onSubscribed(new SubscribedDecoder()
                        .wrapAndApplyHeader(frame, 0, header)
                        .request());
            case AckDecoder.TEMPLATE_ID, FillReportDecoder.TEMPLATE_ID, FeedUpdateDecoder.TEMPLATE_ID ->
                throw new MalformedDataException("message " + template + " has an impossible field");
            default -> {
                if (client.subscribed == this) {
                    onFeedFrame(template, frame, now);
                }
            }
        }
    }

    private void onFeedFrame(int template, DirectBuffer frame, long now) {
        switch (template) {
            case SnapshotPartDecoder.TEMPLATE_ID ->
                client.feed.onSnapshotPart(new SnapshotPartDecoder().wrapAndApplyHeader(frame, 0, header), now);
            case FeedHeartbeatDecoder.TEMPLATE_ID -> {
                for (var entry : new FeedHeartbeatDecoder()
                        .wrapAndApplyHeader(frame, 0, header)
                        .instruments()) {
                    client.feed.onLatestSequence(Wire.instrument(entry.instrument()), entry.sequence(), now);
                }
            }
            case FeedListedDecoder.TEMPLATE_ID ->
                client.feed.onStatus(SeenStatus.of(new FeedListedDecoder().wrapAndApplyHeader(frame, 0, header)), now);
            case FeedStateDecoder.TEMPLATE_ID -> {
                var state = new FeedStateDecoder().wrapAndApplyHeader(frame, 0, header);
                client.feed.onStatus(SeenStatus.of(state), now);
                evidence.onStatus(
                        state.instrument(), state.position(), MarketNews.Status.of(state.stateRaw(), state.phaseRaw()));
            }
            case SnapshotStatusesDecoder.TEMPLATE_ID ->
                client.feed.onSnapshotStatuses(new SnapshotStatusesDecoder().wrapAndApplyHeader(frame, 0, header));
            case FeedNoticeDecoder.TEMPLATE_ID -> {
                var notice = new FeedNoticeDecoder().wrapAndApplyHeader(frame, 0, header);
                if (notice.kindRaw() == NoticeCode.BUST.value()) {
                    evidence.onBust(
                            notice.instrument(),
                            new SeenBust(
                                    notice.sequence(),
                                    notice.tradeSequence(),
                                    notice.fillIndex(),
                                    notice.price(),
                                    notice.quantity()),
                            now);
                }
            }
            case FeedLimitsDecoder.TEMPLATE_ID ->
                client.feed.onStatus(SeenStatus.of(new FeedLimitsDecoder().wrapAndApplyHeader(frame, 0, header)), now);
            case UnsubscribeDecoder.TEMPLATE_ID -> {
                client.feed.finish();
                client.subscribed = null;
            }
            default -> {}
        }
    }

    private void onBust(BustReportDecoder bust, long now) {
        evidence.onBust(
                bust.instrument(),
                new SeenBust(bust.sequence(), bust.tradeSequence(), bust.fillIndex(), bust.price(), bust.quantity()),
                now);
        // Among the reports it stands where a fill would, with the buyer's side first.
        var report = new SeenFill();
        report.stamp.set(bust.instrument(), bust.sequence(), bust.position(), bust.epoch(), bust.timeMicros());
        report.maker = bust.sideRaw() == SideCode.SELL.value();
        report.seenAt = now;
        onFill(bust.reportNumber(), report);
    }

    private void onLogon(LogonDecoder logon) {
        session = logon.session();
        for (var cursor : logon.cursors()) {
            cursors.add(new ReportAudit.Cursor(cursor.shard(), cursor.position(), cursor.reportNumber()));
        }
    }

    private void onAccepted(LogonAcceptedDecoder accepted) {
        shardCount = Math.max(1, accepted.shardCount());
        firstAccount = accepted.firstAccount();
        lastAccount = accepted.lastAccount();
        awaitsStreams = session != 0;
    }

    /** Not at the logon's answer: a client awaits that of a dial that it has given up, and only then closes it. */
    private void beginStreams() {
        if (!awaitsStreams) {
            return;
        }
        awaitsStreams = false;
        var name = new Coverage.Session(session, firstAccount, lastAccount, shardCount);
        if (client.reports != null && !client.reports.session.equals(name)) {
            client.reports.finish();
            client.reports = null;
        }
        if (client.reports == null) {
            client.reports = new ReportAudit(evidence, name);
        }
        client.reports.onLogon(cursors);
        client.reporting = this;
    }

    private void onHeartbeat(HeartbeatDecoder heartbeat, long now) {
        beginStreams();
        for (var shard : heartbeat.shards()) {
            if (client.reports != null && client.reporting == this) {
                client.reports.onHeartbeat(shard.shard(), shard.reportPosition(), shard.reportNumber(), now);
            }
            if (client.subscribed == this && shard.feedPosition() >= 0) {
                client.feed.onHeartbeat(shard.shard(), shard.feedPosition(), now);
            }
        }
    }

    private void onSubscribe(SubscribeDecoder subscribe) {
        var request = new FeedAudit.Request(subscribe.snapshotRaw() != 0, new HashSet<>(), new HashMap<>());
        for (var entry : subscribe.instruments()) {
            request.instruments().add(entry.instrument());
        }
        for (var cursor : subscribe.cursors()) {
            request.cursors().put(cursor.shard(), cursor.position());
        }
        subscriptions.put(subscribe.request(), request);
    }

    private void onSubscribed(long requestNumber) {
        FeedAudit.Request request = subscriptions.remove(requestNumber);
        if (request == null) {
            throw new MalformedDataException("a subscription was confirmed that was never asked for");
        }
        client.feed.onSubscribed(request, !hasSubscribed, shardCount);
        client.subscribed = this;
        hasSubscribed = true;
    }
}
