package halyard.inspect;

import halyard.journal.StoredJournal;
import halyard.orders.Site;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/** Judges whether a folder has all that its shard has acked. No folder can show that by itself. */
public final class Freshness {
    public enum Standing {
        CURRENT,
        /** Nothing says that it is behind, and nothing says that it isn't. */
        UNKNOWN,
        BEHIND
    }

    public record Verdict(Standing standing, String why) {}

    /**
     * What a running replica has said of itself.
     *
     * @param isFresh whether a peer has just confirmed that all that was acked lies at or before the position
     */
    public record Word(Site site, int era, long position, boolean isFresh) {}

    /** A running replica writes its history up to a second late. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private static final Duration POLL = Duration.ofMillis(100);
    private static final Verdict CURRENT = new Verdict(Standing.CURRENT, "");

    private final Replica replica;
    private final long giveUpNs = System.nanoTime() + PATIENCE.toNanos();

    /** No time that the folder has reached is enough by itself, since times may step back at a takeover. */
    public Freshness(Replica replica) {
        this.replica = replica;
    }

    /** By the word of the shard's running replicas, and unless one of them is fresh, by its other folders too. */
    public Verdict judge(List<Word> words, List<Replica> otherFolders) {
        Word furthest = words.stream()
                .max(Comparator.comparingInt(Word::era)
                        .thenComparingLong(Word::position)
                        .thenComparing(Word::isFresh))
                .orElse(null);
        if (furthest != null && !reaches(furthest.era, furthest.position)) {
            return behind("the running replica in " + furthest.site, furthest.era, furthest.position);
        }
        if (furthest != null && words.stream().anyMatch(word -> word.isFresh && word.era == furthest.era)) {
            return CURRENT;
        }
        Set<Site> heard = EnumSet.of(replica.site());
        Set<Site> whole =
                replica.askJournal(StoredJournal::isWhole) ? EnumSet.of(replica.site()) : EnumSet.noneOf(Site.class);
        for (Word word : words) {
            heard.add(word.site);
            whole.add(word.site);
        }
        Reach own = Reach.of(replica, Long.MAX_VALUE);
        boolean inDoubt = own.tail() != null;
        for (Replica other : otherFolders) {
            try {
                Reach theirs = Reach.of(other, Long.MAX_VALUE);
                boolean isAhead = theirs.era() > own.era()
                        || (theirs.era() == own.era() && Reach.hasActionsAfter(other, own.position()));
                if (isAhead && !reaches(theirs.era(), theirs.position())) {
                    return behind(other.folder().toString(), theirs.era(), theirs.position());
                }
                inDoubt |= theirs.mayHaveAcksAfter(own);
                if (other.askJournal(StoredJournal::isWhole)) {
                    whole.add(other.site());
                }
                heard.add(other.site());
            } catch (UnfetchedException emptied) {
                heard.add(other.site()); // Whatever it has synced, one of the other two has as well.
            } catch (DamageException unreadable) {
                // It is then not heard.
            }
        }
        boolean allHeard = heard.size() == Site.values().length;
        if (allHeard && whole.size() < 2) {
            return unknown(
                    "two of the shard's folders were emptied, copied, restored or damaged, and may have held more");
        }
        if (allHeard && !inDoubt) {
            return CURRENT;
        }
        if (allHeard) {
            return unknown("the shard has no primary, and no folder shows whether its last actions were acked");
        }
        return words.isEmpty()
                ? unknown("no running replica has answered, and the other sites' folders are not at hand")
                : new Verdict(
                        Standing.BEHIND,
                        replica + " may be behind: the replicas in reach hear no primary, or lag behind it");
    }

    private boolean reaches(int era, long position) {
        while (true) {
            boolean isLastTry = System.nanoTime() >= giveUpNs;
            Reach reach = Reach.of(replica, position);
            if (reach.era() > era || (reach.era() == era && reach.position() >= position)) {
                return true;
            }
            if (isLastTry) {
                return false;
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    private Verdict behind(String witness, int era, long position) {
        Reach own = Reach.of(replica, Long.MAX_VALUE);
        return new Verdict(
                Standing.BEHIND,
                replica + " is behind: " + replica.folder() + " ends at position " + own.position() + ", but " + witness
                        + " has reached " + position + (era > own.era() ? " since a 'halyard resume'" : ""));
    }

    private Verdict unknown(String why) {
        return new Verdict(Standing.UNKNOWN, replica + " may be behind: " + why);
    }
}
