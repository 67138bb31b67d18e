package halyard.history;

import org.jspecify.annotations.Nullable;

/** How far a probe has got on disk. It goes on from here after any interruption, on whichever thread has it next. */
final class Search {
    /** Helper threads use only its key. */
    final Probe probe;

    final Findings findings = new Findings();
    final StretchSearch.Bookmark stretch = new StretchSearch.Bookmark();
    /** Every entry from this {@link Place} on has been examined. That stays true when runs are merged or rebuilt. */
    long searchedFrom;
    /** Whether older entries could add nothing. */
    boolean isComplete;

    /** The action whose group is to be read, or -1 to search the runs. */
    long groupPlace;
    /** Whether a search of the runs also reads the group of the action that it finds. */
    boolean wantsGroup;
    /** As much of that group as has been read. */
    @Nullable
    StoredAction group;

    boolean isGroupWhole;
    long beganAtRepairs;
    /** Its latest stay on a helper thread. */
    long tookNs;

    @Nullable
    DamageException damage;

    Search(Probe probe) {
        this.probe = probe;
    }

    void clear() {
        findings.clear();
        stretch.clear();
        searchedFrom = Long.MAX_VALUE;
        isComplete = false;
        forgetGroup();
    }

    /** Notes that every entry from a place on has been examined. */
    void reach(long place) {
        searchedFrom = Math.min(searchedFrom, place);
        isComplete = !findings.lacks(Place.ACTION) || !findings.lacks(Place.RESERVATION);
    }

    void forgetGroup() {
        group = null;
        isGroupWhole = false;
    }

    /** For the archive's thread, which may never give it back. */
    Search copy() {
        var copy = new Search(probe);
        copy.findings.add(findings);
        copy.stretch.set(stretch);
        copy.searchedFrom = searchedFrom;
        copy.isComplete = isComplete;
        copy.groupPlace = groupPlace;
        copy.beganAtRepairs = beganAtRepairs;
        if (group != null) {
            copy.group = new StoredAction();
            copy.group.set(group);
        }
        return copy;
    }
}
