package halyard.adapter;

import halyard.orders.Action;
import halyard.venue.Instrument;
import java.util.List;

/** What one connection of the warm-up says. Each character is a byte. Its answers are only counted. */
public interface WarmUpScript {
    /** Each goes once the one before it has had an answer. */
    List<String> greetings();

    String request(Action action, Instrument instrument, boolean resubmission);

    /** Every answer to a request has this. */
    String markOfAnswers();

    /** Whether it is answered at once by a gateway that reaches no shard. */
    boolean playsWithoutShards();
}
