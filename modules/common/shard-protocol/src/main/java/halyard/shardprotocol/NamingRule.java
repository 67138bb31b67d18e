package halyard.shardprotocol;

import halyard.orders.Action;
import halyard.orders.ClientId;

/**
 * Says which order a {@link Naming} means, by the journal alone. Without a root, that is whatever its reference means.
 * With one, the reference may have failed, and either ID may since have gone to another order. So an ID then counts only
 * if the session had sent it before it was named. A root also counts if the journal had it by then, whoever sent it.
 */
public final class NamingRule {
    /** One account and instrument of a journal, as far as it has come. */
    public interface Journal {
        /** The sender is needed only if it is asked for. */
        void findMeaning(ClientId id, boolean withSender, Meaning out);

        /** Of the connection that holds the session. */
        long generationOf(int session);

        /** Where that generation was journaled. */
        long generationPositionOf(int session);
    }

    private final Meaning named = new Meaning();
    private final Meaning rooted = new Meaning();

    /** Sets the ID that the request is journaled with, if the answer {@link Resolution#hasFirstId}. */
    public Resolution resolve(Naming naming, Journal journal, ClientId firstId) {
        findReference(naming, journal, named);
        if (named.kind == Meaning.Kind.PENDING) {
            return Resolution.PENDING;
        }
        if (!naming.hasRoot() || (named.isOrder() && referenceCounts(naming, journal))) {
            return take(named, naming.reference, naming, firstId);
        }
        findRoot(naming, journal, rooted);
        if (rooted.kind == Meaning.Kind.PENDING) {
            return Resolution.PENDING;
        }
        boolean followsRoot = rooted.isOrder()
                ? rootCounts(naming, journal) && (!named.isOrder() || named.firstId.equals(rooted.firstId))
                // A cancel would reserve a reused root that is still free, and so end the other order as that arrives.
                : !named.isOrder() && !(naming.rootIsReused && rooted.kind == Meaning.Kind.UNUSED);
        return followsRoot ? take(rooted, naming.root, naming, firstId) : Resolution.AMBIGUOUS;
    }

    public static void findReference(Naming naming, Journal journal, Meaning out) {
        if (naming.isFirstId) {
            out.setOrder(naming.reference);
        } else {
            journal.findMeaning(naming.reference, naming.hasRoot(), out);
        }
    }

    public static void findRoot(Naming naming, Journal journal, Meaning out) {
        if (!naming.hasRoot()) {
            out.kind = Meaning.Kind.UNUSED;
        } else if (naming.rootIsFirstId) {
            out.setOrder(naming.root);
        } else {
            journal.findMeaning(naming.root, true, out);
        }
    }

    private boolean referenceCounts(Naming naming, Journal journal) {
        return wasSentBefore(named, naming.ownTag, naming, journal)
                || wasReadBefore(named, naming.referenceClientTag, naming, journal);
    }

    private boolean rootCounts(Naming naming, Journal journal) {
        return naming.rootIsFirstId
                || wasJournaledBefore(rooted, naming, journal)
                || wasSentBefore(rooted, naming.rootTag, naming, journal)
                || (!naming.rootIsReused && wasReadBeforeWithAnyTag(rooted, naming, journal));
    }

    private static boolean wasReadBeforeWithAnyTag(Meaning root, Naming naming, Journal journal) {
        return wasReadBefore(root, naming.rootClientTag, naming, journal)
                || naming.pendingRootTags.stream().anyMatch(tag -> wasReadBefore(root, tag, naming, journal));
    }

    /** The amendment that named the root would have reached this very order. A passed connection's may predate its successor's. */
    private static boolean wasJournaledBefore(Meaning root, Naming naming, Journal journal) {
        return root.position <= naming.logonPosition
                || (root.position <= naming.namedPosition && naming.generation >= journal.generationOf(naming.session));
    }

    /** Whether the connection read it before this request. While it holds the session, no successor's action is here. */
    private static boolean wasReadBefore(Meaning action, int clientTag, Naming naming, Journal journal) {
        return naming.session == action.session
                && naming.generation == journal.generationOf(naming.session)
                && (action.position <= naming.readPosition
                        || (clientTag != Action.NO_ATTEMPT && action.attemptTag == clientTag));
    }

    /** Past its logon's position, a connection that has no rank or has been passed can't tell what is its successor's. */
    private static boolean wasSentBefore(Meaning action, int tag, Naming naming, Journal journal) {
        if (action.session != naming.session) {
            return false;
        }
        if (action.position <= naming.logonPosition) {
            return true;
        }
        long holder = journal.generationOf(naming.session);
        if (naming.generation != holder) {
            return naming.generation > holder;
        }
        return action.position <= journal.generationPositionOf(naming.session)
                || naming.isCountedBefore(action.attemptTag, tag);
    }

    private static Resolution take(Meaning meaning, ClientId id, Naming naming, ClientId firstId) {
        firstId.set(meaning.isOrder() ? meaning.firstId : id);
        if (!meaning.isOrder()) {
            return meaning.kind == Meaning.Kind.UNUSED ? Resolution.UNUSED : Resolution.NO_ORDER;
        }
        if (naming.checkedNoOrder) {
            return Resolution.UNCHECKED;
        }
        return naming.checked.isEmpty() || naming.checked.equals(firstId) ? Resolution.ORDER : Resolution.AMBIGUOUS;
    }
}
