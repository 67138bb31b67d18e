package halyard.shardprotocol;

import halyard.orders.FeatureLevel;
import halyard.shardprotocol.sbe.CommandResultDecoder;
import halyard.shardprotocol.sbe.CreditDecoder;
import halyard.shardprotocol.sbe.DiskIsBusyDecoder;
import halyard.shardprotocol.sbe.EventsDecoder;
import halyard.shardprotocol.sbe.FilePartDecoder;
import halyard.shardprotocol.sbe.FilteredDecoder;
import halyard.shardprotocol.sbe.FreshDecoder;
import halyard.shardprotocol.sbe.GuardAnswerDecoder;
import halyard.shardprotocol.sbe.GuardedDecoder;
import halyard.shardprotocol.sbe.HistoryPageDecoder;
import halyard.shardprotocol.sbe.LaterGenerationDecoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.OpenAmongDecoder;
import halyard.shardprotocol.sbe.OrderStateDecoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.QueryFailedDecoder;
import halyard.shardprotocol.sbe.RanksDecoder;
import halyard.shardprotocol.sbe.RefusalDecoder;
import halyard.shardprotocol.sbe.RejectDecoder;
import halyard.shardprotocol.sbe.RepeatDecoder;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import halyard.shardprotocol.sbe.RiskStateDecoder;
import halyard.shardprotocol.sbe.RiskVerdictDecoder;
import halyard.shardprotocol.sbe.SessionsDecoder;
import halyard.shardprotocol.sbe.ShardRulesDecoder;
import halyard.shardprotocol.sbe.TripsDecoder;
import halyard.shardprotocol.sbe.UndecidedDecoder;
import halyard.shardprotocol.sbe.UnguardedDecoder;
import halyard.shardprotocol.sbe.ViewPageDecoder;
import halyard.shardprotocol.sbe.ViewStartDecoder;
import halyard.shardprotocol.sbe.ViewStatusesDecoder;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/** SBE's decoders trust their input, so whoever dials a replica first measures each frame here. */
public final class ReplicaFrames {
    private static final int BODY = MessageHeaderDecoder.ENCODED_LENGTH;
    // The length of the prefix of a message's one variable field.
    private static final int NO_DATA = 0;
    private static final int TEXT = Short.BYTES;
    private static final int BYTES = Integer.BYTES;

    public static final String OTHER_RELEASE =
            "the two run different releases of Halyard, and one is too old for the other or for the venue's feature level; see the changelog";

    private ReplicaFrames() {}

    /** Why a replica refused a link. One from before rolling upgrades can't tell that itself. */
    public static String reasonOfRefusal(DirectBuffer frame, MessageHeaderDecoder header) {
        RefusalDecoder refusal = new RefusalDecoder().wrapAndApplyHeader(frame, 0, header);
        return header.version() >= FeatureLevel.OLDEST_PEER ? refusal.reason() : OTHER_RELEASE;
    }

