package halyard.inspect;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A place in one shard's events, written {@code SHARD:EPOCH:POSITION}. The epoch tells a position that was given out again. */
public record Mark(int shard, int epoch, long position) {
    private static final Pattern FORM = Pattern.compile("([0-9]{1,3}):([0-9]{1,10}):([0-9]{1,18})");

    public static Mark parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new IllegalArgumentException("a mark is SHARD:EPOCH:POSITION, as in 0:3:1500");
        }
        return new Mark(
                Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)), Long.parseLong(parts.group(3)));
    }

    /** The one for a shard. Throws if there is none, since a missing mark would silently mean the very beginning. */
    public static Mark of(int shard, List<Mark> marks) {
        List<Mark> own = marks.stream().filter(mark -> mark.shard == shard).toList();
        if (own.size() != 1) {
            throw new IllegalArgumentException(
                    "give one mark for shard " + shard + "; " + shard + ":0:0 is its beginning");
        }
        return own.get(0);
    }

    public static String join(List<Mark> marks) {
        return marks.stream().map(Mark::toString).collect(Collectors.joining(","));
    }

    /** Reads blocks up to the one in which this mark's group ends, and makes sure that it is the same group. */
    void seek(Replica replica, Blocks blocks, Runnable onBlock) {
        for (long reached = 0; reached < position; reached = blocks.lastCompletePosition()) {
            if (!blocks.next()) {
                throw new IllegalArgumentException(replica + " has not reached position " + position);
            }
            onBlock.run();
        }
        if (position > 0 && blocks.epoch() != epoch) {
            throw new IllegalArgumentException(replica + " has position " + position + " in epoch " + blocks.epoch()
                    + ", not " + epoch + ": the mark is of another history, such as one that 'halyard resume' gave up");
        }
    }

    @Override
    public String toString() {
        return shard + ":" + epoch + ":" + position;
    }
}
