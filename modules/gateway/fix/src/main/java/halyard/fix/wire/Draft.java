package halyard.fix.wire;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXTimestamp;
import halyard.orders.ClientId;
import halyard.venue.Step;
import java.util.stream.Stream;
import org.agrona.AsciiSequenceView;
import org.agrona.concurrent.UnsafeBuffer;

/** The message that is being written. One serves all the connections of a thread. */
public final class Draft {
    /** Only the ack of a mass quote comes near it. */
    private static final int MAX_FIELDS = 1024;

    private static final int RECENT_TIMES = 16;
    /** What the client wrote, such as a TestReqID, must go back whole. */
    private static final int MAX_VALUE_LENGTH = FieldParser.MAX_VALUE_LENGTH;

    final FIXMessage message = new FIXMessage(MAX_FIELDS, MAX_VALUE_LENGTH + 1);
    final Framer framer = new Framer();

    private final UnsafeBuffer idText = new UnsafeBuffer(new byte[ClientId.MAX_TEXT_LENGTH + Long.BYTES]);
    private final AsciiSequenceView idView = new AsciiSequenceView();

    private final Decimals decimals = new Decimals();
    // A report has two times, a few milliseconds apart.
    private final long[] recentMillis = new long[RECENT_TIMES];
    private final FIXTimestamp[] recentTimes =
            Stream.generate(FIXTimestamp::new).limit(RECENT_TIMES).toArray(FIXTimestamp[]::new);

    public Draft put(int tag, long value) {
        message.addField(tag).setInt(value);
        return this;
    }

    /** A long Text is cut short. */
    public Draft put(int tag, CharSequence value) {
        message.addField(tag).setString(tag == Tag.TEXT || tag == Tag.ENTRY_TEXT ? Text.fitted(value) : value);
        return this;
    }

    public Draft put(int tag, ClientId id) {
        return put(tag, idView.wrap(idText, 0, id.getText(idText, 0)));
    }

    public Draft put(int tag, Step step, long count) {
        return put(tag, decimals.format(step, count));
    }

    public Draft putChar(int tag, char value) {
        message.addField(tag).setChar(value);
        return this;
    }

    public Draft putType(int tag, char type) {
        return type < MsgType.RISK_CHANGE ? putChar(tag, type) : put(tag, MsgType.textOfOwn(type));
    }

    /** False is left out. */
    public Draft putFlag(int tag, boolean value) {
        return value ? putChar(tag, 'Y') : this;
    }

    public Draft putTime(int tag, long epochMicros) {
        long millis = epochMicros / 1000;
        int slot = Math.floorMod(millis, RECENT_TIMES);
        if (recentMillis[slot] != millis) {
            recentMillis[slot] = millis;
            recentTimes[slot].setEpochMilli(millis);
        }
        message.addField(tag).setTimestampMillis(recentTimes[slot]);
        return this;
    }
}
