package halyard.journal;

import halyard.runtime.Disk;
import halyard.runtime.FileIdentity;
import halyard.runtime.Loop;
import java.util.List;

/**
 * An empty file that tells a journal's folder from a copy, which may be old. The state names its identity, which no
 * copy of a file keeps. Its name follows the state's write count, so an old state that is written over the present one
 * is found out too. A snapshot of the whole device shows neither.
 */
final class Stamp {
    /** An operator's word that a copy is the latest. A start uses it up, and a running replica removes it. */
    static final String MOVED = "moved";

    private static final String PREFIX = "stamp-";

    private final Loop loop;
    private final Disk disk;
    private final StateFile state;
    private final Segments segments;
    private long writes;
    private boolean looking;

    /** The worker's own, and read by the loop only between tasks. */
    private boolean foundWord;

    /** Blocks. It marks the state if the folder is a copy, and from then on stands for that copy. */
    Stamp(Loop loop, Disk disk, StateFile state, Segments segments) {
        this.loop = loop;
        this.disk = disk;
        this.state = state;
        this.segments = segments;
        List<String> names = disk.list();
        List<String> stamps = stampsAmong(names);
        boolean moved = names.contains(MOVED);
        if (moved) {
            loop.log("takes its folder for the latest, on an operator's word");
            state.setCopied(false);
        } else if (showsCopy(disk, state)) {
            loop.log("its folder is a copy, which may be old, so it will be filled from the peers");
            state.setCopied(true);
            state.writeNow();
        }

        writes = state.durableWrites();
        String kept = PREFIX + writes;
        if (stamps.isEmpty()) {
            disk.open(kept).close();
        } else if (!stamps.contains(kept)) {
            disk.rename(stamps.get(0), kept);
        }
        stamps.stream().filter(name -> !name.equals(kept)).forEach(disk::delete);
        disk.syncFolder();
        state.setStamp(disk.identityOf(kept));
        state.writeNow();
        deleteWord();
    }

    /** Brings the name up to date, in the background. It needs no sync, since an older name is only less strict. */
    void renew() {
        if (writes != state.durableWrites()) {
            String from = PREFIX + writes;
            writes = state.durableWrites();
            String to = PREFIX + writes;
            segments.run(() -> disk.rename(from, to), () -> {});
        }
    }

    /** A word that stayed while the folder changes would be in every later copy, however old that became. */
    void removeStrayWord() {
        if (!looking) {
            looking = true;
            segments.run(this::deleteWord, this::onLooked);
        }
    }

    private void deleteWord() {
        foundWord = disk.list().contains(MOVED);
        if (foundWord) {
            disk.delete(MOVED);
            disk.syncFolder();
        }
    }

    private void onLooked() {
        looking = false;
        if (foundWord) {
            loop.log("removes '" + MOVED + "', which counts only in a folder whose engine is stopped");
        }
    }

    /** Whether the folder is a copy that no operator has vouched for, and on which no replica has started. */
    static boolean showsCopy(Disk disk, StateFile state) {
        List<String> names = disk.list();
        List<String> stamps = stampsAmong(names);
        boolean isOwn = stamps.size() == 1
                && disk.identityOf(stamps.get(0)).isSameAs(state.stamp())
                && Long.parseLong(stamps.get(0).substring(PREFIX.length())) <= state.durableWrites();
        return !isOwn && !names.contains(MOVED) && !state.stamp().equals(FileIdentity.UNKNOWN);
    }

    private static List<String> stampsAmong(List<String> names) {
        return names.stream()
                .filter(name -> name.matches(PREFIX + "[0-9]{1,18}"))
                .toList();
    }
}
