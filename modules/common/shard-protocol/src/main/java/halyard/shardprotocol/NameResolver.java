package halyard.shardprotocol;

import halyard.orders.ClientId;
import halyard.shardprotocol.IdUses.Use;

/**
 * Finds the first ID of the order that a {@link NameList} means.
 *
 * <ol>
 *   <li>If the first name was sequenced in time, it decides.
 *   <li>Otherwise the last decides, and every other name that has been sequenced must lead to the same order.
 * </ol>
 *
 * <p>Clocks can only make a list ambiguous. They never choose between two orders.
 */
public final class NameResolver {
    /** Only a binary client, or a release before 0.3.0, can have journaled an amendment that names another. */
    private static final int MAX_STRAY_LINKS = 64;

    private final ClientId named = new ClientId();
    private final ClientId naming = new ClientId();
    private final ClientId otherFirstId = new ClientId();

    /** The list must have a name. */
    public Resolution resolve(NameList names, IdUses uses, ClientId firstId) {
        Resolution resolution = byFirstName(names, uses, firstId);
        if (resolution == Resolution.UNDECIDED && !names.isCut) {
            resolution = byLastName(names, uses, firstId);
        }
        boolean isUnexpected = resolution.hasFirstId() && !names.expected.isEmpty() && !names.expected.equals(firstId);
        return isUnexpected ? Resolution.UNDECIDED : resolution;
    }

    private Resolution byFirstName(NameList names, IdUses uses, ClientId firstId) {
        if (names.size() == 1 && !names.isCut) {
            return Resolution.UNDECIDED; // It is the last too.
        }
        ClientId name = names.get(0);
        Resolution found = follow(name, uses, firstId);
        if (found == Resolution.PENDING) {
            return found;
        }
        return isUnused(name, found, firstId)
                ? Resolution.UNDECIDED
                : ifSequencedBy(names.firstByMicros, name, uses, found, Resolution.UNDECIDED);
    }

    private Resolution byLastName(NameList names, IdUses uses, ClientId firstId) {
        Resolution found = follow(names.last(), uses, firstId);
        if (found.hasFirstId() && !firstId.equals(names.last())) {
            found = ifSequencedBy(names.lastByMicros, names.last(), uses, found, Resolution.AMBIGUOUS);
        }
        for (int i = 0; i < names.size() - 1 && found.hasFirstId(); i++) {
            Resolution other = follow(names.get(i), uses, otherFirstId);
            if (!other.hasFirstId()) {
                return other;
            }
            if (!isUnused(names.get(i), other, otherFirstId) && !otherFirstId.equals(firstId)) {
                return Resolution.AMBIGUOUS;
            }
        }
        return found;
    }

    /** Follows what the journal says of one ID. A link leads only to an earlier amendment, so there are no rings. */
    private Resolution follow(ClientId name, IdUses uses, ClientId id) {
        id.set(name);
        for (int links = 0; links <= MAX_STRAY_LINKS; links++) {
            Use use = uses.of(id, named);
            if (!use.isAmendment() || named.equals(id)) {
                return switch (use) {
                    case PENDING -> Resolution.PENDING;
                    case NONE -> Resolution.UNUSED;
                    default -> Resolution.SEQUENCED;
                };
            }
            if (links > 0) {
                long namedAt = uses.positionOf(id);
                long namingAt = uses.positionOf(naming);
                if (namedAt == IdUses.NOT_KNOWN || namingAt == IdUses.NOT_KNOWN) {
                    return Resolution.PENDING;
                }
                if (namedAt > namingAt) {
                    return Resolution.AMBIGUOUS;
                }
            }
            naming.set(id);
            id.set(named);
            if (use == Use.AMENDMENT) {
                return Resolution.SEQUENCED;
            }
        }
        return Resolution.AMBIGUOUS;
    }

    private static boolean isUnused(ClientId name, Resolution resolution, ClientId firstId) {
        return resolution == Resolution.UNUSED && firstId.equals(name);
    }

    private static Resolution ifSequencedBy(
            long limitMicros, ClientId name, IdUses uses, Resolution inTime, Resolution late) {
        if (limitMicros == NameList.ANY_TIME) {
            return inTime;
        }
        long timeMicros = uses.timeMicrosOf(name);
        if (timeMicros == IdUses.NOT_KNOWN) {
            return Resolution.PENDING;
        }
        return timeMicros <= limitMicros ? inTime : late;
    }
}
