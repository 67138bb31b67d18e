package halyard.engine.matcher;

import halyard.orders.MalformedDataException;
import halyard.shardprotocol.Topic;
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

    public void add(int topic) {
        if (topics.size() == MAX_TOPICS) {
            throw new MalformedDataException("a link may want " + MAX_TOPICS + " topics at most");
        }
        topics.add(topic);
        eventFanOut.want(bit, topic, true);
    }

    public void remove(int topic) {
        topics.remove(topic);
        eventFanOut.want(bit, topic, false);
    }

    public boolean wantsEverything() {
        return topics.contains(Topic.EVERYTHING);
    }

    public void leave() {
        topics.forEachInt(topic -> eventFanOut.want(bit, topic, false));
        eventFanOut.leave(bit);
    }
}
