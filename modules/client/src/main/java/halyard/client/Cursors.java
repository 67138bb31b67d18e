package halyard.client;

import java.util.ArrayList;
import java.util.List;

/**
 * How far a report stream or a feed has been delivered. Save {@link #toString} and give {@link #parse} of it back after
 * a restart. A feed's cursors suit only the same set of instruments.
 *
 * @param firstLogon where the shards that are left out start, as a gateway gave it, or empty for from now
 * @param undone what each {@link HistoryChange} had the program undo
 */
public record Cursors(long venueId, List<Shard> shards, String firstLogon, List<Undone> undone) {
    /** Starts every shard from now. */
    public static final Cursors NONE = new Cursors(0, List.of());

    private static final String SINCE = "since:";
    private static final String UNDONE = "undone:";

    /** A shard's acks after a position, of the eras before this one. */
    public record Undone(int shard, long position, int era) {
        /** A fifth part is a time that release 0.4.0 wrote. */
        private static Undone parse(String word) {
            String[] parts = word.split(":", -1);
            if (parts.length != 4 && parts.length != 5) {
                throw new IllegalArgumentException("expected undone:shard:position:era");
            }
            return new Undone(Integer.parseInt(parts[1]), Long.parseLong(parts[2]), Integer.parseInt(parts[3]));
        }

        @Override
        public String toString() {
            return UNDONE + shard + ":" + position + ":" + era;
        }
    }

    /**
     * One shard's cursor.
     *
     * @param position everything up to here has been delivered
     * @param number for reports, the last one's number, or 0; for the feed, the updates delivered of the next position
     * @param era of the history that it comes from; an operator's override starts the next
     * @param seen the highest position that anything was delivered of
     */
    public record Shard(int shard, long position, long number, int era, long seen) {
        public Shard {
            if (shard < 0 || shard >= 0xFFFF || position < 0 || number < 0 || era < 0 || era > 0xFFFF) {
                throw new IllegalArgumentException("a cursor is out of range");
            }
            seen = Math.max(seen, position);
        }

        /** A cursor of the first era. Position 0 suits every era. */
        public Shard(int shard, long position, long number) {
            this(shard, position, number, 0, position);
        }

        /** A sixth part is a time of day that release 0.2.0 cut by. It is ignored, which skips nothing. */
        private static Shard parse(String word) {
            String[] parts = word.split(":", -1);
            if (parts.length != 3 && parts.length != 5 && parts.length != 6) {
                throw new IllegalArgumentException("expected shard:position:number:era:seen");
            }
            boolean hasEra = parts.length >= 5;
            return new Shard(
                    Integer.parseInt(parts[0]),
                    Long.parseLong(parts[1]),
                    Long.parseLong(parts[2]),
                    hasEra ? Integer.parseInt(parts[3]) : 0,
                    hasEra ? Long.parseLong(parts[4]) : 0);
        }

        @Override
        public String toString() {
            return shard + ":" + position + ":" + number + ":" + era + ":" + seen;
        }
    }

    public Cursors {
        shards = List.copyOf(shards);
        undone = List.copyOf(undone);
    }

    public Cursors(long venueId, List<Shard> shards, String firstLogon) {
        this(venueId, shards, firstLogon, List.of());
    }

    public Cursors(long venueId, List<Shard> shards) {
        this(venueId, shards, "");
    }

    /** Reads what {@link #toString} wrote, or throws {@link IllegalArgumentException}. */
    public static Cursors parse(String text) {
        String[] words = text.strip().split(" ", -1);
        var shards = new ArrayList<Shard>();
        var undone = new ArrayList<Undone>();
        String firstLogon = "";
        try {
            for (int i = 1; i < words.length; i++) {
                if (words[i].startsWith(SINCE)) {
                    firstLogon = words[i].substring(SINCE.length());
                } else if (words[i].startsWith(UNDONE)) {
                    undone.add(Undone.parse(words[i]));
                } else {
                    shards.add(Shard.parse(words[i]));
                }
            }
            return new Cursors(Long.parseUnsignedLong(words[0], 16), shards, firstLogon, undone);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("'" + text + "' is not a saved set of cursors", e);
        }
    }

    boolean haveUndone(int shard, long position, int era) {
        for (int i = 0; i < undone.size(); i++) {
            Undone acks = undone.get(i);
            if (shard == acks.shard && position > acks.position && era < acks.era) {
                return true;
            }
        }
        return false;
    }

    boolean suit(Listing listing) {
        return (shards.isEmpty() && firstLogon.isEmpty())
                || (venueId == listing.venueId() && shards.stream().allMatch(s -> s.shard < listing.shardCount()));
    }

    @Override
    public String toString() {
        var text = new StringBuilder(Long.toHexString(venueId));
        shards.forEach(shard -> text.append(' ').append(shard));
        undone.forEach(acks -> text.append(' ').append(acks));
        return firstLogon.isEmpty() ? text.toString() : text + " " + SINCE + firstLogon;
    }
}
