package halyard.referencebook;

/** A step of the clock in which no time passed. It is negative for a step back. */
record ClockShift(long fromMicros, long micros) {
    /** A timer keeps what it had left. */
    long endOf(long endMicros) {
        long leftMicros = endMicros - fromMicros;
        if (leftMicros <= 0) {
            return 0;
        }
        if (endMicros == Long.MAX_VALUE) {
            return endMicros;
        }
        return fromMicros + micros + leftMicros;
    }
}
