package halyard.gateway.core.session;

import halyard.gateway.core.GatewayCore;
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
    private final GatewayCore core;
    private final int key;
    private final RecordSlot home;
    private final List<RecordSlot> copies;
    private final FormerNote former;
    private @Nullable String owner;
    private boolean isToBeCopied;

    /** {@code onNews} is called from inside the core. */
    public NumberOwner(GatewayCore core, Session asker, int number, Runnable onNews) {
        this.core = core;
        key = SessionKey.of(asker.firmId(), number);
        home = slotOn(0, onNews);
        copies = IntStream.range(1, core.shards.length)
                .mapToObj(shard -> slotOn(shard, onNews))
                .toList();
        former = new FormerNote(core, asker, FormerNotes.idOfClaim(asker.firmId(), number), onNews);
    }

    public static String refusalOf(int number) {
        return "session " + number + " was given to a name over FIX; use that name, or another number";
    }

    /** Returns whether {@link #owner} is known. An owner is found without a primary. */
    public boolean find() {
        if (owner == null && home.isReady() && (home.text() != null || !mayHaveFormerNotes() || former.find())) {
            owner = home.text() != null ? home.text() : FormerNotes.ownerIn(former.text());
            isToBeCopied = owner != null;
            return true;
        }
        for (int i = 0; owner == null && i < copies.size() && !core.canReach(0); i++) {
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

    /** Whether an earlier release may have given out any of the firm's numbers. Only for a number that seems free. */
    public boolean mayHaveFormerNotes() {
        return home.record().firmHasFormerNotes() || !core.definitionsOf(0).wasSeededWithAnInstrument();
    }

    private RecordSlot slotOn(int shard, Runnable onNews) {
        return new RecordSlot(core, shard, key, SessionValue.Slot.OWNER, onNews);
    }
}
