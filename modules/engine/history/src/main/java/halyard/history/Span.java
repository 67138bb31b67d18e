package halyard.history;

/**
 * A stretch of the log, with the instrument of the last action before each of its ends. A fill doesn't name its own, so
 * reading from inside a group needs that.
 */
record Span(long start, long end, int firstInstrument, int lastInstrument) {
    /** From the start of this one to the end of another. */
    Span through(Span last) {
        return new Span(start, last.end, firstInstrument, last.lastInstrument);
    }

    /** The empty one at its end. */
    Span after() {
        return new Span(end, end, lastInstrument, lastInstrument);
    }
}
