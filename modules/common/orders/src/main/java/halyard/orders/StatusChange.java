package halyard.orders;

import org.jspecify.annotations.Nullable;

/**
 * A public change to an instrument, at its place among the shard's events. It has no sequence number, and may repeat what
 * already holds. It is the last thing that its position has.
 *
 * @param setting a {@link Setting.Listing}, {@link Setting.Trading} or {@link Setting.Limits}
 * @param phase with a {@link Setting.Trading}, the phase from here on
 */
public record StatusChange(long position, int epoch, long timeMicros, Setting setting, MarketPhase phase) {
    public StatusChange(long position, int epoch, long timeMicros, Setting setting) {
        this(position, epoch, timeMicros, setting, MarketPhase.CONTINUOUS);
    }

    /** Whether a setting is of a kind that the feed shows. */
    public static boolean isPublic(Setting setting) {
        return setting instanceof Setting.Listing
                || setting instanceof Setting.Trading
                || setting instanceof Setting.Limits;
    }

    /** The latest change, after one more of the history's controls. A position has one at most, and its last word holds. */
    public static @Nullable StatusChange after(
            @Nullable StatusChange latest, @Nullable Control control, long position, int epoch, long timeMicros) {
        if (control instanceof Setting setting && isPublic(setting)) {
            return new StatusChange(position, epoch, timeMicros, setting);
        }
        if (control instanceof Notice.StateChange told) {
            return new StatusChange(
                    position, epoch, timeMicros, new Setting.Trading(told.instrument(), told.state()), told.phase());
        }
        // The phase that a wider band brings is announced again at a later position.
        boolean followsLimits =
                latest != null && latest.position == position && latest.setting instanceof Setting.Limits;
        if (control instanceof Notice.PhaseChange told && !followsLimits) {
            var trading = new Setting.Trading(told.instrument(), told.state());
            return new StatusChange(position, epoch, timeMicros, trading, MarketPhase.of(told.phase(), told.kind()));
        }
        return latest;
    }

    public int instrument() {
        return setting.subject();
    }
}
