package halyard.referencebook;

/** A step of the clock in which no time passed, after the day's known steps had gained so much. It is negative for a step back. */
record ClockShift(long fromMicros, long micros, long clockGainMicros) {
    /** A timer keeps what it had left, unless it may have begun before an unknown error that a step back corrects. */
    long endOf(long endMicros, long lengthMicros) {
        long leftMicros = endMicros - fromMicros;
        if (leftMicros <= 0) {
            return 0;
        }
        if (endMicros == Long.MAX_VALUE) {
            return endMicros;
        }
        if (-micros > clockGainMicros && leftMicros - micros <= lengthMicros) {
            return endMicros - clockGainMicros;
        }
        return fromMicros + micros + leftMicros;
    }
}
