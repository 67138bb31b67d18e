package halyard.engine;

import halyard.engine.matcher.MatchedState;
import halyard.events.EventReader;
import halyard.history.OrderEnding;
import halyard.history.StoredAction;
import halyard.orders.AccountRisk;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;
import halyard.orders.Control;
import halyard.orders.EncodedLists;
import halyard.orders.FirmRequest;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.RejectCause;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.replication.Levels;
import halyard.replication.Replication;
import halyard.runtime.Link;
import halyard.shardprotocol.EventFanOut;
import halyard.shardprotocol.GuardRequest;
import halyard.shardprotocol.LinkFilter;
import halyard.shardprotocol.Ranking;
import halyard.shardprotocol.Resolution;
import halyard.shardprotocol.sbe.AmbiguousEncoder;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.CommandResultEncoder;
import halyard.shardprotocol.sbe.CreditEncoder;
import halyard.shardprotocol.sbe.DiskIsBusyEncoder;
import halyard.shardprotocol.sbe.EventsEncoder;
import halyard.shardprotocol.sbe.FilePartEncoder;
import halyard.shardprotocol.sbe.FilterDecoder;
import halyard.shardprotocol.sbe.FilteredEncoder;
import halyard.shardprotocol.sbe.FirstIdEncoder;
import halyard.shardprotocol.sbe.FreshEncoder;
import halyard.shardprotocol.sbe.GuardAnswerEncoder;
import halyard.shardprotocol.sbe.GuardedEncoder;
import halyard.shardprotocol.sbe.HistoryPageEncoder;
import halyard.shardprotocol.sbe.LaterGenerationEncoder;
import halyard.shardprotocol.sbe.LevelsEncoder;
import halyard.shardprotocol.sbe.MarketsEncoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.OpenAmongEncoder;
import halyard.shardprotocol.sbe.OrderStateEncoder;
import halyard.shardprotocol.sbe.OverrideStateEncoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.QueryFailedEncoder;
import halyard.shardprotocol.sbe.RanksEncoder;
import halyard.shardprotocol.sbe.RefusalEncoder;
import halyard.shardprotocol.sbe.RejectEncoder;
import halyard.shardprotocol.sbe.RepeatEncoder;
import halyard.shardprotocol.sbe.ReplicaStatusEncoder;
import halyard.shardprotocol.sbe.RiskStateEncoder;
import halyard.shardprotocol.sbe.RiskVerdictEncoder;
import halyard.shardprotocol.sbe.SessionsEncoder;
import halyard.shardprotocol.sbe.ShardRulesEncoder;
import halyard.shardprotocol.sbe.TripsEncoder;
import halyard.shardprotocol.sbe.UndecidedEncoder;
import halyard.shardprotocol.sbe.UnguardedEncoder;
import halyard.shardprotocol.sbe.ViewPageEncoder;
import halyard.shardprotocol.sbe.ViewStartEncoder;
import halyard.shardprotocol.sbe.ViewStatusesEncoder;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/** Encodes what a replica sends on one link. */
public final class Replies {
    private static final int ROOM_FOR_FIELDS = 96;
    private static final int MAX_REPEAT_PART = 64 << 10;
    private static final int MAX_BACKLOG_FOR_REPEATS = 32 << 20;

    private final Link link;
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final RejectEncoder reject = new RejectEncoder();
    private final CreditEncoder credit = new CreditEncoder();
    private final RepeatEncoder repeat = new RepeatEncoder();
    private final EventsEncoder events = new EventsEncoder();
    private final ReplicaStatusEncoder status = new ReplicaStatusEncoder();
    private final EventReader parts = new EventReader();
    private @Nullable LinkFilter linkFilter;

    public Replies(Link link) {
        this.link = link;
    }

    public boolean isBackedUp() {
        return link.backlog() > MAX_BACKLOG_FOR_REPEATS;
    }

    public void reject(long attempt, RejectCause cause) {
        reject.wrapAndApplyHeader(claim(0), 0, header).attempt(attempt).cause((short) cause.ordinal());
        link.commit(reject.limit());
    }

    public void laterGeneration(int session, long generation) {
        link.commit(new LaterGenerationEncoder()
                .wrapAndApplyHeader(claim(0), 0, header)
                .session(session)
                .generation(generation)
                .limit());
    }

