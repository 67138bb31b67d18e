package halyard.client;

import halyard.clientprotocol.Layout;
import halyard.clientprotocol.sbe.AckDecoder;
import halyard.clientprotocol.sbe.BarrierPassedDecoder;
import halyard.clientprotocol.sbe.BustReportDecoder;
import halyard.clientprotocol.sbe.CloseDecoder;
import halyard.clientprotocol.sbe.CutDecoder;
import halyard.clientprotocol.sbe.FeedHeartbeatDecoder;
import halyard.clientprotocol.sbe.FeedLimitsDecoder;
import halyard.clientprotocol.sbe.FeedListedDecoder;
import halyard.clientprotocol.sbe.FeedNoticeDecoder;
import halyard.clientprotocol.sbe.FeedStateDecoder;
import halyard.clientprotocol.sbe.FeedUpdateDecoder;
import halyard.clientprotocol.sbe.FillReportDecoder;
import halyard.clientprotocol.sbe.GenerationOfferDecoder;
import halyard.clientprotocol.sbe.HeartbeatDecoder;
import halyard.clientprotocol.sbe.InvalidDecoder;
import halyard.clientprotocol.sbe.ListingCompleteDecoder;
import halyard.clientprotocol.sbe.ListingDecoder;
import halyard.clientprotocol.sbe.LogonAcceptedDecoder;
import halyard.clientprotocol.sbe.MassCancelledDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.OpenOrdersDecoder;
import halyard.clientprotocol.sbe.OrderStatusReplyDecoder;
import halyard.clientprotocol.sbe.RejectDecoder;
import halyard.clientprotocol.sbe.RiskChangedDecoder;
import halyard.clientprotocol.sbe.RiskReplyDecoder;
import halyard.clientprotocol.sbe.SnapshotPartDecoder;
import halyard.clientprotocol.sbe.SnapshotStatusesDecoder;
import halyard.clientprotocol.sbe.SubscribedDecoder;
import halyard.clientprotocol.sbe.UnknownDecoder;
import halyard.orders.MalformedDataException;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The shape of each message that a gateway sends. */
final class GatewayFrames {
    private static final int ID_PREFIX = AckDecoder.clientIdHeaderLength();
    private static final int TEXT_PREFIX = CloseDecoder.reasonHeaderLength();

    private static final Layout ACK = new Layout("Ack", AckDecoder.BLOCK_LENGTH, List.of(), 2, ID_PREFIX);
    private static final Layout MASS_CANCELLED = fixed(
            "MassCancelled", MassCancelledDecoder.BLOCK_LENGTH, MassCancelledDecoder.ShardsDecoder.sbeBlockLength());
    private static final Layout RISK_CHANGED = fixed("RiskChanged", RiskChangedDecoder.BLOCK_LENGTH);
    private static final Layout RISK = fixed("RiskReply", RiskReplyDecoder.BLOCK_LENGTH);
    private static final Layout FILL =
            new Layout("FillReport", FillReportDecoder.BLOCK_LENGTH, List.of(), 1, ID_PREFIX);
    private static final Layout BUST_REPORT =
            new Layout("BustReport", BustReportDecoder.BLOCK_LENGTH, List.of(), 1, ID_PREFIX);
    private static final Layout CLOSE = new Layout("Close", CloseDecoder.BLOCK_LENGTH, List.of(), 1, TEXT_PREFIX);
    private static final Layout INVALID = new Layout("Invalid", InvalidDecoder.BLOCK_LENGTH, List.of(), 1, TEXT_PREFIX);
    private static final Layout LISTING = Layout.withIdInEachEntry(
            "Listing", ListingDecoder.BLOCK_LENGTH, ListingDecoder.InstrumentsDecoder.sbeBlockLength());
    private static final Layout LISTING_COMPLETE = fixed("ListingComplete", ListingCompleteDecoder.BLOCK_LENGTH);
    private static final Layout STATUSES = fixed(
            "SnapshotStatuses",
            SnapshotStatusesDecoder.BLOCK_LENGTH,
            SnapshotStatusesDecoder.InstrumentsDecoder.sbeBlockLength());
    private static final Layout LISTED = fixed("FeedListed", FeedListedDecoder.BLOCK_LENGTH);
    private static final Layout STATE = fixed("FeedState", FeedStateDecoder.BLOCK_LENGTH);
    private static final Layout LIMITS = fixed("FeedLimits", FeedLimitsDecoder.BLOCK_LENGTH);
    private static final Layout OPEN_ORDERS = Layout.withIdInEachEntry(
            "OpenOrders", OpenOrdersDecoder.BLOCK_LENGTH, OpenOrdersDecoder.OrdersDecoder.sbeBlockLength());
    private static final Layout ACCEPTED =
            new Layout("LogonAccepted", LogonAcceptedDecoder.BLOCK_LENGTH, List.of(), 1, TEXT_PREFIX);
    private static final Layout NOTICE = fixed("FeedNotice", FeedNoticeDecoder.BLOCK_LENGTH);
    private static final Layout CUT = fixed("Cut", CutDecoder.BLOCK_LENGTH);
    private static final Layout REJECT = fixed("Reject", RejectDecoder.BLOCK_LENGTH);
    private static final Layout GENERATION_OFFER = fixed("GenerationOffer", GenerationOfferDecoder.BLOCK_LENGTH);
    private static final Layout BARRIER_PASSED = fixed("BarrierPassed", BarrierPassedDecoder.BLOCK_LENGTH);
    private static final Layout UNKNOWN = fixed("Unknown", UnknownDecoder.BLOCK_LENGTH);
    private static final Layout STATUS = fixed("OrderStatusReply", OrderStatusReplyDecoder.BLOCK_LENGTH);
    private static final Layout SUBSCRIBED = fixed("Subscribed", SubscribedDecoder.BLOCK_LENGTH);
    private static final Layout UPDATE =
            fixed("FeedUpdate", FeedUpdateDecoder.BLOCK_LENGTH, FeedUpdateDecoder.EventsDecoder.sbeBlockLength());
    private static final Layout IDLE = fixed(
            "FeedHeartbeat",
            FeedHeartbeatDecoder.BLOCK_LENGTH,
            FeedHeartbeatDecoder.InstrumentsDecoder.sbeBlockLength());
    private static final Layout HEARTBEAT =
            fixed("Heartbeat", HeartbeatDecoder.BLOCK_LENGTH, HeartbeatDecoder.ShardsDecoder.sbeBlockLength());
    private static final Layout SNAPSHOT = fixed(
            "SnapshotPart",
            SnapshotPartDecoder.BLOCK_LENGTH,
            SnapshotPartDecoder.SequencesDecoder.sbeBlockLength(),
            SnapshotPartDecoder.OrdersDecoder.sbeBlockLength());

