package halyard.fakeruntime;

/** Counts down the changes that a disk still makes before a crash. */
final class Fuse {
    /** Whether the write that it strikes reaches the disk's cache, to be torn when the power goes. */
    final boolean tears;

    private int changesLeft;

    Fuse(int changesLeft, boolean tears) {
        this.changesLeft = changesLeft;
        this.tears = tears;
    }

    boolean strikes() {
        return changesLeft-- <= 0;
    }
}
