package halyard.client;

import halyard.clientprotocol.sbe.AckDecoder;
import halyard.clientprotocol.sbe.BarrierPassedDecoder;
import halyard.clientprotocol.sbe.BustReportDecoder;
import halyard.clientprotocol.sbe.EarlierDecoder;
import halyard.clientprotocol.sbe.FillReportDecoder;
import halyard.clientprotocol.sbe.HeartbeatDecoder;
import halyard.clientprotocol.sbe.InvalidDecoder;
import halyard.clientprotocol.sbe.ListingCompleteDecoder;
import halyard.clientprotocol.sbe.MassCancelledDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.OpenOrdersDecoder;
import halyard.clientprotocol.sbe.OrderStatusReplyDecoder;
import halyard.clientprotocol.sbe.OriginalDecoder;
import halyard.clientprotocol.sbe.RejectDecoder;
import halyard.clientprotocol.sbe.RiskChangedDecoder;
import halyard.clientprotocol.sbe.RiskReplyDecoder;
import halyard.clientprotocol.sbe.UnknownDecoder;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Hands a gateway's reports, answers and feed to the parts of a client that they concern. Attempts have positive request numbers. */
final class Answers {
    private final ReportStream reports;
    private final Submissions submissions;
    private final Queries queries;
    private final FeedSubscription feed;
    private final KnownListing listing;
    private final Consumer<Site> onSuggestedSite;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final HeartbeatDecoder heartbeat = new HeartbeatDecoder();
    private final RejectDecoder reject = new RejectDecoder();
    private final UnknownDecoder unknown = new UnknownDecoder();

    Answers(
            ReportStream reports,
            Submissions submissions,
            Queries queries,
            FeedSubscription feed,
            KnownListing listing,
            Consumer<Site> onSuggestedSite) {
        this.reports = reports;
        this.submissions = submissions;
        this.queries = queries;
        this.feed = feed;
        this.listing = listing;
        this.onSuggestedSite = onSuggestedSite;
    }

    void onMessage(int templateId, DirectBuffer frame) {
        switch (templateId) {
            case AckDecoder.TEMPLATE_ID -> reports.onAck(frame);
            case OriginalDecoder.TEMPLATE_ID -> reports.onOriginal();
            case EarlierDecoder.TEMPLATE_ID -> reports.onEarlier();
            case FillReportDecoder.TEMPLATE_ID -> reports.onFill(frame);
            case BustReportDecoder.TEMPLATE_ID -> reports.onBust(frame, listing.get());
            case HeartbeatDecoder.TEMPLATE_ID -> onHeartbeat(frame);
            case BarrierPassedDecoder.TEMPLATE_ID -> onBarrierPassed(frame);
            case RejectDecoder.TEMPLATE_ID -> onReject(frame);
            case InvalidDecoder.TEMPLATE_ID -> onInvalid(frame);
            case UnknownDecoder.TEMPLATE_ID -> onUnknown(frame);
            case OrderStatusReplyDecoder.TEMPLATE_ID -> queries.onStatus(frame);
            case OpenOrdersDecoder.TEMPLATE_ID -> queries.onOrders(frame, listing.get());
            case ListingCompleteDecoder.TEMPLATE_ID -> queries.onListingComplete(frame, listing.get());
            case RiskChangedDecoder.TEMPLATE_ID -> queries.onRiskChanged(frame);
            case RiskReplyDecoder.TEMPLATE_ID -> queries.onRisk(frame);
            case MassCancelledDecoder.TEMPLATE_ID -> queries.onMassCancelled(frame);
            default -> {
                FeedStream stream = feed.stream();
                if (stream != null) {
                    stream.onMessage(templateId, frame, listing.get());
                }
            }
        }
    }

    private void onHeartbeat(DirectBuffer frame) {
        FeedStream stream = feed.stream();
        for (var shard : heartbeat.wrapAndApplyHeader(frame, 0, header).shards()) {
            int era = shard.era();
            reports.onHeartbeat(shard.shard(), shard.reportPosition(), shard.reportNumber(), era);
            if (stream != null) {
                stream.onHeartbeat(shard.shard(), shard.feedPosition(), era);
            }
        }
    }

    private void onBarrierPassed(DirectBuffer frame) {
        var in = new BarrierPassedDecoder().wrapAndApplyHeader(frame, 0, header);
        submissions.onBarrierPassed(in.request(), in.shard(), in.programPosition());
    }

    private void onReject(DirectBuffer frame) {
        reject.wrapAndApplyHeader(frame, 0, header);
        if (reject.trySiteRaw() < Site.COUNT) {
            onSuggestedSite.accept(Site.at(reject.trySiteRaw()));
        }
        RejectCause cause = Wire.cause(reject.causeRaw());
        long retryAfterNs = TimeUnit.MILLISECONDS.toNanos(reject.retryAfterMs());
        if (reject.request() >= 0) {
            submissions.onReject(reject.request(), cause, reject.retryAfterMs());
        } else if (feed.hasRequest(reject.request())) {
            feed.onRejected(retryAfterNs);
        } else {
            submissions.onBarrierRejected(reject.request(), reject.retryAfterMs());
            queries.onReject(reject.request(), cause, retryAfterNs);
        }
    }

    private void onInvalid(DirectBuffer frame) {
        var invalid = new InvalidDecoder().wrapAndApplyHeader(frame, 0, header);
        if (invalid.request() >= 0) {
            submissions.onInvalid(invalid.request(), invalid.reason());
        } else if (feed.hasRequest(invalid.request())) {
            feed.refuse(invalid.reason());
        } else {
            submissions.onBarrierRejected(invalid.request(), 0);
            queries.onInvalid(invalid.request(), invalid.reason());
        }
    }

    private void onUnknown(DirectBuffer frame) {
        long request = unknown.wrapAndApplyHeader(frame, 0, header).request();
        if (request < 0) {
            submissions.onBarrierRejected(request, 0);
            queries.onUnknown(request);
        } else {
            submissions.onUnknown(request);
        }
    }
}
