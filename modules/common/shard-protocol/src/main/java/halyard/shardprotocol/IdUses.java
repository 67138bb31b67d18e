package halyard.shardprotocol;

import halyard.orders.ClientId;
import org.jspecify.annotations.Nullable;

/** What the client IDs of one account and instrument have been sequenced as. */
public interface IdUses {
    /** Where in the shard's history an ID was sequenced. */
    record Place(long position, Stamp stamp) {}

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

    /** Of an ID that has been sequenced. It is null if that is not at hand. */
    default @Nullable Place placeOf(ClientId id) {
        return null;
    }
}
