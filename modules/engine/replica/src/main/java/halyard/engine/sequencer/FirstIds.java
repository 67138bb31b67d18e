package halyard.engine.sequencer;

import halyard.history.IdState;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.shardprotocol.Meaning;
import halyard.shardprotocol.Naming;
import halyard.shardprotocol.NamingRule;
import halyard.shardprotocol.Resolution;

/**
 * On the primary: makes an amendment name its order by the first ID, as things stand at the end of the journal. The
 * {@link KnownIds} are enough for most recent IDs. The matcher is asked about the rest.
 */
final class FirstIds implements NamingRule.Journal {
    private final KnownIds ids;
    private final Holders holders;
    private final NamingRule rule = new NamingRule();
    private final ClientId firstId = new ClientId();

    // Of the attempt at hand.
    private Action scope = new Action();
    private OrderSearch search = new OrderSearch();

    FirstIds(KnownIds ids, Holders holders) {
        this.ids = ids;
        this.holders = holders;
    }

    /** Returns the state of the ID that the action then names. Call it in the step that sequences the attempt. */
    IdState resolve(Attempt attempt, OrderSearch itsSearch) {
        scope = attempt.action;
        search = itsSearch;
        search.resolution = rule.resolve(search.naming, this, firstId);
        if (search.resolution.hasFirstId()) {
            ids.rename(attempt, firstId);
        }
        if (search.resolution == Resolution.PENDING) {
            return IdState.PENDING;
        }
        return search.resolution == Resolution.UNUSED && !firstId.equals(scope.clientId)
                ? IdState.ABSENT
                : IdState.SEQUENCED;
    }

    /** The matcher is about to be asked. Returns whether it must first match all that is sequenced. */
    boolean prepareQuestion(Attempt attempt) {
        if (attempt.search == null) {
            return false;
        }
        Naming naming = attempt.search.naming;
        boolean awaitsMatch = isUnmatched(attempt.action, naming.reference)
                || (naming.hasRoot() && isUnmatched(attempt.action, naming.root));
        attempt.search.matcherReaches = awaitsMatch ? ids.nextNumber() : ids.firstUnmatched();
        attempt.search.forgetMatchersWord();
        return awaitsMatch;
    }

    /** What the matcher has said of a sequenced ID stays true. An unused one may have been sequenced since. */
    @Override
    public void findMeaning(ClientId id, boolean withSender, Meaning out) {
        ids.findMeaning(scope, id, withSender, out);
        if (out.kind == Meaning.Kind.PENDING) {
            Meaning word = id.equals(search.naming.reference) ? search.ofReference : search.ofRoot;
            if (word.kind != Meaning.Kind.UNUSED || !ids.mayBeSequencedSince(search.matcherReaches, scope, id)) {
                out.set(word);
            }
        }
    }

    @Override
    public long generationOf(int session) {
        return holders.generationOf(session);
    }

    @Override
    public long generationPositionOf(int session) {
        return holders.generationPositionOf(session);
    }

    private boolean isUnmatched(Action amendment, ClientId id) {
        return ids.mayBeSequencedSince(ids.firstUnmatched(), amendment, id);
    }
}
