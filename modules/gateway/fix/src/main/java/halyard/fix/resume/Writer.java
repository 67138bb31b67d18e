package halyard.fix.resume;

/**
 * The connection that has written a {@link Mark}.
 *
 * @param logonMicros when it logged on, by the venue's clocks, but above that of every mark that it then found
 * @param firstPosition its reports began after this
 */
public record Writer(long logonMicros, long firstPosition) {
    public static final Writer UNKNOWN = new Writer(0, 0);
}