    public void guarded(long connection, int graceMs) {
        link.commit(new GuardedEncoder()
                .wrapAndApplyHeader(claim(0), 0, header)
                .connection(connection)
                .graceMs(graceMs)
                .limit());
    }

    public void unguarded(long connection, long disconnect) {
        link.commit(new UnguardedEncoder()
                .wrapAndApplyHeader(claim(0), 0, header)
                .connection(connection)
                .disconnect(disconnect)
                .limit());
    }

    public void guardAnswer(GuardRequest request, int graceMs) {
        link.commit(new GuardAnswerEncoder()
                .wrapAndApplyHeader(claim(0), 0, header)
                .session(request.session())
                .request(request.number())
                .graceMs(graceMs)
                .limit());
    }

    /** With none, the request has failed. */
    public void ranks(long request, List<Ranking> given) {
        if (given.isEmpty()) {
            queryFailed(request);
            return;
        }
        byte[] bytes = EncodedLists.encode(given, Ranking::write);
        link.commit(new RanksEncoder()
                .wrapAndApplyHeader(claim(bytes.length), 0, header)
                .request(request)
                .putRankings(bytes, 0, bytes.length)
                .limit());
    }

    public void ambiguous(long attempt) {
        link.commit(new AmbiguousEncoder()
                .wrapAndApplyHeader(claim(0), 0, header)
                .attempt(attempt)
                .limit());
    }

    public void undecided(long attempt) {
        link.commit(new UndecidedEncoder()
                .wrapAndApplyHeader(claim(0), 0, header)
                .attempt(attempt)
                .limit());
    }

    public void diskIsBusy(long attempt) {
        link.commit(new DiskIsBusyEncoder()
                .wrapAndApplyHeader(claim(0), 0, header)
                .attempt(attempt)
                .limit());
    }

    public void openAmong(long request, DirectBuffer flags, int count) {
        link.commit(new OpenAmongEncoder()
                .wrapAndApplyHeader(claim(count), 0, header)
                .request(request)
                .putFlags(flags, 0, count)
                .limit());
    }

    public void credit(long orders, long urgent) {
        link.commit(credit.wrapAndApplyHeader(claim(0), 0, header)
                .orders(orders)
                .urgent(urgent)
                .limit());
    }

    public void repeat(long attempt, StoredAction first, long holder) {
        for (int from = 0, to; from < first.length; from = to) {
            to = first.length - from <= MAX_REPEAT_PART ? first.length : endOfPart(first, from);
            repeat.wrapAndApplyHeader(claim(to - from), 0, header)
                    .attempt(attempt)
                    .position(first.position)
                    .epoch(first.epoch)
                    .timeMicros(first.timeMicros)
                    .holder(holder)
                    .putEvents(first.events, from, to - from);
            link.commit(repeat.limit());
        }
    }

    /** From now on, events and pages of history hold only the groups of the link's topics. */
    public void filter(EventFanOut eventFanOut, FilterDecoder change) {
        LinkFilter own = linkFilter == null ? new LinkFilter(eventFanOut) : linkFilter;
        linkFilter = own;
        change.added().forEach(each -> own.add(each.topic()));
        change.removed().forEach(each -> own.remove(each.topic()));
        link.commit(new FilteredEncoder()
                .wrapAndApplyHeader(claim(0), 0, header)
                .version(change.version())
                .limit());
    }

    public void unfilter() {
        if (linkFilter != null) {
            linkFilter.leave();
            linkFilter = null;
        }
    }

    public boolean wantsNoTopic() {
        return linkFilter != null && linkFilter.isEmpty();
    }

    /** See {@link EventFanOut#hasOnlyTopicsFrom}. */
    public boolean hasOnlyTopicsFrom(long offset) {
        return linkFilter != null && linkFilter.eventFanOut.hasOnlyTopicsFrom(offset);
    }

    /** Of the {@link #recentEvents} that have just gone. */
    public boolean hasSentAnEventForAll() {
        return linkFilter == null || linkFilter.eventFanOut.hasEventForAll();
    }

