package halyard.engine;

import halyard.orders.MalformedDataException;
import halyard.shardprotocol.Topic;
import org.agrona.collections.IntHashSet;

/** One link's place at a {@link Dealer}, and the topics that it wants. */
final class Seat {
    /** More than a gateway's sessions, all firms and all instruments together. */
    private static final int MAX_TOPICS = 1_100_000;

    final Dealer dealer;
    final long bit;

    private final IntHashSet topics = new IntHashSet();

    Seat(Dealer first) {
        dealer = first.withRoom();
        bit = dealer.takeSeat();
    }

    void add(int topic) {
        if (topics.size() == MAX_TOPICS) {
            throw new MalformedDataException("a link may want " + MAX_TOPICS + " topics at most");
        }
        topics.add(topic);
        dealer.want(bit, topic, true);
    }

    void remove(int topic) {
        topics.remove(topic);
        dealer.want(bit, topic, false);
    }

    boolean wantsEverything() {
        return topics.contains(Topic.EVERYTHING);
    }

    void leave() {
        topics.forEachInt(topic -> dealer.want(bit, topic, false));
        dealer.leave(bit);
    }
}
