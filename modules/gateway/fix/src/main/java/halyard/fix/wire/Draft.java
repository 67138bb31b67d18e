package halyard.fix.wire;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXTimestamp;
import halyard.orders.ClientId;
import halyard.venue.Step;
import org.agrona.AsciiSequenceView;
import org.agrona.concurrent.UnsafeBuffer;

/** The message that is being written. One serves all the connections of a thread. */
public final class Draft {
    static final int MAX_LENGTH = 4096;

    private static final int MAX_FIELDS = 48;
    /** What the client wrote, such as a TestReqID, must go back whole. */
    private static final int MAX_VALUE_LENGTH = MessageReader.MAX_VALUE_LENGTH;

    final FIXMessage message = new FIXMessage(MAX_FIELDS, MAX_VALUE_LENGTH + 1);

    private final UnsafeBuffer idText = new UnsafeBuffer(new byte[ClientId.MAX_TEXT_LENGTH + Long.BYTES]);
    private final AsciiSequenceView idView = new AsciiSequenceView();
    private final FIXTimestamp time = new FIXTimestamp();
    private final Decimals decimals = new Decimals();
    private long timeMillis;

    public Draft put(int tag, long value) {
        message.addField(tag).setInt(value);
        return this;
    }

    /** A long Text is cut short. */
    public Draft put(int tag, CharSequence value) {
        message.addField(tag).setString(tag == Tag.TEXT ? Text.fitted(value) : value);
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

    /** False is left out. */
    public Draft putFlag(int tag, boolean value) {
        return value ? putChar(tag, 'Y') : this;
    }

    public Draft putTime(int tag, long epochMicros) {
        if (epochMicros / 1000 != timeMillis) {
            timeMillis = epochMicros / 1000;
            time.setEpochMilli(timeMillis);
        }
        message.addField(tag).setTimestampMillis(time);
        return this;
    }
}
