package halyard.engine;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** How far the matcher has come, as it tells the sequencer. Mutable and reused. */
public final class Progress {
    public static final int ENCODED_LENGTH = 18 * Long.BYTES;

    /** The end of the last batch that was matched. */
    public long journalOffset;

    public long position;
    public long historyOffset;
    /** Whether the history has all that was matched. */
    public boolean hasWholeHistory;
    /** Whether the ID index is neither being loaded nor rebuilt. */
    public boolean hasWholeIndex;
    /** The older events that an emptied replica has yet to fetch. */
    public long missingBytes;
    /** Where a restart would begin to replay. */
    public long replayFrom;
    /** What a peer will need of the journal once it has the checkpoint that it is copying. */
    public long neededByCopiesFrom;
    /** No instrument from this one up has had an action. */
    public int instrumentLimit;

    public int directoryVersion;
    public int featureLevel;

    // As the history counts them.
    public long unorderedIds;
    public long diskLookups;

    // Of all the questions that it was sent.
    public long questionsSeen;
    public long questionsEnded;

    /** The steps and fills of uncrosses and triggered stops since the start. It grows amid a group too. */
    public long venueWork;

    public long missedCloses;
    public long trailsWholeFrom = Long.MAX_VALUE;

    public void write(MutableDirectBuffer out) {
        out.putLong(0, journalOffset);
        out.putLong(8, position);
        out.putLong(16, historyOffset);
        out.putLong(24, hasWholeHistory ? 1 : 0);
        out.putLong(32, replayFrom);
        out.putLong(40, neededByCopiesFrom);
        out.putLong(48, instrumentLimit);
        out.putLong(56, questionsSeen);
        out.putLong(64, questionsEnded);
        out.putLong(72, missingBytes);
        out.putLong(80, hasWholeIndex ? 1 : 0);
        out.putLong(88, directoryVersion);
        out.putLong(96, unorderedIds);
        out.putLong(104, diskLookups);
        out.putLong(112, venueWork);
        out.putLong(120, missedCloses);
        out.putLong(128, trailsWholeFrom);
        out.putLong(136, featureLevel);
    }

    public void read(DirectBuffer in) {
        journalOffset = in.getLong(0);
        position = in.getLong(8);
        historyOffset = in.getLong(16);
        hasWholeHistory = in.getLong(24) != 0;
        replayFrom = in.getLong(32);
        neededByCopiesFrom = in.getLong(40);
        instrumentLimit = (int) in.getLong(48);
        questionsSeen = in.getLong(56);
        questionsEnded = in.getLong(64);
        missingBytes = in.getLong(72);
        hasWholeIndex = in.getLong(80) != 0;
        directoryVersion = (int) in.getLong(88);
        unorderedIds = in.getLong(96);
        diskLookups = in.getLong(104);
        venueWork = in.getLong(112);
        missedCloses = in.getLong(120);
        trailsWholeFrom = in.getLong(128);
        featureLevel = (int) in.getLong(136);
    }
}
