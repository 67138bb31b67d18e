package halyard.gateway.binary;

import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.SideCode;
import halyard.clientprotocol.sbe.SiteCode;
import halyard.orders.Action;
import halyard.orders.AttemptTags;
import halyard.orders.ClientId;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.runtime.Link;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** What the readers and writers of frames share. */
final class Frames {
    /** Enough for any message's header, fixed fields and client IDs. */
    static final int ROOM = 192;

    private Frames() {}

    static Bool bool(boolean value) {
        return value ? Bool.YES : Bool.NO;
    }

    static SideCode side(Side side) {
        return side == Side.BUY ? SideCode.BUY : SideCode.SELL;
    }

    static SiteCode site(@Nullable Site site) {
        return site == null ? SiteCode.NONE : SiteCode.get((short) site.ordinal());
    }

    /** Writes an ID's text in place, behind its length. Returns where the next field starts. */
    static int putId(MutableDirectBuffer frame, int field, ClientId id) {
        int length = id.isEmpty() ? 0 : id.getText(frame, field + 1);
        frame.putByte(field, (byte) length);
        return field + 1 + length;
    }

    static @Nullable String problemOfWideTag(long tag) {
        return tag >= 0 && tag < AttemptTags.WIDE_LIMIT ? null : "the attempt tag must be 0 to 2^62 - 1";
    }

    static @Nullable String problemOfTag(int attemptTag) {
        return (attemptTag & ~Action.MAX_ATTEMPT_TAG) == 0
                ? null
                : "the attempt tag must be 0 to " + Action.MAX_ATTEMPT_TAG;
    }

    static int roomFor(String text) {
        return ROOM + 3 * text.length();
    }

    static void copy(Link link, DirectBuffer frame, int length) {
        link.claim(length).putBytes(0, frame, 0, length);
        link.commit(length);
    }
}