    private GatewayFrames() {}

    /** Leaves the header on a frame that is safe to decode, or throws {@link MalformedDataException}. */
    static void requireWellFormed(DirectBuffer frame, int length, MessageHeaderDecoder header) {
        if (length < MessageHeaderDecoder.ENCODED_LENGTH
                || header.wrap(frame, 0).schemaId() != MessageHeaderDecoder.SCHEMA_ID) {
            throw new MalformedDataException("a frame is not of the client protocol");
        }
        if (header.version() < MessageHeaderDecoder.SCHEMA_VERSION) {
            throw new MalformedDataException("the gateway speaks version " + header.version()
                    + " of the protocol, and this library needs " + MessageHeaderDecoder.SCHEMA_VERSION);
        }
        Layout layout = layoutOf(header);
        String problem = layout == null ? null : layout.problem(header, frame, length);
        if (problem != null) {
            throw new MalformedDataException(problem);
        }
    }

    /** The bulk of the frames, which start no timer. */
    static boolean isRoutine(int templateId) {
        return templateId == AckDecoder.TEMPLATE_ID
                || templateId == FillReportDecoder.TEMPLATE_ID
                || templateId == FeedUpdateDecoder.TEMPLATE_ID;
    }

    private static @Nullable Layout layoutOf(MessageHeaderDecoder header) {
        return switch (header.templateId()) {
            case AckDecoder.TEMPLATE_ID -> ACK;
            case RiskChangedDecoder.TEMPLATE_ID -> RISK_CHANGED;
            case RiskReplyDecoder.TEMPLATE_ID -> RISK;
            case MassCancelledDecoder.TEMPLATE_ID -> MASS_CANCELLED;
            case FillReportDecoder.TEMPLATE_ID -> FILL;
            case BustReportDecoder.TEMPLATE_ID -> BUST_REPORT;
            case FeedUpdateDecoder.TEMPLATE_ID -> UPDATE;
            case HeartbeatDecoder.TEMPLATE_ID -> HEARTBEAT;
            case SnapshotPartDecoder.TEMPLATE_ID -> SNAPSHOT;
            case CutDecoder.TEMPLATE_ID -> CUT;
            case CloseDecoder.TEMPLATE_ID -> CLOSE;
            case InvalidDecoder.TEMPLATE_ID -> INVALID;
            case ListingDecoder.TEMPLATE_ID -> LISTING;
            case ListingCompleteDecoder.TEMPLATE_ID -> LISTING_COMPLETE;
            case SnapshotStatusesDecoder.TEMPLATE_ID -> STATUSES;
            case FeedListedDecoder.TEMPLATE_ID -> LISTED;
            case FeedStateDecoder.TEMPLATE_ID -> STATE;
            case FeedLimitsDecoder.TEMPLATE_ID -> LIMITS;
            case OpenOrdersDecoder.TEMPLATE_ID -> OPEN_ORDERS;
            case LogonAcceptedDecoder.TEMPLATE_ID -> ACCEPTED;
            case RejectDecoder.TEMPLATE_ID -> REJECT;
            case BarrierPassedDecoder.TEMPLATE_ID -> BARRIER_PASSED;
            case UnknownDecoder.TEMPLATE_ID -> UNKNOWN;
            case GenerationOfferDecoder.TEMPLATE_ID -> GENERATION_OFFER;
            case OrderStatusReplyDecoder.TEMPLATE_ID -> STATUS;
            case SubscribedDecoder.TEMPLATE_ID -> SUBSCRIBED;
            case FeedHeartbeatDecoder.TEMPLATE_ID -> IDLE;
            case FeedNoticeDecoder.TEMPLATE_ID -> NOTICE;
            default -> null; // A later version may say more.
        };
    }

    private static Layout fixed(String name, int blockLength, Integer... groupEntryLengths) {
        return new Layout(name, blockLength, List.of(groupEntryLengths), 0, 0);
    }
}
