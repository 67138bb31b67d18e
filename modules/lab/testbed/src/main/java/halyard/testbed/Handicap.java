package halyard.testbed;

/** A way to make South's replica of one shard fall behind. */
interface Handicap {
    /** Called again and again while the lag grows. */
    void hold();

    /** Called once North is silent. */
    void release();
}
