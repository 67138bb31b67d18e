package halyard.client;

import halyard.clientprotocol.sbe.CutDecoder;
import halyard.orders.MalformedDataException;
import java.util.List;
import java.util.stream.Stream;

/**
 * An operator has cut some shards' histories short of what this session was told.
 *
 * @param resumeFrom gives a new client all the reports that stand and that this one lacks, and none twice
 */
public record HistoryChange(List<Cut> cuts, Cursors resumeFrom) {
    /**
     * The shard's acks and fills after the position are void.
     *
     * @param timeMicros of the last entry that was kept, or 0 if that isn't known
     */
    public record Cut(int shard, long position, long timeMicros) {}

    public HistoryChange {
        cuts = List.copyOf(cuts);
    }

    /** Whether a receipt or any report, a bust too, with this shard and position is void. */
    public boolean voids(int shard, long position) {
        return cuts.stream().anyMatch(cut -> cut.shard == shard && cut.position < position);
    }

    HistoryChange with(CutDecoder told) {
        var cut = new Cut(told.shard(), told.position(), told.timeMicros());
        if (told.resumePosition() < 0
                || told.resumeReportNumber() < 0
                || resumeFrom.shards().stream().noneMatch(cursor -> cursor.shard() == cut.shard)) {
            throw new MalformedDataException("a cut fits none of the cursors");
        }
        var resume = new Cursors.Shard(
                cut.shard, told.resumePosition(), told.resumeReportNumber(), told.resumeEra(), cut.position);
        var undone = new Cursors.Undone(cut.shard, cut.position, resume.era());
        return new HistoryChange(
                Stream.concat(cuts.stream(), Stream.of(cut)).toList(),
                new Cursors(
                        resumeFrom.venueId(),
                        resumeFrom.shards().stream()
                                .map(cursor -> cursor.shard() == cut.shard ? resume : cursor)
                                .toList(),
                        resumeFrom.firstLogon(),
                        Stream.concat(resumeFrom.undone().stream(), Stream.of(undone))
                                .toList()));
    }
}
