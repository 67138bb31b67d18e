package halyard.engine.sequencer;

import halyard.history.IdState;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.shardprotocol.IdUses;
import halyard.shardprotocol.NameResolver;
import halyard.shardprotocol.Resolution;

/**
 * On the primary: makes an amendment name its order by the first ID, as things stand at the end of the journal. The
 * {@link KnownIds} are enough for recent chains. The matcher is asked about the rest.
 */
final class FirstIds implements IdUses {
    private final KnownIds ids;
    private final NameResolver resolver = new NameResolver();
    private final ClientId firstId = new ClientId();
    private Action scope = new Action();

    FirstIds(KnownIds ids) {
        this.ids = ids;
    }

    /** Returns the state of the ID that the action then names. Call it in the step that sequences the attempt. */
    IdState resolve(Attempt attempt, OrderNames names) {
        scope = attempt.action;
        Resolution resolution = resolver.resolve(names.list, this, firstId);
        if (resolution == Resolution.PENDING && holdsMatchersWord(names)) {
            resolution = names.matchers;
            firstId.set(names.matchersFirstId);
        }
        names.resolution = resolution;
        if (resolution.hasFirstId()) {
            ids.rename(attempt, firstId);
        }
        return switch (resolution) {
            case PENDING -> IdState.PENDING;
            case UNUSED -> firstId.equals(scope.clientId) ? IdState.SEQUENCED : IdState.ABSENT;
            default -> IdState.SEQUENCED;
        };
    }

    /** The matcher is about to be asked. Returns whether it must first match all that is sequenced. */
    boolean prepareQuestion(Attempt attempt) {
        OrderNames names = attempt.names;
        if (names == null) {
            return false;
        }
        scope = attempt.action;
        boolean awaitsMatch = hasChangedSince(names, ids.firstUnmatched());
        names.matcherReaches = awaitsMatch ? ids.nextNumber() : ids.firstUnmatched();
        names.matchers = Resolution.PENDING;
        return awaitsMatch;
    }

    @Override
    public Use of(ClientId id, ClientId named) {
        return ids.useOf(scope, id, named);
    }

    private boolean holdsMatchersWord(OrderNames names) {
        return names.matchers != Resolution.PENDING && !hasChangedSince(names, names.matcherReaches);
    }

    private boolean hasChangedSince(OrderNames names, long number) {
        for (int i = 0; i < names.list.size(); i++) {
            if (ids.mayBeSequencedSince(number, scope, names.list.idAt(i))) {
                return true;
            }
        }
        return names.matchers == Resolution.UNUSED && ids.mayBeSequencedSince(number, scope, names.matchersFirstId);
    }
}
