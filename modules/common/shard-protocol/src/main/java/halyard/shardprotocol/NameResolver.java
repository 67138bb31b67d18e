package halyard.shardprotocol;

import halyard.orders.ClientId;
import halyard.shardprotocol.IdUses.Place;
import halyard.shardprotocol.IdUses.Use;
import halyard.shardprotocol.NameList.Name;

/**
 * Finds the first ID of the order that a {@link NameList} means. The first name that was sequenced in time decides, or else
 * the last. A name that was sequenced later may be a reuse of its ID, so it must lead to the same order.
 */
public final class NameResolver {
    /** Only a binary client, or a release before 0.3.0, can have journaled an amendment that names another. */
    private static final int MAX_STRAY_LINKS = 64;

    private final ClientId named = new ClientId();
    private final ClientId naming = new ClientId();
    private final ClientId lateFirstId = new ClientId();
    private final ClientId othersFirstId = new ClientId();

    /** The list must have a name. */
    public Resolution resolve(NameList names, IdUses uses, ClientId firstId) {
        Resolution resolution = decide(names, uses, firstId);
        if (names.expectsNoOrder && resolution == Resolution.SEQUENCED) {
            resolution = switch (uses.of(firstId, named)) {
                case PENDING -> Resolution.PENDING;
                case NEW_ORDER -> Resolution.UNDECIDED;
                default -> resolution;
            };
        }
        boolean isUnexpected = resolution.hasFirstId() && !names.expected.isEmpty() && !names.expected.equals(firstId);
        return isUnexpected ? Resolution.UNDECIDED : resolution;
    }

    private Resolution decide(NameList names, IdUses uses, ClientId firstId) {
        lateFirstId.clear();
        boolean isFirstSequenced = false;
        // When a name was sequenced matters only if another leads elsewhere.
        Resolution ifAtOdds = Resolution.AMBIGUOUS;
        Resolution likely = Resolution.UNDECIDED;
        for (int i = 0; i < names.size(); i++) {
            Name name = names.get(i);
            Resolution found = follow(name.id, uses, firstId);
            if (found == Resolution.SEQUENCED && names.hasLinkAfter(i, firstId)) {
                found = ifOrderCameFirst(name.id, firstId, uses);
            }
            if (!found.hasFirstId()) {
                return found == Resolution.PENDING ? found : ifAtOdds;
            }
            boolean isLast = i == names.size() - 1 && !names.isCut;
            boolean isAmendment = !firstId.equals(name.id);
            if (found == Resolution.UNUSED && !isAmendment && !isLast) {
                continue;
            }
            // A copy from another gateway has met no order, and says only what the list does.
            boolean addsNothing = found == Resolution.UNUSED && names.hasAfter(i, firstId);
            if (!lateFirstId.isEmpty() && !lateFirstId.equals(firstId)) {
                boolean takesEstimate = isGoodEnough(likely, names, found == Resolution.UNUSED);
                if (addsNothing || (found == Resolution.UNUSED && !isLast && !takesEstimate)) {
                    continue;
                }
                firstId.set(lateFirstId);
                return takesEstimate ? likely : ifAtOdds;
            }
            // If the very ID that the client gave leads there too, the chain was sent again.
            boolean wasANewOrder = names.root.equals(name.id) && !names.beginsUnheard();
            boolean isSentAgain = isFirstSequenced && !name.id.equals(names.idAt(0)) && !wasANewOrder;
            // A gateway ends a list short of its root once it has seen two orders.
            boolean isRoot = found == Resolution.UNUSED || names.root.isEmpty() || names.root.equals(name.id);
            boolean isSure = (isLast && (isAmendment ? isSentAgain : isRoot)) || (i == 0 && firstId.equals(names.root));
            if (!isSure && i == 0 && names.isCut && !names.root.isEmpty()) {
                // A long pipeline has no last name to agree with, so its root stands in.
                Resolution ofRoot = follow(names.root, uses, othersFirstId);
                if (ofRoot == Resolution.PENDING) {
                    return ofRoot;
                }
                isSure = ofRoot.hasFirstId() && othersFirstId.equals(firstId);
            }
            Resolution verdict = isSure ? ifUnbroken(names, i, uses, firstId, found) : Resolution.UNDECIDED;
            if (verdict == Resolution.PENDING) {
                return verdict;
            }
            if (verdict == Resolution.UNDECIDED) {
                verdict = ifInTime(name, name.proven, isAmendment, uses, found);
            }
            if (verdict.hasFirstId()) {
                return verdict;
            }
            if (verdict == Resolution.UNDECIDED && addsNothing) {
                continue;
            }
            if (name.hasEstimate
                    && ifInTime(name, name.estimate, isAmendment, uses, found).hasFirstId()) {
                likely = found;
            }
            ifAtOdds = verdict == Resolution.PENDING ? verdict : ifAtOdds;
            lateFirstId.set(firstId);
            isFirstSequenced |= i == 0;
        }
        if (isGoodEnough(likely, names, true)) {
            return likely;
        }
        return names.isCut && ifAtOdds != Resolution.PENDING ? Resolution.UNDECIDED : ifAtOdds;
    }