    /** Whether the frame is safe to decode. If so, the header is left on it. Unknown messages pass. */
    public static boolean isWellFormed(DirectBuffer frame, MessageHeaderDecoder header) {
        if (frame.capacity() < BODY || header.wrap(frame, 0).schemaId() != MessageHeaderDecoder.SCHEMA_ID) {
            return false;
        }
        return switch (header.templateId()) {
            case EventsDecoder.TEMPLATE_ID -> holds(frame, header, EventsDecoder.BLOCK_LENGTH, BYTES);
            case ReplicaStatusDecoder.TEMPLATE_ID ->
                holds(frame, header, ReplicaStatusDecoder.BLOCK_LENGTH, TEXT) && hasKnownPhase(frame);
            case RejectDecoder.TEMPLATE_ID -> holds(frame, header, RejectDecoder.BLOCK_LENGTH, NO_DATA);
            case UndecidedDecoder.TEMPLATE_ID -> holds(frame, header, UndecidedDecoder.BLOCK_LENGTH, NO_DATA);
            case DiskIsBusyDecoder.TEMPLATE_ID -> holds(frame, header, DiskIsBusyDecoder.BLOCK_LENGTH, NO_DATA);
            case OpenAmongDecoder.TEMPLATE_ID -> holds(frame, header, OpenAmongDecoder.BLOCK_LENGTH, BYTES);
            case CreditDecoder.TEMPLATE_ID -> holds(frame, header, CreditDecoder.BLOCK_LENGTH, NO_DATA);
            case GuardedDecoder.TEMPLATE_ID -> holds(frame, header, GuardedDecoder.BLOCK_LENGTH, NO_DATA);
            case GuardAnswerDecoder.TEMPLATE_ID -> holds(frame, header, GuardAnswerDecoder.BLOCK_LENGTH, NO_DATA);
            case RanksDecoder.TEMPLATE_ID -> holds(frame, header, RanksDecoder.BLOCK_LENGTH, BYTES);
            case UnguardedDecoder.TEMPLATE_ID -> holds(frame, header, UnguardedDecoder.BLOCK_LENGTH, NO_DATA);
            case LaterGenerationDecoder.TEMPLATE_ID ->
                holds(frame, header, LaterGenerationDecoder.BLOCK_LENGTH, NO_DATA);
            case FilteredDecoder.TEMPLATE_ID -> holds(frame, header, FilteredDecoder.BLOCK_LENGTH, NO_DATA);
            case RepeatDecoder.TEMPLATE_ID -> holds(frame, header, RepeatDecoder.BLOCK_LENGTH, BYTES);
            case RefusalDecoder.TEMPLATE_ID -> holds(frame, header, RefusalDecoder.BLOCK_LENGTH, TEXT);
            case HistoryPageDecoder.TEMPLATE_ID -> holds(frame, header, HistoryPageDecoder.BLOCK_LENGTH, BYTES);
            case OrderStateDecoder.TEMPLATE_ID -> holds(frame, header, OrderStateDecoder.BLOCK_LENGTH, BYTES);
            case ViewStartDecoder.TEMPLATE_ID -> holds(frame, header, ViewStartDecoder.BLOCK_LENGTH, BYTES);
            case ViewStatusesDecoder.TEMPLATE_ID -> holds(frame, header, ViewStatusesDecoder.BLOCK_LENGTH, BYTES);
            case ViewPageDecoder.TEMPLATE_ID -> holds(frame, header, ViewPageDecoder.BLOCK_LENGTH, BYTES);
            case FreshDecoder.TEMPLATE_ID -> holds(frame, header, FreshDecoder.BLOCK_LENGTH, NO_DATA);
            case SessionsDecoder.TEMPLATE_ID -> holds(frame, header, SessionsDecoder.BLOCK_LENGTH, BYTES);
            case RiskVerdictDecoder.TEMPLATE_ID -> holds(frame, header, RiskVerdictDecoder.BLOCK_LENGTH, NO_DATA);
            case RiskStateDecoder.TEMPLATE_ID -> holds(frame, header, RiskStateDecoder.BLOCK_LENGTH, BYTES);
            case TripsDecoder.TEMPLATE_ID -> holds(frame, header, TripsDecoder.BLOCK_LENGTH, BYTES);

            case QueryFailedDecoder.TEMPLATE_ID -> holds(frame, header, QueryFailedDecoder.BLOCK_LENGTH, NO_DATA);
            case CommandResultDecoder.TEMPLATE_ID -> holds(frame, header, CommandResultDecoder.BLOCK_LENGTH, TEXT);
            case FilePartDecoder.TEMPLATE_ID -> holds(frame, header, FilePartDecoder.BLOCK_LENGTH, BYTES);
            case ShardRulesDecoder.TEMPLATE_ID -> holds(frame, header, ShardRulesDecoder.BLOCK_LENGTH, BYTES);
            default -> true;
        };
    }

    private static boolean holds(DirectBuffer frame, MessageHeaderDecoder header, int blockLength, int prefixLength) {
        int prefix = BODY + header.blockLength();
        int room = frame.capacity() - prefix - prefixLength;
        // An earlier release's block ends before the later fields, which its version keeps the decoder from reading.
        boolean isOfEarlierRelease =
                header.version() >= FeatureLevel.OLDEST_PEER && header.version() < FeatureLevel.CURRENT;
        if ((header.blockLength() < blockLength && !isOfEarlierRelease) || room < 0) {
            return false;
        }
        long dataLength = switch (prefixLength) {
            case TEXT -> Short.toUnsignedLong(frame.getShort(prefix, ByteOrder.LITTLE_ENDIAN));
            case BYTES -> Integer.toUnsignedLong(frame.getInt(prefix, ByteOrder.LITTLE_ENDIAN));
            default -> 0;
        };
        return dataLength <= room;
    }

    private static boolean hasKnownPhase(DirectBuffer status) {
        return (status.getByte(BODY + ReplicaStatusDecoder.phaseEncodingOffset()) & 0xFF) <= Phase.STUCK.value();
    }
}
