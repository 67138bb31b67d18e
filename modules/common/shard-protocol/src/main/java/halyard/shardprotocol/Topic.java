package halyard.shardprotocol;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Control;
import halyard.orders.SessionKey;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.agrona.collections.IntHashSet;

/**
 * What a gateway can ask a replica for, as one int. A session's topic is its key. A firm's is the key of its session 0,
 * and takes in all of its sessions.
 */
public final class Topic {
    public static final int EVERYTHING = 0;

    /** Every group that has a fill. */
    public static final int TRADES = Integer.MIN_VALUE;

    public static final int MAX_IN_A_READ = 1 << 16;

    private static final int HASH_BITS = 16;

    private Topic() {}

    public static boolean isWiderThanASession(int topic) {
        return topic <= 0 || SessionKey.number(topic) == 0;
    }

    /**
     * Names the sessions and the instrument that an event concerns, or {@link #EVERYTHING} if every reader needs it.
     * Nobody needs that of a FIX mark, and a crowd makes thousands a second.
     */
    public static void forEachOf(EventReader event, IntConsumer to) {
        if (event.kind == EventKind.ACTION) {
            to.accept(event.action.session);
            to.accept(ofInstrument(event.action.instrument));
        } else if (event.kind == EventKind.FILL) {
            to.accept(TRADES);
            to.accept(event.fill.makerSession);
            if (event.owner != EventReader.NO_OWNER) {
                to.accept(event.owner);
            }
        } else if (event.kind == EventKind.CONTROL && event.control instanceof Control.SetSessionValues set) {
            set.values().forEach(succession -> to.accept(succession.session()));
        } else {
            to.accept(event.kind == EventKind.CUT ? event.cut.order.session : EVERYTHING);
        }
    }

    /** Tells whether a reader of these topics wants an event's. */
    public static IntPredicate coveredBy(int[] topics) {
        var wanted = new IntHashSet(4 * topics.length);
        Arrays.stream(topics).forEach(wanted::add);
        if (wanted.contains(EVERYTHING)) {
            return topic -> true;
        }
        if (Arrays.stream(topics).noneMatch(Topic::isWiderThanASession)) {
            // Nearly all topics are unwanted, and a bit says so without a branch that the processor would guess wrong.
            var hashes = new long[(1 << HASH_BITS) / Long.SIZE];
            wanted.add(EVERYTHING);
            wanted.forEachInt(topic -> hashes[hash(topic) / Long.SIZE] |= 1L << hash(topic));
            return topic -> (hashes[hash(topic) / Long.SIZE] & 1L << hash(topic)) != 0 && wanted.contains(topic);
        }
        return topic -> topic == EVERYTHING
                || wanted.contains(topic)
                || (topic > 0 && wanted.contains(SessionKey.of(SessionKey.firm(topic), 0)));
    }

    private static int hash(int topic) {
        return (topic * 0x9E3779B9) >>> (Integer.SIZE - HASH_BITS);
    }

    public static int ofInstrument(int instrument) {
        return -instrument;
    }
}