    /** Sends blocks straight from the history's memory. Returns their span, or -1 if they are only on disk. */
    public int recentEvents(EventFanOut.RecentBlocks history, long offset, int maxLength) {
        if (linkFilter != null && !linkFilter.wantsEverything()) {
            int span = linkFilter.eventFanOut.load(history, offset, maxLength);
            if (span > 0) {
                beginEvents(offset, span);
                commitData(events, linkFilter.dealLive(events.buffer(), events.limit() + Integer.BYTES));
            }
            return span;
        }
        beginEvents(offset, maxLength);
        int length = history.read(offset, events.buffer(), events.limit() + Integer.BYTES, maxLength);
        if (length > 0) {
            commitData(events, length);
        }
        return length;
    }

    public void events(long offset, DirectBuffer blocks, int length) {
        commitBlocks(beginEvents(offset, length), offset, blocks, length);
    }

    public void status(
            Phase phase,
            Replication replication,
            Progress state,
            long openOrders,
            boolean hasGateway,
            long heardNs,
            long nowNs,
            long wallMicros,
            String note) {
        status.wrapAndApplyHeader(claim(ReplicaStatusEncoder.BLOCK_LENGTH + note.length() * 3), 0, header)
                .phase(phase)
                .epoch(replication.epoch())
                .position(state.position)
                .historyOffset(state.historyOffset)
                .lagBytes(replication.furthestEnd() - state.journalOffset)
                .openOrders(openOrders)
                .orderCapacity(replication.capacities().ordersOfShard())
                .diskRoomBytes(replication.capacities().orderRoomBytes())
                .handedOver(replication.hasHandedOver() ? Bool.YES : Bool.NO)
                .silenceNs(nowNs - heardNs)
                .clockNs(nowNs)
                .directoryVersion(state.directoryVersion)
                .timeMicros(wallMicros)
                .pledgedTo(oneMoreThan(replication.pledges().pledgedTo()))
                .holdsPledgeOf(oneMoreThan(replication.pledges().holdsPledgeOf()))
                .unorderedIds(state.unorderedIds)
                .diskLookups(state.diskLookups)
                .missedCloses(state.missedCloses)
                .trailsWholeFrom(state.trailsWholeFrom)
                .featureLevel((short) state.featureLevel)
                .callsForGateways(replication.isWarming() || !hasGateway ? Bool.YES : Bool.NO)
                .lacksIndex(state.hasWholeIndex ? Bool.NO : Bool.YES)
                .counts(replication.counts() ? Bool.YES : Bool.NO)
                .tenancy(replication.tenancies().own());
        for (int site = 0; site < Site.COUNT; site++) {
            status.tenancies(site, replication.tenancies().latest().get(site));
        }
        status.note(note);
        link.commit(status.limit());
    }

    public void historyPage(long request, long offset, DirectBuffer blocks, int length) {
        var page = new HistoryPageEncoder()
                .wrapAndApplyHeader(claim(length), 0, header)
                .request(request)
                .historyOffset(offset);
        commitBlocks(page, offset, blocks, length);
    }

    public void excerpts(long request, long offset, DirectBuffer blocks, int length) {
        link.commit(new HistoryPageEncoder()
                .wrapAndApplyHeader(claim(length), 0, header)
                .request(request)
                .historyOffset(offset)
                .putBlocks(blocks, 0, length)
                .limit());
    }

    public void firstId(long request, long position, Resolution resolution, ClientId id) {
        var bytes = new ExpandableArrayBuffer();
        var out = new ByteWriter().wrap(bytes, 0);
        if (resolution.hasFirstId()) {
            id.write(out);
        }
        link.commit(new FirstIdEncoder()
                .wrapAndApplyHeader(claim(out.offset()), 0, header)
                .request(request)
                .position(position)
                .resolution((short) resolution.ordinal())
                .putClientId(bytes, 0, out.offset())
                .limit());
    }

    public void openOrder(long request, long position, OpenOrder order) {
        var bytes = new ExpandableArrayBuffer();
        var out = new ByteWriter().wrap(bytes, 0);
        order.write(out);
        link.commit(orderState(request, position, OrderStatus.OPEN, order.orderId, order.filledQuantity)
                .putOpenOrder(bytes, 0, out.offset())
                .limit());
    }

