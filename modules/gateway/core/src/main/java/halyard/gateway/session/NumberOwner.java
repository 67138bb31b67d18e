package halyard.gateway.session;

import halyard.orders.SessionKey;
import halyard.orders.SessionValue;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Whose one of the session numbers for FIX names is: a name's or, with the number as its owner, its own. The first claim on
 * shard 0 stands for good. The other shards get a copy, so that a session can come back to them while shard 0 is away.
 * The caller asks again whenever there is news, and now and then.
 */
public final class NumberOwner {
    private final Shard[] shards;
    private final int key;
    private final RecordSlot home;
    private final List<RecordSlot> copies;
    private @Nullable String owner;
    private boolean isToBeCopied;
    private boolean awaitsNotes;

    /** {@code onNews} is called from inside the core. */
    public NumberOwner(Shard[] shards, int firm, int number, Runnable onNews) {
        this.shards = shards;
        key = SessionKey.of(firm, number);
        home = slotOn(0, onNews);
        copies = IntStream.range(1, shards.length)
                .mapToObj(shard -> slotOn(shard, onNews))
                .toList();
    }

    public static String refusalOf(int number) {
        return "session " + number + " was given to a name over FIX; use that name, or another number";
    }

    /** Returns whether {@link #owner} is known. An owner is found without a primary. */
    public boolean find() {
        if (owner == null && home.isReady() && (home.text() != null || areNotesCopied())) {
            owner = home.text();
            isToBeCopied = owner != null;
            return true;
        }
        for (int i = 0; owner == null && i < copies.size() && shards[0].replicas.primary() == null; i++) {
            owner = copies.get(i).isReady() ? copies.get(i).text() : null;
        }
        return owner != null;
    }

    /** Null if the number seems free. */
    public @Nullable String owner() {
        return owner;
    }

    /** Claims the number unless it is taken. Returns whether it now has an {@link #owner}, which may be another. */
    public boolean claim(String claimant) {
        if (find() && owner == null) {
            home.write(claimant);
        }
        if (isToBeCopied) {
            isToBeCopied = false;
            copies.forEach(copy -> copy.setUnlessItIs(Objects.requireNonNull(owner)));
        }
        return owner != null;
    }

    /** Whether one of the {@link FormerNotes} may have its owner, so that it can't be claimed. */
    public boolean awaitsNotes() {
        return awaitsNotes;
    }

    /** Claims were kept on the first shard that was seeded with an instrument, or on a lower one. */
    private boolean areNotesCopied() {
        int last = IntStream.range(0, shards.length)
                .filter(shard -> !shards[shard].rules.definitions.isSeeded()
                        || shards[shard].rules.definitions.wasSeededWithAnInstrument())
                .findFirst()
                .orElse(0);
        for (int shard = 0; shard <= last; shard++) {
            RecordSlot slot = shard == 0 ? home : copies.get(shard - 1);
            if (!shards[shard].rules.definitions.isSeeded() || !slot.isReady()) {
                return false;
            }
            awaitsNotes |= slot.record().firmHasFormerNotes();
        }
        return !awaitsNotes;
    }

    private RecordSlot slotOn(int shard, Runnable onNews) {
        return new RecordSlot(shards, shard, key, SessionValue.Slot.OWNER, onNews);
    }
}
