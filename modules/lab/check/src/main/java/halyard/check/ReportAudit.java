package halyard.check;

import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** Follows one client's private reports, through all its connections: no gap, no repeat, and in order. */
final class ReportAudit {
    /** What a logon asked for on one shard. */
    record Cursor(int shard, long position, long reportNumber) {}

    private static final long NOT_STARTED = -1;

    /** The rank of a cut, which may come anywhere after the ack. */
    private static final long ANY_RANK = -1;

    private static final class Stream {
        long highestNumber;
        long coveredAfter = NOT_STARTED;
        long coveredThrough;
        // The rest hold for the present connection.
        long lastNumber;
        long lowestPosition;
        int lastInstrument;
        long lastSequence;
        long lastRank;
        int repeatFillsDue;
        int repeatFillsSeen;
        long repeatSeenAt;
    }

    final Coverage.Session session;
    private final Evidence evidence;
    private final Int2ObjectHashMap<Stream> streams = new Int2ObjectHashMap<>();

    ReportAudit(Evidence evidence, Coverage.Session session) {
        this.evidence = evidence;
        this.session = session;
    }

    void onLogon(List<Cursor> cursors) {
        for (Stream stream : streams.values()) {
            stream.lastNumber = 0;
            stream.lowestPosition = 0;
            stream.lastInstrument = 0;
            stream.repeatFillsDue = 0;
            stream.repeatFillsSeen = 0;
        }
        for (Cursor cursor : cursors) {
            Stream stream = stream(cursor.shard);
            stream.lastNumber = cursor.reportNumber;
            stream.lowestPosition = cursor.position + 1;
        }
    }

    void onAck(int shard, long number, SeenAck ack) {
        Stream stream = stream(shard);
        if (ack.repeat) {
            requireRepeatFills(shard, stream, ack.seenAt);
            stream.repeatFillsDue = ack.fillCount;
            stream.repeatFillsSeen = 0;
            stream.repeatSeenAt = ack.seenAt;
        } else {
            onReport(stream, number, ack, ack.form == SeenAck.Form.CUT ? ANY_RANK : 0);
        }
    }

    void onFill(int shard, long number, SeenFill fill) {
        Stream stream = stream(shard);
        if (!fill.repeat) {
            onReport(stream, number, fill, 1 + 2L * fill.index + (fill.maker ? 1 : 0));
        } else if (fill.maker || fill.index != stream.repeatFillsSeen++ || fill.index >= stream.repeatFillsDue) {
            evidence.findings.report(Promise.IDEMPOTENT, fill, "is not the next fill of the last repeated ack");
        }
    }

    void onHeartbeat(int shard, long position, long number, long now) {
        Stream stream = stream(shard);
        if (stream.highestNumber > 0 && number > stream.highestNumber) {
            evidence.findings.report(
                    Promise.ORDERED,
                    now,
                    "a heartbeat says that session " + session.number() + " has had report " + number + " of shard "
                            + shard + ", but the last to arrive was " + stream.highestNumber);
        }
        if (now - stream.repeatSeenAt > evidence.settings.answerLimit().toNanos() / 1000) {
            requireRepeatFills(shard, stream, now);
        }
        stream.highestNumber = Math.max(stream.highestNumber, number);
        if (position >= 0) {
            cover(stream, position, position);
            if (position >= stream.lowestPosition) {
                stream.lowestPosition = position + 1;
                stream.lastInstrument = 0;
            }
        }
    }

    /** Ends the streams. Any later report starts them afresh. */
    void finish() {
        streams.forEachInt((shard, stream) -> {
            if (stream.coveredAfter != NOT_STARTED) {
                evidence.coverage.add(session, shard, stream.coveredAfter, stream.coveredThrough);
            }
        });
        streams.clear();
    }

    /** {@code rank} orders the reports of one action: the ack, then for each fill the taker's and the maker's. */
    private void onReport(Stream stream, long number, Sighting report, long rank) {
        Stamp stamp = report.stamp;
        boolean sameGroup = stamp.position == stream.lowestPosition && stamp.instrument == stream.lastInstrument;
        boolean sameAction = sameGroup && stamp.sequence == stream.lastSequence;
        boolean isPassed = sameAction
                ? rank != ANY_RANK && rank <= stream.lastRank
                : sameGroup && stamp.sequence < stream.lastSequence;
        if (stream.highestNumber > 0 && number > stream.highestNumber + 1) {
            fault(report, number, "the reports after " + stream.highestNumber + " have not arrived");
        } else if (number < 1 || (stream.lastNumber > 0 && number != stream.lastNumber + 1)) {
            fault(report, number, "it follows report " + stream.lastNumber);
        } else if (stamp.position < stream.lowestPosition || isPassed) {
            fault(report, number, "the stream had already passed it, at position " + stream.lowestPosition);
        }
        stream.highestNumber = Math.max(stream.highestNumber, number);
        stream.lastNumber = number;
        stream.lowestPosition = stamp.position;
        stream.lastInstrument = stamp.instrument;
        stream.lastSequence = stamp.sequence;
        stream.lastRank = rank != ANY_RANK ? rank : sameAction ? stream.lastRank : 0;
        cover(stream, stamp.position, stamp.position - 1);
    }

    private static void cover(Stream stream, long startingAfter, long through) {
        if (stream.coveredAfter == NOT_STARTED) {
            stream.coveredAfter = startingAfter;
        }
        stream.coveredThrough = Math.max(stream.coveredThrough, through);
    }

    private void requireRepeatFills(int shard, Stream stream, long now) {
        if (stream.repeatFillsSeen < stream.repeatFillsDue) {
            evidence.findings.report(
                    Promise.IDEMPOTENT,
                    now,
                    "a repeated ack to session " + session.number() + " from shard " + shard + " came with "
                            + stream.repeatFillsSeen + " of its " + stream.repeatFillsDue + " fills");
            stream.repeatFillsSeen = stream.repeatFillsDue;
        }
    }

    private void fault(Sighting report, long number, String fault) {
        evidence.findings.report(
                Promise.ORDERED, report, "is report " + number + " of session " + session.number() + ", but " + fault);
    }

    private Stream stream(int shard) {
        return streams.computeIfAbsent(shard, (int unused) -> new Stream());
    }
}
