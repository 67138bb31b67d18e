package halyard.fix.resume;

import halyard.fix.session.SessionContext;
import halyard.gateway.session.RecordSlot;
import halyard.gateway.session.Session;
import halyard.orders.Era;
import halyard.orders.Generation;
import halyard.orders.SessionKey;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One session's mark on one shard. It is in the session's record. */
final class MarkStore {
    /** A mark, with its {@linkplain Mark#text step}, and its own entry's position and era. */
    record Stored(Mark mark, long step, long at, int era) {
        long turn() {
            return mark.writer().turn();
        }
    }

    private final SessionContext context;
    private final Session session;
    private final LongSupplier nextStep;
    private final int shard;
    private final RecordSlot slot;

    // The last mark that was sent, which need not be parsed when it comes back.
    private @Nullable Mark written;
    private long writtenStep;
    private String writtenText = "";
    /** The slot's version when it was last seen to hold a mark of this connection's. */
    private long ownVersion;

    private @Nullable Mark own;
    /** Sent for {@link #sentVersion}. One whose write has failed may be taken all the same. */
    private final Set<String> sentTexts = new HashSet<>();

    private long sentVersion;

    MarkStore(SessionContext context, Session session, int shard, LongSupplier nextStep) {
        this.session = session;
        this.nextStep = nextStep;
        this.context = context;
        this.shard = shard;
        var kind = context.logon().dropCopy() ? SessionValue.Slot.DROP_COPY_MARK : SessionValue.Slot.FIX_MARK;
        slot = RecordSlot.fresh(context.core().shards, shard, session, keyOf(context), kind, context.stir());
    }

    /** A drop copy's marks are in that record too, though it reads as session 0. */
    static int keyOf(SessionContext context) {
        return SessionKey.of(context.login().firm().id(), context.logon().session());
    }

    /** Reads on if it must. Returns whether {@link #latest} is known, so that {@link #write} may be called. */
    boolean isReady() {
        return slot.isReady() && context.core().definitionsOf(shard).isSeeded() && !awaitsNotes();
    }

    /** Whether an earlier release may have kept it in a note, which has yet to be copied. */
    boolean awaitsNotes() {
        return slot.isReady() && slot.stored() == null && record().firmHasFormerNotes();
    }

    SessionRecord record() {
        return slot.record();
    }

    @Nullable
    Stored latest() {
        SessionRecord.Stored stored = slot.stored();
        if (stored == null) {
            return null;
        }
        String text = stored.value().text();
        int era = Era.of(stored.epoch());
        if (written != null && text.equals(writtenText)) {
            return new Stored(written, writtenStep, stored.position(), era);
        }
        Mark mark = Objects.requireNonNullElse(Mark.parse(text), Mark.first(0));
        return new Stored(mark, mark.writer().turn() == Turn.NONE ? 0 : Mark.stepIn(text), stored.position(), era);
    }

    /** The position of the last mark that this object has written, or {@code Position.NONE}. */
    long writtenAt() {
        return slot.writtenAt();
    }

    boolean hasMetFullDisk() {
        return slot.hasMetFullDisk();
    }

    /** It comes to nothing if another connection has written meanwhile, or the shard has a higher generation. */
    void write(Mark mark) {
        send(mark, stepFor(mark), session.tenure.offer());
    }

    /** A mark that confirms less is taken from any generation. One that lowers another connection's counts as that one's last. */
    void withdraw(Mark mark, boolean isAnothers) {
        send(mark, isAnothers ? Mark.LAST_STEP : stepFor(mark), Generation.NONE);
    }

    /** Whether the shard refuses this connection's marks. */
    boolean isPassed() {
        return slot.refuses(session.tenure.offer());
    }

    private long stepFor(Mark mark) {
        return mark.equals(written) ? writtenStep : nextStep.getAsLong();
    }

    private void send(Mark mark, long step, long generation) {
        written = mark;
        writtenStep = step;
        writtenText = mark.text(step);
        if (sentVersion != slot.version() + 1) {
            sentVersion = slot.version() + 1;
            sentTexts.clear();
        }
        sentTexts.add(writtenText);
        slot.write(writtenText, generation);
    }

    /** Whether the latest mark is one of this connection's, whoever has raised its ceiling. */
    boolean isOwn() {
        if (slot.version() == sentVersion && sentTexts.contains(slot.text())) {
            ownVersion = sentVersion;
            own = Objects.requireNonNull(latest()).mark();
        } else if (slot.version() != ownVersion && own != null) {
            Mark stored = Objects.requireNonNull(latest()).mark();
            ownVersion = stored.equals(own.withCeiling(stored.ceiling())) ? slot.version() : ownVersion;
        }
        return slot.version() == ownVersion;
    }

    /** Whether that is the latest mark, and no write that is in doubt can replace it. */
    boolean holds(Mark mark) {
        Stored stored = latest();
        return slot.version() >= sentVersion
                && stored != null
                && mark.text(stored.step).equals(slot.text());
    }

    void readAgain() {
        slot.read();
    }
}
