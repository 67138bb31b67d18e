package halyard.load;

import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.KindCode;
import halyard.clientprotocol.sbe.LogonEncoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.OpenOrdersRequestEncoder;
import halyard.clientprotocol.sbe.PingEncoder;
import halyard.clientprotocol.sbe.SideCode;
import halyard.clientprotocol.sbe.SubmitEncoder;
import halyard.clientprotocol.sbe.SubscribeEncoder;
import halyard.clientprotocol.sbe.TimeInForceCode;
import org.agrona.MutableDirectBuffer;

/** The requests of clients that do without the library and its manners. Each returns the length of its frame. */
final class PlainFrames {
    static final int ROOM = 4096;

    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final SubmitEncoder submit = new SubmitEncoder();

    int logon(MutableDirectBuffer frame, String key, int session) {
        var out = new LogonEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .startedMicros(0)
                .wantsGeneration(Bool.NO)
                .ageMicros(0)
                .defersStart(Bool.NO)
                .session(session);
        out.cursorsCount(0);
        return out.key(key).limit();
    }

    int ping(MutableDirectBuffer frame) {
        return new PingEncoder().wrapAndApplyHeader(frame, 0, header).limit();
    }

    /** A bid of one lot at the lowest price that never rests, or else a cancel of an ID that is never used. */
    int submit(MutableDirectBuffer frame, int request, boolean cancel, int account, int instrument, String stem) {
        submit.wrapAndApplyHeader(frame, 0, header)
                .request(request)
                .price(cancel ? 0 : 1)
                .quantity(cancel ? 0 : 1)
                .account(account)
                .instrument(instrument)
                .kind(cancel ? KindCode.CANCEL : KindCode.NEW)
                .side(SideCode.BUY)
                .timeInForce(TimeInForceCode.IOC)
                .resubmission(Bool.NO)
                .attemptTag(0)
                .deadlineNs(0);
        int end = putId(frame, submit.limit(), stem, 'a', request);
        if (cancel) {
            return putId(frame, end, stem, 'b', request);
        }
        frame.putByte(end, (byte) 0);
        return end + 1;
    }

    int snapshot(MutableDirectBuffer frame, int instrument) {
        var out = new SubscribeEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .request(1)
                .snapshot(Bool.YES);
        out.instrumentsCount(1).next().instrument(instrument);
        out.cursorsCount(0);
        return out.limit();
    }

    int wholeFeedFromTheStart(MutableDirectBuffer frame, int shards) {
        var out = new SubscribeEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .request(1)
                .snapshot(Bool.NO);
        out.instrumentsCount(0);
        var cursors = out.cursorsCount(shards);
        for (int shard = 0; shard < shards; shard++) {
            cursors.next().shard(shard).position(0).era(0).seen(0);
        }
        return out.limit();
    }

    int openOrders(MutableDirectBuffer frame, int account, int instrument) {
        return new OpenOrdersRequestEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .request(1)
                .account(account)
                .instrument(instrument)
                .limit();
    }

    private static int putId(MutableDirectBuffer frame, int field, String stem, char series, int number) {
        int end = field + 1 + frame.putStringWithoutLengthAscii(field + 1, stem);
        frame.putByte(end++, (byte) series);
        end += frame.putNaturalIntAscii(end, number);
        frame.putByte(field, (byte) (end - field - 1));
        return end;
    }
}
