package halyard.fix.resume;

import halyard.fix.session.SessionContext;
import halyard.gateway.core.session.RecordSlot;
import halyard.gateway.core.session.Session;
import halyard.orders.Era;
import halyard.orders.SessionKey;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One session's mark on one shard. It is in the session's record. */
final class MarkStore {
    /** A mark, with its own entry's position, era and time. */
    record Stored(Mark mark, long at, int era, long timeMicros) {
        static Stored of(String text, long at, int epoch, long timeMicros) {
            return new Stored(
                    Objects.requireNonNullElse(Mark.parse(text), Mark.first(0)), at, Era.of(epoch), timeMicros);
        }
    }

    private final SessionContext context;
    private final int shard;
    private final RecordSlot slot;

    // The last mark that was sent, which need not be parsed when it comes back.
    private @Nullable Mark written;
    private String writtenText = "";
    /** The slot's version when it was last seen to hold a mark of this connection's. */
    private long ownVersion;
    /** Sent for {@link #sentVersion}. One whose write has failed may be taken all the same. */
    private final Set<String> sentTexts = new HashSet<>();

    private long sentVersion;

    MarkStore(SessionContext context, Session session, int shard) {
        this.context = context;
        this.shard = shard;
        int key = SessionKey.of(session.firmId(), context.logon().session());
        var kind = context.logon().dropCopy() ? SessionValue.Slot.DROP_COPY_MARK : SessionValue.Slot.FIX_MARK;
        slot = RecordSlot.fresh(context.core(), session, shard, key, kind, context.stir());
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
        if (stored != null && written != null && stored.value().text().equals(writtenText)) {
            return new Stored(written, stored.position(), Era.of(stored.epoch()), stored.timeMicros());
        }
        if (stored != null) {
            return Stored.of(stored.value().text(), stored.position(), stored.epoch(), stored.timeMicros());
        }
        return null;
    }

    /** The position of the last mark that this object has written, or {@link Session#NO_POSITION}. */
    long writtenAt() {
        return slot.writtenAt();
    }

    boolean hasMetFullDisk() {
        return slot.hasMetFullDisk();
    }

    /** If another connection has written meanwhile, this comes to nothing, and that one's mark is the latest. */
    void write(Mark mark) {
        written = mark;
        writtenText = mark.text();
        if (sentVersion != slot.version() + 1) {
            sentVersion = slot.version() + 1;
            sentTexts.clear();
        }
        sentTexts.add(writtenText);
        slot.write(writtenText);
    }

    /** Whether the latest mark is one of this connection's. */
    boolean isOwn() {
        if (slot.version() == sentVersion && sentTexts.contains(slot.text())) {
            ownVersion = sentVersion;
        }
        return slot.version() == ownVersion;
    }

    /** Whether that is the latest mark, and no write that is in doubt can replace it. */
    boolean holds(Mark mark) {
        return slot.version() >= sentVersion && mark.text().equals(slot.text());
    }

    void readAgain() {
        slot.read();
    }
}