    public void endedOrder(long request, long position, ClientId firstId, OrderEnding ending, boolean isForBust) {
        var bytes = new ExpandableArrayBuffer();
        var out = new ByteWriter().wrap(bytes, 0);
        ending.value.write(out);
        if ((isForBust || ending.hasExpired) && ending.cancelledQuantity != OpenOrder.UNDESCRIBED) {
            (ending.latestId.isEmpty() ? firstId : ending.latestId).write(out);
            out.writeVarLong(ending.price);
            out.writeVarLong(ending.cancelledQuantity);
            if (ending.hasExpired) {
                out.writeByte(1);
            }
        } else if (!ending.latestId.isEmpty()) {
            ending.latestId.write(out);
        }
        link.commit(orderState(request, position, ending.status, ending.orderId, ending.filledQuantity)
                .mayBeUnindexed(ending.mayBeUnindexed ? Bool.YES : Bool.NO)
                .putOpenOrder(bytes, 0, out.offset())
                .limit());
    }

    public void viewStart(long request, MatchedState state, DirectBuffer sequences, int length) {
        link.commit(new ViewStartEncoder()
                .wrapAndApplyHeader(claim(length), 0, header)
                .request(request)
                .position(state.position)
                .historyOffset(state.historyOffset)
                .putSequences(sequences, 0, length)
                .limit());
    }

    public void viewStatuses(long request, DirectBuffer statuses, int length) {
        link.commit(new ViewStatusesEncoder()
                .wrapAndApplyHeader(claim(length), 0, header)
                .request(request)
                .putStatuses(statuses, 0, length)
                .limit());
    }

    public void viewPage(long request, byte[] orders, boolean last) {
        link.commit(new ViewPageEncoder()
                .wrapAndApplyHeader(claim(orders.length), 0, header)
                .request(request)
                .last(last ? Bool.YES : Bool.NO)
                .putOrders(orders, 0, orders.length)
                .limit());
    }

    public void fresh(long request, long position) {
        link.commit(new FreshEncoder()
                .wrapAndApplyHeader(claim(0), 0, header)
                .request(request)
                .position(position)
                .limit());
    }

    public void firmVerdict(long request, FirmRequest.Verdict verdict) {
        link.commit(new RiskVerdictEncoder()
                .wrapAndApplyHeader(claim(0), 0, header)
                .request(request)
                .verdict((short) verdict.ordinal())
                .limit());
    }

    public void risk(long request, AccountRisk risk) {
        byte[] bytes = EncodedLists.encode(List.of(risk), AccountRisk::write);
        link.commit(new RiskStateEncoder()
                .wrapAndApplyHeader(claim(bytes.length), 0, header)
                .request(request)
                .putRisk(bytes, 0, bytes.length)
                .limit());
    }

    public void trips(long request, long position, List<Control> stored) {
        byte[] bytes = EncodedLists.encode(stored, Control::write);
        link.commit(new TripsEncoder()
                .wrapAndApplyHeader(claim(bytes.length), 0, header)
                .request(request)
                .position(position)
                .putControls(bytes, 0, bytes.length)
                .limit());
    }

    public void markets(byte[] statuses) {
        link.commit(new MarketsEncoder()
                .wrapAndApplyHeader(claim(statuses.length), 0, header)
                .putStatuses(statuses, 0, statuses.length)
                .limit());
    }

    public void sessions(long request, byte[] records) {
        link.commit(new SessionsEncoder()
                .wrapAndApplyHeader(claim(records.length), 0, header)
                .request(request)
                .putRecords(records, 0, records.length)
                .limit());
    }

    public void queryFailed(long request) {
        link.commit(new QueryFailedEncoder()
                .wrapAndApplyHeader(claim(0), 0, header)
                .request(request)
                .limit());
    }

    public void filePart(long fileLength, byte[] bytes, int length) {
        link.commit(new FilePartEncoder()
                .wrapAndApplyHeader(claim(length), 0, header)
                .fileLength(fileLength)
                .putBytes(bytes, 0, length)
                .limit());
    }

