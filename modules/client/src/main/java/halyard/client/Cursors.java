package halyard.client;

import java.util.ArrayList;
import java.util.List;

/**
 * How far a report stream or a feed has been delivered. Save {@link #toString} and give {@link #parse} of it back after
 * a restart. A feed's cursors suit only the same set of instruments.
 */
public record Cursors(long venueId, List<Shard> shards) {
    /** Starts every shard from now. */
    public static final Cursors NONE = new Cursors(0, List.of());

    /**
     * One shard's cursor.
     *
     * @param position everything up to here has been delivered
     * @param number for reports, the last one's number, or 0; for the feed, the updates delivered of the next position
     * @param era of the history that it comes from; an operator's override starts the next
     * @param seen the highest position that anything was delivered of
     * @param sinceMicros if not 0, the reports before this time are left out: it was saved before the shard was first heard
     */
    public record Shard(int shard, long position, long number, int era, long seen, long sinceMicros) {
        public Shard {
            if (shard < 0
                    || shard >= 0xFFFF
                    || position < 0
                    || number < 0
                    || era < 0
                    || era > 0xFFFF
                    || sinceMicros < 0) {
                throw new IllegalArgumentException("a cursor is out of range");
            }
            seen = Math.max(seen, position);
        }

        public Shard(int shard, long position, long number, int era, long seen) {
            this(shard, position, number, era, seen, 0);
        }

        /** A cursor of the first era. Position 0 suits every era. */
        public Shard(int shard, long position, long number) {
            this(shard, position, number, 0, position);
        }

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
                    hasEra ? Long.parseLong(parts[4]) : 0,
                    parts.length == 6 ? Long.parseLong(parts[5]) : 0);
        }

        @Override
        public String toString() {
            return shard + ":" + position + ":" + number + ":" + era + ":" + seen
                    + (sinceMicros == 0 ? "" : ":" + sinceMicros);
        }
    }

    public Cursors {
        shards = List.copyOf(shards);
    }

    /** Reads what {@link #toString} wrote, or throws {@link IllegalArgumentException}. */
    public static Cursors parse(String text) {
        String[] words = text.strip().split(" ", -1);
        var shards = new ArrayList<Shard>();
        try {
            for (int i = 1; i < words.length; i++) {
                shards.add(Shard.parse(words[i]));
            }
            return new Cursors(Long.parseUnsignedLong(words[0], 16), shards);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("'" + text + "' is not a saved set of cursors", e);
        }
    }

    boolean suit(Listing listing) {
        return shards.isEmpty()
                || (venueId == listing.venueId() && shards.stream().allMatch(s -> s.shard < listing.shardCount()));
    }

    @Override
    public String toString() {
        var text = new StringBuilder(Long.toHexString(venueId));
        shards.forEach(shard -> text.append(' ').append(shard));
        return text.toString();
    }
}
