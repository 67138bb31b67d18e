package halyard.gateway.binary;

import halyard.clientprotocol.Layout;
import halyard.clientprotocol.sbe.BarrierDecoder;
import halyard.clientprotocol.sbe.CancelOnDisconnectDecoder;
import halyard.clientprotocol.sbe.GenerationDecoder;
import halyard.clientprotocol.sbe.ListingRequestDecoder;
import halyard.clientprotocol.sbe.LogonDecoder;
import halyard.clientprotocol.sbe.MassCancelDecoder;
import halyard.clientprotocol.sbe.MassQuoteDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.OpenOrdersRequestDecoder;
import halyard.clientprotocol.sbe.OrderStatusRequestDecoder;
import halyard.clientprotocol.sbe.PingDecoder;
import halyard.clientprotocol.sbe.PollDecoder;
import halyard.clientprotocol.sbe.RiskChangeRequestDecoder;
import halyard.clientprotocol.sbe.RiskRequestDecoder;
import halyard.clientprotocol.sbe.StartFromDecoder;
import halyard.clientprotocol.sbe.SubmitDecoder;
import halyard.clientprotocol.sbe.SubmitWithTermsDecoder;
import halyard.clientprotocol.sbe.SubscribeDecoder;
import halyard.clientprotocol.sbe.UnsubscribeDecoder;
import halyard.orders.Action;
import java.nio.ByteOrder;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The frame that a client has just sent, measured against its message's layout. Valid until the next. */
final class RequestFrame {
    static final int BLOCK_AT = MessageHeaderDecoder.ENCODED_LENGTH;
    static final int ID_PREFIX = SubmitDecoder.clientIdHeaderLength();

    private static final int OLDEST_VERSION = 4;
    private static final Layout LOGON = new Layout(
            "Logon",
            LogonDecoder.startedMicrosEncodingOffset(),
            List.of(LogonDecoder.CursorsDecoder.sbeBlockLength()),
            1,
            LogonDecoder.keyHeaderLength());
    private static final Layout PING = new Layout("Ping", PingDecoder.BLOCK_LENGTH, List.of(), 0, 0);
    private static final Layout POLL = new Layout("Poll", PollDecoder.BLOCK_LENGTH, List.of(), 0, 0);
    private static final Layout SUBMIT = new Layout("Submit", SubmitDecoder.BLOCK_LENGTH, List.of(), 2, ID_PREFIX);
    private static final Layout SUBMIT_WITH_TERMS =
            new Layout("SubmitWithTerms", SubmitWithTermsDecoder.BLOCK_LENGTH, List.of(), 2, ID_PREFIX);
    private static final Layout ORDER_STATUS =
            new Layout("OrderStatusRequest", OrderStatusRequestDecoder.BLOCK_LENGTH, List.of(), 1, ID_PREFIX);
    private static final Layout OPEN_ORDERS =
            new Layout("OpenOrdersRequest", OpenOrdersRequestDecoder.BLOCK_LENGTH, List.of(), 0, 0);
    private static final Layout SUBSCRIBE = new Layout(
            "Subscribe",
            SubscribeDecoder.BLOCK_LENGTH,
            List.of(
                    SubscribeDecoder.InstrumentsDecoder.sbeBlockLength(),
                    SubscribeDecoder.CursorsDecoder.sbeBlockLength()),
            0,
            0);
    private static final Layout MASS_CANCEL =
            new Layout("MassCancel", MassCancelDecoder.attemptTagEncodingOffset(), List.of(), 1, ID_PREFIX);
    private static final Layout CANCEL_ON_DISCONNECT =
            new Layout("CancelOnDisconnect", CancelOnDisconnectDecoder.BLOCK_LENGTH, List.of(), 0, 0);

    private static final Layout START_FROM =
            new Layout("StartFrom", StartFromDecoder.BLOCK_LENGTH, List.of(), 1, Short.BYTES);

    private static final Layout GENERATION =
            new Layout("Generation", GenerationDecoder.ageMicrosEncodingOffset(), List.of(), 0, 0);

    private static final Layout LISTING =
            new Layout("ListingRequest", ListingRequestDecoder.BLOCK_LENGTH, List.of(), 0, 0);
    private static final Layout BARRIER = new Layout("Barrier", BarrierDecoder.BLOCK_LENGTH, List.of(), 0, 0);

    private static final Layout UNSUBSCRIBE =
            new Layout("Unsubscribe", UnsubscribeDecoder.BLOCK_LENGTH, List.of(), 0, 0);

    final MessageHeaderDecoder header = new MessageHeaderDecoder();
    DirectBuffer bytes = new UnsafeBuffer();
    int template;

    /** Returns why the frame is malformed, or null if it is safe to decode. */
    @Nullable
    String wrap(DirectBuffer frame, int length) {
        if (length < MessageHeaderDecoder.ENCODED_LENGTH) {
            return "a frame is too short for its 8-byte header";
        }
        bytes = frame;
        template = header.wrap(frame, 0).templateId();
        if (header.schemaId() != MessageHeaderDecoder.SCHEMA_ID) {
            return "the schema ID must be " + MessageHeaderDecoder.SCHEMA_ID + ", not " + header.schemaId();
        }
        if (header.version() < OLDEST_VERSION) {
            return "version " + header.version() + " of the protocol is too old: upgrade the client to version "
                    + OLDEST_VERSION + " or later, or to a library of Halyard 0.3.0 or later";
        }
        Layout layout = switch (template) {
            case SubmitDecoder.TEMPLATE_ID -> SUBMIT;
            case SubmitWithTermsDecoder.TEMPLATE_ID -> SUBMIT_WITH_TERMS;
            case MassQuoteDecoder.TEMPLATE_ID -> QuoteReader.LAYOUT;
            case PingDecoder.TEMPLATE_ID -> PING;
            case PollDecoder.TEMPLATE_ID -> POLL;
            case LogonDecoder.TEMPLATE_ID -> LOGON;
            case OrderStatusRequestDecoder.TEMPLATE_ID -> ORDER_STATUS;
            case OpenOrdersRequestDecoder.TEMPLATE_ID -> OPEN_ORDERS;
            case SubscribeDecoder.TEMPLATE_ID -> SUBSCRIBE;
            case UnsubscribeDecoder.TEMPLATE_ID -> UNSUBSCRIBE;
            case MassCancelDecoder.TEMPLATE_ID -> MASS_CANCEL;
            case RiskChangeRequestDecoder.TEMPLATE_ID -> RiskFrames.CHANGE;
            case RiskRequestDecoder.TEMPLATE_ID -> RiskFrames.QUESTION;
            case CancelOnDisconnectDecoder.TEMPLATE_ID -> CANCEL_ON_DISCONNECT;
            case GenerationDecoder.TEMPLATE_ID -> GENERATION;
            case BarrierDecoder.TEMPLATE_ID -> BARRIER;
            case ListingRequestDecoder.TEMPLATE_ID -> LISTING;
            case StartFromDecoder.TEMPLATE_ID -> START_FROM;
            default -> null;
        };
        return layout == null
                ? "a client sends no message with template ID " + template
                : layout.problem(header, frame, length);
    }

    boolean isLogon() {
        return template == LogonDecoder.TEMPLATE_ID;
    }

    boolean isPoll() {
        return template == PollDecoder.TEMPLATE_ID;
    }

    /** A client of version 4 has none. */
    long tagAt(int offset) {
        return header.blockLength() < offset + Long.BYTES
                ? Action.NO_ATTEMPT
                : bytes.getLong(BLOCK_AT + offset, ByteOrder.LITTLE_ENDIAN);
    }
}
