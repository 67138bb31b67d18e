package halyard.admin;

import halyard.orders.Era;
import halyard.venue.VenueFolder;
import java.nio.file.Files;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * The eras that each shard has been in, as empty files beside the venue file. Disks that were emptied or restored have
 * forgotten them, and a repeated era would make cursors from a lost history look good.
 */
public final class UsedEras {
    private final VenueFolder folder;

    public UsedEras(VenueFolder folder) {
        this.folder = folder;
    }

    /** Empty if the shard's record is not here. A new venue's has era 0. */
    OptionalInt latest(int shard) {
        return IntStream.rangeClosed(0, Era.of(Integer.MAX_VALUE))
                .filter(era -> Files.exists(folder.usedEra(shard, era)))
                .max();
    }

    void note(int shard, int era) {
        VenueFolder.writeSecret(folder.usedEra(shard, era), "");
    }
}
