package halyard.client;

import halyard.clientprotocol.TermsFields;
import halyard.clientprotocol.sbe.BarrierEncoder;
import halyard.clientprotocol.sbe.GenerationEncoder;
import halyard.clientprotocol.sbe.KindCode;
import halyard.clientprotocol.sbe.LogonEncoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.PingEncoder;
import halyard.clientprotocol.sbe.PollEncoder;
import halyard.clientprotocol.sbe.SideCode;
import halyard.clientprotocol.sbe.StartFromEncoder;
import halyard.clientprotocol.sbe.SubmitEncoder;
import halyard.clientprotocol.sbe.SubmitWithTermsEncoder;
import halyard.clientprotocol.sbe.TimeInForceCode;
import halyard.orders.Action;
import java.util.List;
import org.agrona.MutableDirectBuffer;

/** Encodes what a {@link Connection} sends of its own. Each method returns its frame's length. */
final class RequestFrames {
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final PingEncoder ping = new PingEncoder();
    private final SubmitEncoder submit = new SubmitEncoder();

    static int variableLengthOf(ClientSettings logon) {
        return LogonEncoder.CursorsEncoder.sbeBlockLength()
                        * logon.cursors().shards().size()
                + 3 * logon.key().length();
    }

    int logon(MutableDirectBuffer frame, ClientSettings logon, long listingDigest, Connection.Owner owner) {
        List<Cursors.Shard> cursors = logon.cursors().shards();
        var out = new LogonEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .session(logon.session())
                .startedMicros(owner.startedMicros())
                .listingDigest(listingDigest)
                .lastGeneration(owner.lastGeneration())
                .wantsGeneration(Wire.bool(owner.wantsGeneration()))
                .ageMicros(0)
                .defersStart(Wire.bool(owner.defersStart()))
                .programName(owner.programName())
                .sharesSession(Wire.bool(owner.sharesSession()))
                .startsLate(Wire.bool(owner.startsLate()));
        var cursorsOut = out.cursorsCount(cursors.size());
        for (Cursors.Shard cursor : cursors) {
            cursorsOut
                    .next()
                    .shard(cursor.shard())
                    .position(cursor.position())
                    .reportNumber(cursor.number())
                    .era(cursor.era())
                    .seen(cursor.seen());
        }
        return out.key(logon.key()).limit();
    }

    int startFrom(MutableDirectBuffer frame, String earlierLogon) {
        return new StartFromEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .clockNs(0)
                .firstLogon(earlierLogon)
                .limit();
    }

    int generation(MutableDirectBuffer frame, long generation) {
        return new GenerationEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .generation(generation)
                .ageMicros(0)
                .limit();
    }

    int barrier(MutableDirectBuffer frame, long request, int shard) {
        return new BarrierEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .request(request)
                .shard(shard)
                .limit();
    }

    int ping(MutableDirectBuffer frame) {
        return ping.wrapAndApplyHeader(frame, 0, header).limit();
    }

    int poll(MutableDirectBuffer frame) {
        return new PollEncoder().wrapAndApplyHeader(frame, 0, header).limit();
    }

    int submit(MutableDirectBuffer frame, long request, Action action, boolean resubmission, long expiryNs) {
        submit.wrapAndApplyHeader(frame, 0, header)
                .request(request)
                .price(action.hasPrice() ? action.price : 0)
                .quantity(action.hasQuantity() ? action.quantity : 0)
                .account(action.account)
                .instrument(action.instrument)
                .kind(KindCode.get((short) action.kind.ordinal()))
                .side(SideCode.get((short) action.side.ordinal()))
                .timeInForce(TimeInForceCode.get((short) action.timeInForce.ordinal()))
                .resubmission(Wire.bool(resubmission))
                .attemptTag(action.attemptTag)
                .deadlineNs(expiryNs);
        if (action.hasTerms()) {
            // A SubmitWithTerms begins with the same fields.
            header.templateId(SubmitWithTermsEncoder.TEMPLATE_ID).blockLength(SubmitWithTermsEncoder.BLOCK_LENGTH);
            TermsFields.write(
                    action.terms(), frame, submit.offset() + SubmitWithTermsEncoder.stopPriceEncodingOffset());
            submit.limit(submit.offset() + SubmitWithTermsEncoder.BLOCK_LENGTH);
        }
        if (!action.hasRef()) {
            action.refId.clear();
        }
        return Wire.writeId(frame, Wire.writeId(frame, submit.limit(), action.clientId), action.refId);
    }
}
