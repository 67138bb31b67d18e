package halyard.shardprotocol;

import halyard.orders.MalformedDataException;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.IntHashSet;

/** One link's place at a {@link EventFanOut}, and the topics that it wants. */
public final class LinkFilter {
    /** More than a gateway's sessions, all firms and all instruments together. */
    private static final int MAX_TOPICS = 1_100_000;

    public final EventFanOut eventFanOut;
    public final long bit;

    private final IntHashSet topics = new IntHashSet();

    public LinkFilter(EventFanOut first) {
        eventFanOut = first.withRoom();
        bit = eventFanOut.takeSeat();
    }

    /** Returns whether the topic is new. */
    public boolean add(int topic) {
        if (topics.size() == MAX_TOPICS) {
            throw new MalformedDataException("a link may want " + MAX_TOPICS + " topics at most");
        }
        eventFanOut.want(bit, topic, true);
        return topics.add(topic);
    }

    /** Returns whether it had the topic. */
    public boolean remove(int topic) {
        eventFanOut.want(bit, topic, false);
        return topics.remove(topic);
    }

    /** Writes its excerpts of the piece that is loaded, which must be some of the history's own blocks. Returns their length. */
    public int dealLive(MutableDirectBuffer into, int at) {
        return isEmpty() ? eventFanOut.dealNothing(bit, into, at) : eventFanOut.deal(bit, into, at);
    }

    public boolean isEmpty() {
        return topics.isEmpty();
    }

    public boolean wantsEverything() {
        return topics.contains(Topic.EVERYTHING);
    }

    public void leave() {
        topics.forEachInt(topic -> eventFanOut.want(bit, topic, false));
        eventFanOut.leave(bit);
    }
}
