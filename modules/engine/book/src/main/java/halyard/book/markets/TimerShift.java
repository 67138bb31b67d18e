package halyard.book.markets;

/** Where a step of the books' clock puts the ends of timers. */
public interface TimerShift {

    /** An end of 0 is that of no timer, and {@link Long#MAX_VALUE} that of an endless one. */
    long endOf(long endMicros, long lengthMicros);

    /** Each keeps exactly what it had left. */
    static TimerShift by(long stepMicros) {
        return (endMicros, lengthMicros) ->
                endMicros == 0 || endMicros == Long.MAX_VALUE ? endMicros : Math.max(0, endMicros + stepMicros);
    }
}
