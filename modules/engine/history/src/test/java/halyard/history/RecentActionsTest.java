package halyard.history;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventBlock;
import halyard.events.EventKind;
import halyard.events.EventReader;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentActionsTest {
    private final StoredAction stored = new StoredAction();

    @Test
    void everyNotedActionIsReadInOnePass() {
        Replica replica = tradeWithNotes(IdHasher.BITS);

        for (ScopedId key : replica.market.keys) {
            assertThat(readRecent(replica, key)).isEqualTo(replica.market.state(key) == IdState.SEQUENCED);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 2})
    void anIdWithAnothersHashDoesNotGetItsAnswer(int hashBits) {
        Replica replica = tradeWithNotes(hashBits);

        assertThat(replica.market.keys.stream().filter(key -> readRecent(replica, key)))
                .isNotEmpty();
        for (int i = 0; i < 200; i++) {
            assertThat(readRecent(replica, replica.market.freshKey())).isFalse();
        }
    }

    @Test
    void anAnswerOfSeveralBlocksIsLeftToTheFullLookup() {
        var replica = new Replica(1, Replica.tiny(1 << 20, 2048, IdHasher.BITS));
        ScopedId taker = replica.market.sweep(1500);
        appendWithNotes(replica);

        assertThat(readRecent(replica, taker)).isFalse();
        replica.check(taker);
    }

    @Test
    void anothersHintFindsNothing() {
        Replica replica = tradeWithNotes(IdHasher.BITS);
        ScopedId first = replica.market.keys.get(0);
        ScopedId other = replica.market.freshKey();
        int hint = replica.history.prefetch(first.account(), first.instrument(), first.id());

        assertThat(replica.history.readPrefetchedAction(hint, other.account(), other.instrument(), other.id(), stored))
                .isFalse();
    }

    /** It also checks whatever it gets. */
    private boolean readRecent(Replica replica, ScopedId key) {
        int hint = replica.history.prefetch(key.account(), key.instrument(), key.id());
        if (!replica.history.readPrefetchedAction(hint, key.account(), key.instrument(), key.id(), stored)) {
            return false;
        }
        assertThat(replica.market.state(key)).isEqualTo(IdState.SEQUENCED);
        Market.Group group = replica.market.group(key);
        assertThat(new long[] {stored.position, stored.epoch, stored.timeMicros})
                .containsExactly(group.position(), Market.EPOCH, group.timeMicros());
        assertThat(new UnsafeBuffer(Market.bytes(stored.events, 0, stored.length)))
                .isEqualTo(group.events());
        return true;
    }

    private static Replica tradeWithNotes(int hashBits) {
        var replica = new Replica(hashBits, Replica.tiny(1 << 20, 2048, hashBits));
        replica.market.trade(1000);
        appendWithNotes(replica);
        return replica;
    }

    private static void appendWithNotes(Replica replica) {
        var events = new EventReader();
        History history = replica.history;
        for (int offset : replica.market.blockOffsets) {
            var block = replica.expected(offset, EventBlock.length(replica.market.log, offset));
            events.wrapBlock(block, 0);
            for (int start = events.offset(); events.next(); start = events.offset()) {
                if (events.kind == EventKind.ACTION) {
                    history.note(events.action, events.result, start);
                    history.notePosition(start, events.position);
                } else if (events.kind == EventKind.FILL) {
                    history.note(events.fill, start);
                }
            }
            history.appendNoted(block, block.capacity(), offset);
            replica.await(() -> !history.isBackedUp());
        }
    }
}
