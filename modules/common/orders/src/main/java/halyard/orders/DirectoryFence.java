package halyard.orders;

/**
 * Tells a shard that shard 0 is in this era. It then takes no changes from a gateway that knows only an earlier one,
 * since shard 0 may have lost those and be about to give their numbers out again. A gateway's offer begins with its own.
 */
public record DirectoryFence(int era) implements Setting.Definition {
    @Override
    public int subject() {
        return 0;
    }
}
