package halyard.referencebook;

/** A step of the clock in which no time passed. It is negative for a step back. */
record ClockShift(long fromMicros, long micros) {
    /** A timer keeps what it had left, unless it may have begun before the error that a step back corrects. */
    long endOf(long endMicros, long lengthMicros) {
        long leftMicros = endMicros - fromMicros;
        if (leftMicros <= 0) {
            return 0;
        }
        if (endMicros == Long.MAX_VALUE || (micros < 0 && leftMicros - micros <= lengthMicros)) {
            return endMicros;
        }
        return fromMicros + micros + leftMicros;
    }
}
