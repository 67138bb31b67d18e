package halyard.engine.matcher;

import halyard.engine.RelayedLink;
import halyard.engine.Replies;
import halyard.engine.Request;
import halyard.engine.catchup.CheckpointSender;
import halyard.engine.catchup.IndexSender;
import halyard.engine.checkpoint.Checkpoints;
import halyard.engine.sequencer.InboundLink;
import halyard.shardprotocol.EventFanOut;
import halyard.shardprotocol.sbe.CopyCheckpointDecoder;
import halyard.shardprotocol.sbe.CopyHistoryDecoder;
import halyard.shardprotocol.sbe.CopyIndexDecoder;
import halyard.shardprotocol.sbe.EndQueryDecoder;
import halyard.shardprotocol.sbe.FilterDecoder;
import halyard.shardprotocol.sbe.FindTimeDecoder;
import halyard.shardprotocol.sbe.FollowDecoder;
import halyard.shardprotocol.sbe.NextPageDecoder;
import halyard.shardprotocol.sbe.QueryMarketsDecoder;
import halyard.shardprotocol.sbe.QueryOpenDecoder;
import halyard.shardprotocol.sbe.QueryOrderDecoder;
import halyard.shardprotocol.sbe.QueryOrdersDecoder;
import halyard.shardprotocol.sbe.QueryRiskDecoder;
import halyard.shardprotocol.sbe.QueryRulesDecoder;
import halyard.shardprotocol.sbe.QuerySessionsDecoder;
import halyard.shardprotocol.sbe.QueryTripsDecoder;
import halyard.shardprotocol.sbe.ReadExcerptsDecoder;
import halyard.shardprotocol.sbe.ReadHistoryDecoder;
import halyard.shardprotocol.sbe.UnfollowDecoder;
import org.agrona.DirectBuffer;

/** The matcher's side of an {@link InboundLink}: its stream of events, its queries, and any file that it is copying. */
final class Follower {
    final Replies replies;

    private final MatcherParts parts;
    private final EventFanOut eventFanOut;
    private final RelayedLink link;
    private final EventStream events;
    private final Queries queries;
    private final CheckpointSender checkpoint;
    private final IndexSender index;
    private final Request request = new Request();
    private boolean copiesCheckpoint;
    private boolean knowsRules;

    Follower(
            MatcherParts parts,
            Checkpoints checkpoints,
            EventFanOut eventFanOut,
            ExcerptReads excerptReads,
            CatchUpTurns<EventStream> catchUpTurns,
            RelayedLink link) {
        this.parts = parts;
        this.eventFanOut = eventFanOut;
        this.link = link;
        replies = new Replies(link);
        queries = new Queries(parts, excerptReads, replies);
        events = new EventStream(parts.history(), link, replies, queries, catchUpTurns);
        checkpoint = new CheckpointSender(parts, checkpoints, replies);
        index = new IndexSender(parts, replies);
    }

    /** The journal offset that a peer will need once it has the checkpoint that it is copying. */
    long neededFrom() {
        return checkpoint.journalOffset();
    }

    /** Its {@link InboundLink} has checked that the link's role may ask this. */
    void onRequest(DirectBuffer frame) {
        link.onRequestRead(frame.capacity());
        events.endRest();
        try {
            if (link.isOpen()) {
                serve(request.wrap(frame));
            }
        } catch (RuntimeException e) {
            Request.refuse(e, replies, parts.loop());
        }
    }

    /** Whether it needs {@link #publish} and {@link #work}. Only a request makes it so. */
    boolean isBusy() {
        return events.isRunning() || queries.hasUnfinished() || copiesCheckpoint;
    }

    /** Until then, unless the rules change or an event is for all, it needs neither. Ask just after a {@link #publish}. */
    long restsUntilNs() {
        return knowsRules && !copiesCheckpoint && !queries.hasUnfinished() ? events.restsUntilNs() : 0;
    }

    /** Sends new events. Returns the next deadline. */
    long publish(long nowNs, boolean serving) {
        knowsRules = serving && queries.publishRules();
        return serving || (events.isCopy() && !parts.sequencer().isDiverged()) ? events.work(nowNs) : Long.MAX_VALUE;
    }

    /** Does what is off the ack path. Returns whether more could be done at once. */
    boolean work(long nowNs) {
        checkpoint.work();
        return queries.work(nowNs);
    }

    void close() {
        replies.unfilter();
        queries.close();
        checkpoint.close();
        index.close();
    }

    private void serve(int templateId) {
        switch (templateId) {
            case FollowDecoder.TEMPLATE_ID -> {
                FollowDecoder follow = request.as(new FollowDecoder());
                events.follow(follow.historyOffset());
                queries.watchRules(follow.knownDefinitions());
            }
            case UnfollowDecoder.TEMPLATE_ID -> {
                events.stop();
                replies.unfilter();
            }
            case FilterDecoder.TEMPLATE_ID -> replies.filter(eventFanOut, request.as(new FilterDecoder()));
            case QueryRulesDecoder.TEMPLATE_ID -> queries.queryRules();

            case QueryMarketsDecoder.TEMPLATE_ID -> queries.queryMarkets(request.rest());
            case QueryOpenDecoder.TEMPLATE_ID ->
                queries.queryOpen(request.as(new QueryOpenDecoder()).request(), request.rest());
            case QueryRiskDecoder.TEMPLATE_ID -> queries.queryRisk(request.as(new QueryRiskDecoder()));
            case QueryTripsDecoder.TEMPLATE_ID -> queries.queryTrips(request.as(new QueryTripsDecoder()));
            case QuerySessionsDecoder.TEMPLATE_ID ->
                queries.querySessions(request.as(new QuerySessionsDecoder()).request(), request.rest());
            case ReadHistoryDecoder.TEMPLATE_ID -> queries.readHistory(request.as(new ReadHistoryDecoder()));
            case FindTimeDecoder.TEMPLATE_ID -> queries.findTime(request.as(new FindTimeDecoder()));
            case ReadExcerptsDecoder.TEMPLATE_ID ->
                queries.readExcerpts(request.as(new ReadExcerptsDecoder()), request.rest());
            case QueryOrdersDecoder.TEMPLATE_ID -> queries.openView(request.as(new QueryOrdersDecoder()));
            case NextPageDecoder.TEMPLATE_ID ->
                queries.nextPage(request.as(new NextPageDecoder()).request());
            case EndQueryDecoder.TEMPLATE_ID ->
                queries.endView(request.as(new EndQueryDecoder()).request());
            case QueryOrderDecoder.TEMPLATE_ID -> {
                QueryOrderDecoder query = request.as(new QueryOrderDecoder());
                queries.queryOrder(query.request(), query.account(), query.instrument(), request.rest());
            }
            case CopyCheckpointDecoder.TEMPLATE_ID -> {
                copiesCheckpoint = true;
                checkpoint.sendUpTo(request.as(new CopyCheckpointDecoder()).upTo());
            }
            case CopyIndexDecoder.TEMPLATE_ID -> index.onRequest(request.as(new CopyIndexDecoder()));
            case CopyHistoryDecoder.TEMPLATE_ID -> {
                CopyHistoryDecoder copy = request.as(new CopyHistoryDecoder());
                events.copy(copy.historyOffset(), copy.upTo());
            }
            default -> request.requireOfLaterRelease();
        }
    }
}