    public void rules(
            long position, int lastRetiredInstrument, long omittedHash, long definitionsHash, List<Setting> settings) {
        byte[] bytes = Setting.encode(settings);
        link.commit(new ShardRulesEncoder()
                .wrapAndApplyHeader(claim(bytes.length), 0, header)
                .position(position)
                .lastRetiredInstrument(lastRetiredInstrument)
                .omittedHash(omittedHash)
                .definitionsHash(definitionsHash)
                .putSettings(bytes, 0, bytes.length)
                .limit());
    }

    /** Answers an operator's command, which was accepted if there is no objection. */
    private static short oneMoreThan(@Nullable Site site) {
        return (short) (site == null ? 0 : site.ordinal() + 1);
    }

    public void commandResult(@Nullable String objection) {
        answerCommand(objection == null, false, objection == null ? "" : objection);
    }

    public void otherFiles(String nodes) {
        answerCommand(true, false, nodes);
    }

    public void commandInDoubt(String why) {
        answerCommand(false, true, why);
    }

    public void levels(Levels levels) {
        link.commit(new LevelsEncoder()
                .wrapAndApplyHeader(claim(0), 0, header)
                .inForce(levels.inForce())
                .oldestGateway(levels.oldestGateway())
                .limit());
    }

    public void overrideState(int forcedEpoch, boolean pending, int promised, List<String> unreachedKeepers) {
        String names = String.join(" ", unreachedKeepers);
        link.commit(new OverrideStateEncoder()
                .wrapAndApplyHeader(claim(names.length()), 0, header)
                .forcedEpoch(forcedEpoch)
                .promised(promised)
                .pending(pending ? Bool.YES : Bool.NO)
                .unreachedKeepers(names)
                .limit());
    }

    private void answerCommand(boolean accepted, boolean inDoubt, String message) {
        link.commit(new CommandResultEncoder()
                .wrapAndApplyHeader(claim(message.length() * 3), 0, header)
                .accepted(accepted ? Bool.YES : Bool.NO)
                .inDoubt(inDoubt ? Bool.YES : Bool.NO)
                .message(message)
                .limit());
    }

    void refuseAndClose(String reason) {
        link.commit(new RefusalEncoder()
                .wrapAndApplyHeader(claim(reason.length() * 3), 0, header)
                .reason(reason)
                .limit());
        link.close();
    }

    /** Ends a message whose last field is blocks. */
    private EventsEncoder beginEvents(long offset, int maxLength) {
        return events.wrapAndApplyHeader(claim(maxLength), 0, header).historyOffset(offset);
    }

    private void commitBlocks(MessageEncoderFlyweight message, long offset, DirectBuffer blocks, int length) {
        if (linkFilter != null && !linkFilter.wantsEverything()) {
            linkFilter.eventFanOut.load(offset, blocks, 0, length);
            commitExcerpts(linkFilter, message);
        } else {
            message.buffer().putBytes(message.limit() + Integer.BYTES, blocks, 0, length);
            commitData(message, length);
        }
    }

    private void commitExcerpts(LinkFilter to, MessageEncoderFlyweight message) {
        commitData(message, to.eventFanOut.deal(to.bit, message.buffer(), message.limit() + Integer.BYTES));
    }

    /** Ends a message whose last field was written in place, behind its length. */
    private void commitData(MessageEncoderFlyweight message, int length) {
        message.buffer().putInt(message.limit(), length);
        link.commit(message.limit() + Integer.BYTES + length);
    }

    private OrderStateEncoder orderState(long request, long position, OrderStatus state, long orderId, long filled) {
        return new OrderStateEncoder()
                .wrapAndApplyHeader(claim(OpenOrder.MAX_ENCODED_LENGTH), 0, header)
                .request(request)
                .position(position)
                .state((short) state.ordinal())
                .orderId(orderId)
                .filledQuantity(filled)
                .mayBeUnindexed(Bool.NO);
    }

    private int endOfPart(StoredAction first, int from) {
        parts.wrapEvents(first.events, from, first.length - from, first.position);
        boolean more = true;
        while (more && parts.offset() - from < MAX_REPEAT_PART) {
            more = parts.next();
        }
        return parts.offset();
    }

    private MutableDirectBuffer claim(int payload) {
        return link.claim(ROOM_FOR_FIELDS + payload);
    }
}
