package halyard.engine;

import halyard.engine.matcher.SequencerView;
import halyard.engine.sequencer.MatcherView;
import halyard.runtime.Loop;
import halyard.runtime.Mailbox;

/**
 * The mailboxes between a replica's two threads, and their tags. {@link MatcherView} is the sequencer's end of them, and
 * {@link SequencerView} the matcher's.
 */
public final class Crossing {
    /** To the matcher: a journal offset, and then a run of final batches from there. */
    public static final int BATCH = 0;
    /** To the matcher: a {@link Question}. */
    public static final int QUESTION = 1;
    /** To the sequencer: a ticket, and the states of an attempt's own ID and of the one that it names. If the second is pending, the matcher has given up. */
    public static final int ANSWER = 2;
    /** To the sequencer: its {@link Progress}. */
    public static final int PROGRESS = 3;
    /** To the sequencer: the ticket of a cancel that names no open order, and whose answer needs the disk. */
    public static final int SET_ASIDE = 4;
    /** To the sequencer: a ticket, and what that attempt's reference and root mean. */
    public static final int MEANINGS = 5;
    /** Either way, this tag or a higher one is a {@link RelayedLink}'s, on one of its frames. */
    public static final int FIRST_LINK = 6;

    /** Apart from the requests, because matching may have to wait while they go on. */
    public final Mailbox batches;

    public final Mailbox requests;
    public final Mailbox news;

    Crossing(int chunkBytes) {
        batches = new Mailbox(chunkBytes);
        requests = new Mailbox(chunkBytes);
        news = new Mailbox(chunkBytes);
    }

    void connect(Loop sequencer, Loop matcher) {
        batches.deliverTo(matcher);
        requests.deliverTo(matcher);
        news.deliverTo(sequencer);
    }
}
