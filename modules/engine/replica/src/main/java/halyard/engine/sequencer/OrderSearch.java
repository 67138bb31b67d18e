package halyard.engine.sequencer;

import halyard.shardprotocol.Meaning;
import halyard.shardprotocol.Naming;
import halyard.shardprotocol.Resolution;

/** How far the primary has got with the order that a text client's amendment names. Mutable and reused. */
final class OrderSearch {
    final Naming naming = new Naming();
    /** As of the latest look. With a first ID, that is the action's {@code refId}. */
    Resolution resolution = Resolution.PENDING;

    // The matcher's word, which covers the IDs that were sequenced before a number.
    final Meaning ofReference = new Meaning();
    final Meaning ofRoot = new Meaning();
    long matcherReaches;

    void start(Naming given) {
        naming.set(given);
        resolution = Resolution.PENDING;
        forgetMatchersWord();
    }

    void forgetMatchersWord() {
        ofReference.kind = Meaning.Kind.PENDING;
        ofRoot.kind = Meaning.Kind.PENDING;
    }
}
