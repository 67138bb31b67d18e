package halyard.engine;

import halyard.engine.matcher.DiskWait;
import halyard.engine.sequencer.Attempt;
import halyard.history.IdState;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.shardprotocol.Naming;

/** An attempt whose IDs the sequencer has passed on to the matcher to look up. Mutable and reused. */
public abstract class Question extends DiskWait {
    public static final int MAX_ENCODED_LENGTH = 49 + Naming.MAX_ENCODED_LENGTH + Action.MAX_ENCODED_LENGTH;
    /** In place of a ticket: the sequencer is done with it, so it ends in a repeat or a reject. */
    public static final long NO_TICKET = -1;

    private static final RejectCause[] CAUSES = RejectCause.values();
    private static final int REF_IS_SEQUENCED = 1;
    private static final int RESUBMISSION = 2;

    public final Action action = new Action();
    public int link;
    public long number;
    /** Names the attempt to the sequencer, which holds it until it has the answer. */
    public long ticket;
    /** The journal offset by which the first attempt with its ID has been matched, or 0. */
    public long awaitedOffset;
    /** What to answer if it has no ticket and its ID turns out to be new. */
    public RejectCause missCause = RejectCause.OVERLOAD;
    /** When the sequencer stops holding the attempt. */
    public long expiresNs;
    /** The sequencer needs no word on the ID that it names. */
    public boolean refIsSequenced;
    /** Set if the sequencer wants to know what the IDs of its {@link #naming} mean. */
    public boolean hasNaming;

    public final Naming naming = new Naming();
    /** What the latest try said of its own ID. */
    public IdState own = IdState.PENDING;

    public static void write(Attempt attempt, long ticket, long awaitedOffset, RejectCause missCause, ByteWriter out) {
        out.writeWord(attempt.from.id, Integer.BYTES);
        out.writeWord(attempt.number, Long.BYTES);
        out.writeWord(ticket, Long.BYTES);
        out.writeWord(awaitedOffset, Long.BYTES);
        out.writeByte(missCause.ordinal());
        out.writeWord(ticket == NO_TICKET ? Long.MAX_VALUE : attempt.expiresNs, Long.BYTES);
        out.writeByte((attempt.refIsSequenced ? REF_IS_SEQUENCED : 0) | (attempt.resubmission ? RESUBMISSION : 0));
        attempt.action.write(out);
        Naming pending = attempt.pendingNaming();
        out.writeByte(pending == null ? 0 : 1);
        if (pending != null) {
            pending.write(out);
        }
    }

    public void read(ByteReader in) {
        link = (int) in.readWord(Integer.BYTES);
        number = in.readWord(Long.BYTES);
        ticket = in.readWord(Long.BYTES);
        awaitedOffset = in.readWord(Long.BYTES);
        missCause = CAUSES[in.readByte()];
        expiresNs = in.readWord(Long.BYTES);
        int flags = in.readByte();
        refIsSequenced = (flags & REF_IS_SEQUENCED) != 0;
        action.read(in);
        boolean isNew = ticket != NO_TICKET && (flags & RESUBMISSION) == 0;
        shedding = action.kind.isUrgent() ? Shedding.NEVER : isNew ? Shedding.AS_A_REJECT : Shedding.AS_UNKNOWN;
        own = IdState.PENDING;
        hasNaming = in.readByte() != 0;
        if (hasNaming) {
            naming.read(in);
        }
        firm = SessionKey.firm(action.session);
    }
}
