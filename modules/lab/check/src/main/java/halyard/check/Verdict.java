package halyard.check;

/** How far the checker could follow one action. */
public enum Verdict {
    VERIFIED("fully verified against the reference book"),
    PARTLY_VERIFIED(
            "partly verified: they depend on orders or IDs whose owners are not in the record, or on an operator's settings"),
    NOT_SENT_HERE("acked but not replayed: first sent by an earlier run or another client"),
    BOOK_UNKNOWN("acked but not replayed: no snapshot or unbroken history gave the book at that point"),
    CONTRADICTED("acked, but contradicted by the rules or by the rest of the record"),
    REFUSED("never sequenced: every attempt was rejected or invalid"),
    IN_DOUBT("in doubt: no ack came, and an attempt may have been sequenced"),
    FEED_ONLY("seen only in the feed (another client's, or one in doubt), and checked against the book alone");

    private final String wording;

    Verdict(String wording) {
        this.wording = wording;
    }

    public String wording() {
        return wording;
    }
}
