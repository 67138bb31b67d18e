package halyard.engine;

import halyard.history.IdState;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;

/** An attempt whose IDs the sequencer has passed on to the matcher to look up. Mutable and reused. */
abstract class Question extends DiskWait {
    static final int MAX_ENCODED_LENGTH = 48 + Action.MAX_ENCODED_LENGTH;
    /** In place of a ticket: the sequencer is done with it, so it ends in a repeat or a reject. */
    static final long NO_TICKET = -1;

    private static final RejectCause[] CAUSES = RejectCause.values();

    final Action action = new Action();
    int link;
    long number;
    /** Names the attempt to the sequencer, which holds it until it has the answer. */
    long ticket;
    /** The journal offset by which the first attempt with its ID has been matched, or 0. */
    long awaitedOffset;
    /** What to answer if it has no ticket and its ID turns out to be new. */
    RejectCause missCause = RejectCause.OVERLOAD;
    /** When the sequencer stops holding the attempt. */
    long expiresNs;
    /** The sequencer needs no word on the ID that it names. */
    boolean refIsSequenced;
    /** What the latest try said of its own ID. */
    IdState own = IdState.PENDING;

    static void write(Attempt attempt, long ticket, long awaitedOffset, RejectCause missCause, ByteWriter out) {
        out.writeWord(attempt.from.id, Integer.BYTES);
        out.writeWord(attempt.number, Long.BYTES);
        out.writeWord(ticket, Long.BYTES);
        out.writeWord(awaitedOffset, Long.BYTES);
        out.writeByte(missCause.ordinal());
        out.writeWord(ticket == NO_TICKET ? Long.MAX_VALUE : attempt.expiresNs, Long.BYTES);
        out.writeByte(attempt.refIsSequenced ? 1 : 0);
        attempt.action.write(out);
    }

    void read(ByteReader in) {
        link = (int) in.readWord(Integer.BYTES);
        number = in.readWord(Long.BYTES);
        ticket = in.readWord(Long.BYTES);
        awaitedOffset = in.readWord(Long.BYTES);
        missCause = CAUSES[in.readByte()];
        expiresNs = in.readWord(Long.BYTES);
        refIsSequenced = in.readByte() != 0;
        action.read(in);
        firm = SessionKey.firm(action.session);
    }
}
