package halyard.orders;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * All that one shard's journal defines: its copy of the {@link Directory}, and the instruments that trade on it. It has
 * firms of its own only where a release before 0.3.0 journaled them.
 */
public final class Definitions extends Catalogue {
    private final List<Setting.Definition> inOrder = new ArrayList<>();

    private final Directory directory = new Directory();
    private final AccessHistory access = new AccessHistory();
    private final HistoryCuts cuts = new HistoryCuts();
    private final IntHashSet delisted = new IntHashSet();

    private Setting.@Nullable Seeded seeded;
    private int raisedLevel = FeatureLevel.RAISES;

    /** Whether it is new, and agrees with all before it. */
    public boolean admits(Setting.Definition definition) {
        if (definition instanceof Setting.Listing listing) {
            return isFree(listing);
        }
        if (definition instanceof DirectoryChange change) {
            return directory.admits(change);
        }
        if (definition instanceof DirectoryFence fence) {
            return fence.era() > directory.fencedEra();
        }
        if (definition instanceof Revocation revocation) {
            return !directory.revocations().contains(revocation);
        }
        if (definition instanceof Setting.Accounts range) {
            return !covers(range) && rivalOf(range) == null;
        }
        if (definition instanceof Setting.Access change) {
            return access.admits(change);
        }
        if (definition instanceof Delisted) {
            return !isDelisted(definition.subject());
        }
        if (definition instanceof LevelRaise raise) {
            return raise.level() > raisedLevel;
        }
        if (definition instanceof HistoryCut cut) {
            return cut.era() > cuts.latestEra();
        }
        if (definition instanceof Reopening reopening) {
            return cuts.admits(reopening);
        }
        return firstInstrument() == 0 && !definition.equals(seeded);
    }

    /** Returns false, and changes nothing, unless {@link #admits}. */
    public boolean add(Setting.Definition definition) {
        if (!admits(definition)) {
            return false;
        }
        if (definition instanceof Setting.Listing listing) {
            record(listing);
        } else if (definition instanceof DirectoryChange change) {
            directory.add(change);
        } else if (definition instanceof Revocation revocation) {
            directory.add(revocation);
        } else if (definition instanceof DirectoryFence fence) {
            directory.add(fence);
        } else if (definition instanceof Setting.Accounts range) {
            record(range);
            access.add(range);
        } else if (definition instanceof Setting.Access change) {
            access.add(change);
        } else if (definition instanceof HistoryCut cut) {
            cuts.add(cut);
        } else if (definition instanceof Reopening) {
            cuts.reopen();
        } else if (definition instanceof Delisted) {
            delisted.add(definition.subject());
        } else if (definition instanceof LevelRaise raise) {
            raisedLevel = raise.level();
        } else {
            seeded = (Setting.Seeded) definition;
        }
        return inOrder.add(definition);
    }

    /** A live view, in the order in which they were added. */
    public List<Setting.Definition> all() {
        return Collections.unmodifiableList(inOrder);
    }

    /** For reading only. */
    public Directory directory() {
        return directory;
    }

    /** For reading only. */
    public AccessHistory access() {
        return access;
    }

    /** For reading only. */
    public HistoryCuts cuts() {
        return cuts;
    }

    /** Always false before {@link FeatureLevel#DEFINED_DELISTINGS}. */
    public boolean isDelisted(int instrument) {
        return delisted.contains(instrument);
    }

    /** Whether the shard has taken all of a venue file's definitions. */
    public boolean isSeeded() {
        return seeded != null;
    }

    /** See {@link Setting.Seeded}. */
    public int firstInstrument() {
        return seeded == null ? 0 : seeded.firstInstrument();
    }

    /** Whether the shard had an instrument from its first seed on. Once it is seeded, this never changes. */
    public boolean wasSeededWithAnInstrument() {
        return isSeeded() && !inOrder.contains(new Setting.Seeded(0));
    }
}
