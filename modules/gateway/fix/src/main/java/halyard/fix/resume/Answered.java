package halyard.fix.resume;

/**
 * The requests whose answers a client has confirmed. A reset gives their numbers out again, so it takes a time too to tell them.
 *
 * @param beforeNumber their MsgSeqNums are lower
 * @param beforeMillis the SendingTime of the receipt, by the client's own clock
 */
public record Answered(long beforeNumber, long beforeMillis) {
    public static final Answered NONE = new Answered(0, 0);

    boolean covers(long number, long firstSentMillis) {
        return number < beforeNumber && firstSentMillis > 0 && firstSentMillis < beforeMillis;
    }
}
