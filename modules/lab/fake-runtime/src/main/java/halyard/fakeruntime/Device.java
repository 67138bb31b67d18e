package halyard.fakeruntime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** What all the folders of one disk share: its space, its power and the faults that wait for it. */
final class Device {
    final SplittableRandom dice;
    final FakeFolder root = new FakeFolder(this);
    long capacityBytes = 1L << 40;
    boolean failsNextWrite;
    boolean failsNextSync;
    /** Rises when the power goes or the contents are swapped, which no open file survives. */
    int life;

    long filesMade;

    private final FakeWorld world;
    private @Nullable Fuse powerCut;
    private Runnable afterPowerCut = () -> {};

    Device(FakeWorld world) {
        this.world = world;
        dice = world.dice.split();
    }

    static UncheckedIOException failure(String message) {
        return new UncheckedIOException(new IOException(message));
    }

    long freeBytes() {
        return Math.max(0, capacityBytes - root.usedBytes());
    }

    void armPowerCut(@Nullable Fuse fuse, Runnable then) {
        powerCut = fuse;
        afterPowerCut = then;
    }

    void losePower() {
        life++;
        powerCut = null;
        root.losePower();
    }

    void beforeChange() {
        beforeChange(() -> {});
    }

    /** Throws {@link Crash} if the process dies at this change, perhaps with the change made but not durable. */
    void beforeChange(Runnable unsyncedChange) {
        Fuse dying = world.dyingTask;
        if (dying != null && dying.strikes()) {
            if (dying.tears) {
                unsyncedChange.run();
            }
            throw new Crash("the process was killed");
        }
        if (dying == null && powerCut != null && powerCut.strikes()) {
            unsyncedChange.run();
            losePower();
            world.after(0, afterPowerCut);
            throw new Crash("the power failed");
        }
    }

    void beforeSync() {
        if (failsNextSync) {
            failsNextSync = false;
            throw failure("Input/output error in a sync");
        }
        beforeChange();
    }
}