    /** A name is a rival's if one behind it had gone to another order first, since the chain's own request would have met that. */
    private Resolution ifUnbroken(NameList names, int from, IdUses uses, ClientId firstId, Resolution found) {
        ClientId agreeing = names.idAt(from);
        for (int i = from + 1; i < names.size(); i++) {
            Name name = names.get(i);
            if (!name.hasLimits || name.id.equals(firstId)) {
                continue;
            }
            Resolution behind = follow(name.id, uses, othersFirstId);
            if (behind == Resolution.PENDING) {
                return behind;
            }
            if (behind.hasFirstId() && othersFirstId.equals(firstId)) {
                agreeing = name.id;
            } else if (behind == Resolution.SEQUENCED) {
                Place taken = uses.placeOf(name.id);
                Place agreed = uses.placeOf(agreeing);
                if (taken == null || agreed == null) {
                    return Resolution.PENDING;
                }
                if (taken.position() < agreed.position()) {
                    return Resolution.UNDECIDED;
                }
            }
        }
        return found;
    }

    /** An estimate may lead to no order, or to the only one of a chain whose beginning its gateway doesn't know. */
    private static boolean isGoodEnough(Resolution likely, NameList names, boolean isOnlyOrder) {
        return likely == Resolution.UNUSED || (likely.hasFirstId() && isOnlyOrder && names.beginsUnheard());
    }

    /** Follows what the journal says of one ID. A link leads only to an earlier amendment, so there are no rings. */
    private Resolution follow(ClientId name, IdUses uses, ClientId id) {
        id.set(name);
        for (int links = 0; links <= MAX_STRAY_LINKS; links++) {
            Use use = uses.of(id, named);
            // Nothing could read an empty ID back.
            if (!use.isAmendment() || named.equals(id) || named.isEmpty()) {
                return switch (use) {
                    case PENDING -> Resolution.PENDING;
                    case NONE -> Resolution.UNUSED;
                    default -> Resolution.SEQUENCED;
                };
            }
            if (links > 0) {
                Place namedAt = uses.placeOf(id);
                Place namingAt = uses.placeOf(naming);
                if (namedAt == null || namingAt == null) {
                    return Resolution.PENDING;
                }
                if (namedAt.position() > namingAt.position()) {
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

    /** A copy that met no order may have named the chain's failed link, and not the order that took that ID later. */
    private static Resolution ifOrderCameFirst(ClientId name, ClientId firstId, IdUses uses) {
        Place order = uses.placeOf(firstId);
        Place named = uses.placeOf(name);
        if (order == null || named == null) {
            return Resolution.PENDING;
        }
        return order.position() > named.position() ? Resolution.AMBIGUOUS : Resolution.SEQUENCED;
    }

    private static Resolution ifInTime(
            Name name, NameList.Limits limits, boolean isAmendment, IdUses uses, Resolution found) {
        if (!name.hasLimits) {
            return found;
        }
        Place use = uses.placeOf(name.id);
        if (use == null) {
            return Resolution.PENDING;
        }
        boolean isInTime = use.position() <= (isAmendment ? limits.amendmentByPosition : limits.byPosition)
                || ((isAmendment || !name.isOfAmendment) && use.stamp().compareTo(limits.byStamp) <= 0);
        return isInTime ? found : Resolution.UNDECIDED;
    }
}
