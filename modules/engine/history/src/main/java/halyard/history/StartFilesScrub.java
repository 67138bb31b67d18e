package halyard.history;

/**
 * Reads the seed and the ranges now and then. Otherwise only a start would, and it needs the whole log to make up for
 * either. Until then, memory still has them.
 */
final class StartFilesScrub {
    private final Storage storage;
    private final Runs runs;
    private final RangesFile rangesFile;
    private final RangesFile.Check check;
    private final Lane lane;
    private long dueNs;

    // The helper thread's own while it is busy.
    private long seed;
    private boolean hasRanges;
    private boolean areRangesBad;

    StartFilesScrub(Storage storage, Runs runs, RangesFile rangesFile) {
        this.storage = storage;
        this.runs = runs;
        this.rangesFile = rangesFile;
        check = rangesFile.new Check();
        lane = new Lane(storage, "scrub-ranges", this::step, damage -> onStep());
        dueNs = storage.loop.nanoTime() + storage.settings.scrubRestNs();
    }

    /** Returns the next deadline. */
    long work(long nowNs) {
        if (!lane.isBusy() && nowNs >= dueNs) {
            seed = runs.hasher().seed();
            hasRanges = rangesFile.savedEnd() > 0;
            lane.start();
        }
        return lane.isBusy() ? Long.MAX_VALUE : dueNs;
    }

    private void step() {
        SeedFile.readOr(storage, () -> seed);
        areRangesBad = hasRanges && !check.step();
    }

    private void onStep() {
        if (areRangesBad) {
            storage.loop.log("history: its stored ranges are damaged, and will be written again");
            rangesFile.onDamaged();
        }
        dueNs = storage.loop.nanoTime()
                + (check.isUnderWay() ? LogRepair.SCRUB_STEP_NS : storage.settings.scrubRestNs());
    }
}
