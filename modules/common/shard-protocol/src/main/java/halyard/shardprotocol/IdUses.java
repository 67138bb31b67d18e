package halyard.shardprotocol;

import halyard.orders.ClientId;

/** What the client IDs of one account and instrument have been sequenced as. */
public interface IdUses {
    /** In place of a position that is not at hand. */
    long NOT_KNOWN = Long.MIN_VALUE;

    enum Use {
        /** The answer is not at hand. */
        PENDING,
        NONE,
        NEW_ORDER,
        /** An amendment that was journaled with its order's first ID. */
        AMENDMENT,
        /** An amendment that may have met no order, so the ID that it named may be anything. */
        STRAY_AMENDMENT;

        boolean isAmendment() {
            return this == AMENDMENT || this == STRAY_AMENDMENT;
        }
    }

    /** For an amendment, it sets {@code named} to the ID that was journaled as its reference. */
    Use of(ClientId id, ClientId named);

    /** Of an ID that has been sequenced. */
    default long positionOf(ClientId id) {
        return NOT_KNOWN;
    }
}
