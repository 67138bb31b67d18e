package halyard.web.http;

import halyard.gateway.reports.Cursor;
import halyard.gateway.reports.Rewind;
import halyard.gateway.session.GatewayCore;
import halyard.web.json.BadRequest;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** How far a clearing stream has come in every shard. Its text names the venue and the stream, since each stream counts its own events. */
final class ClearingCursor {
    private final GatewayCore core;
    private final String prefix;
    private final FillCursor[] shards;

    /** By shard: how many events of the next position an earlier connection has sent, and this one has yet to pass. */
    private final int[] toSkip;

    ClearingCursor(GatewayCore core, String stream, FillCursor[] shards) {
        this.core = core;
        this.shards = shards;
        prefix = prefixOf(core, stream);
        toSkip = Arrays.stream(shards).mapToInt(FillCursor::fills).toArray();
    }

    /** No text means the venue's beginning. Throws {@link BadRequest}. */
    static FillCursor[] parse(GatewayCore core, String stream, @Nullable String text) {
        String prefix = prefixOf(core, stream);
        if (text != null && !text.startsWith(prefix)) {
            throw new BadRequest("cursor must be one that this venue's stream of " + stream + " gave");
        }
        return FillCursor.parse(text == null ? null : text.substring(prefix.length()), core.shards.length);
    }

    Cursor forCore(int shard) {
        return shards[shard].forCore(shard);
    }

    /** Moves past the shard's next event. Returns false if the client has had it. */
    boolean take(int shard, long position) {
        FillCursor before = shards[shard];
        boolean samePosition = position == before.position() + 1;
        if (samePosition && toSkip[shard] > 0) {
            toSkip[shard]--;
            return false;
        }
        toSkip[shard] = 0;
        // Not the event's own era, whose last positions may be in doubt.
        shards[shard] = new FillCursor(core.era(shard), position - 1, samePosition ? before.fills() + 1 : 1);
        return true;
    }

    /** All of the shard's events up to the position have been taken. */
    void advance(int shard, long position) {
        if (position > shards[shard].position()) {
            shards[shard] = new FillCursor(core.era(shard), position, 0);
            toSkip[shard] = 0;
        }
    }

    /** Whether any shard's history has been cut since the client read of it. */
    boolean predatesACut() {
        return cutShards().findAny().isPresent();
    }

    boolean predatesACutOf(int shard) {
        return shards[shard].era() < core.era(shard) && forCore(shard).seen() > 0;
    }

    /** Moves into the history that stands, and returns the cuts that this gateway knows of, even those that void nothing that was read. */
    List<Rewind> passCuts() {
        List<Rewind> cuts = core.rewindsOf(cutShards()
                .mapToObj(shard -> new Cursor(shard, shards[shard].position(), 0, shards[shard].era(), Long.MAX_VALUE))
                .toList());
        for (Rewind cut : cuts) {
            int shard = cut.resume().shard();
            boolean stands = forCore(shard).seen() <= cut.position();
            shards[shard] =
                    new FillCursor(cut.resume().era(), cut.resume().position(), stands ? shards[shard].fills() : 0);
        }
        return cuts;
    }

    @Override
    public String toString() {
        return prefix + FillCursor.format(shards);
    }

    private static String prefixOf(GatewayCore core, String stream) {
        return stream + "_" + core.context.venue().id() + "_";
    }

    private IntStream cutShards() {
        return IntStream.range(0, shards.length).filter(this::predatesACutOf);
    }
}
