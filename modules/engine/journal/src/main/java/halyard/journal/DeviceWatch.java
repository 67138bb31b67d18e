package halyard.journal;

/**
 * Watches one of the two devices that a journal writes to. Either can keep {@link Journal#synced} moving while the other
 * is dead, and a quiet journal writes to neither, yet a takeover needs both.
 */
final class DeviceWatch {
    private static final long IDLE_BEFORE_PROBE_NS = 2_000_000_000;

    /** A longer gap between two looks is the process's own pause, which says nothing about a device. */
    private static final long LONGEST_STEP_NS = 500_000_000;

    private long lookedNs;
    private long writesSeen;
    private boolean wasWriting;
    private long unchangedForNs;
    private long lastWriteNs;

    DeviceWatch(long nowNs) {
        lookedNs = nowNs;
    }

    void look(long nowNs, boolean isWriting, long endedWrites) {
        boolean hasChanged = isWriting != wasWriting || endedWrites != writesSeen;
        if (hasChanged && wasWriting) {
            lastWriteNs = unchangedForNs;
        }
        unchangedForNs = hasChanged ? 0 : unchangedForNs + Math.min(nowNs - lookedNs, LONGEST_STEP_NS);
        lookedNs = nowNs;
        wasWriting = isWriting;
        writesSeen = endedWrites;
    }

    /** The longer of the last write and the present one. */
    long waitNs() {
        return Math.max(lastWriteNs, wasWriting ? unchangedForNs : 0);
    }

    boolean isHung() {
        return wasWriting && unchangedForNs > Journal.HUNG_AFTER_NS;
    }

    boolean needsProbe() {
        return !wasWriting && unchangedForNs >= IDLE_BEFORE_PROBE_NS;
    }
}
