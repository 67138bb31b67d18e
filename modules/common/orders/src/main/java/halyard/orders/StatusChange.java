package halyard.orders;

/**
 * A public change to an instrument, at its place among the shard's events. It has no sequence number, and may repeat what
 * already holds.
 *
 * @param setting a {@link Setting.Listing}, {@link Setting.Trading} or {@link Setting.Limits}
 */
public record StatusChange(long position, int epoch, long timeMicros, Setting setting) {
    /** Whether a setting is of a kind that the feed shows. */
    public static boolean isPublic(Setting setting) {
        return setting instanceof Setting.Listing
                || setting instanceof Setting.Trading
                || setting instanceof Setting.Limits;
    }

    public int instrument() {
        return setting.subject();
    }
}
