package halyard.gateway;

import halyard.book.resting.OrderFilter;
import halyard.book.resting.OrderView;
import halyard.fakeruntime.FakeLoop;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;
import halyard.orders.EncodedLists;
import halyard.orders.FeatureLevel;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.RejectCause;
import halyard.orders.SessionRecord;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Duty;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.shardprotocol.EventFanOut;
import halyard.shardprotocol.GuardRequest;
import halyard.shardprotocol.LinkFilter;
import halyard.shardprotocol.PresenceEntry;
import halyard.shardprotocol.Ranking;
import halyard.shardprotocol.SessionWrite;
import halyard.shardprotocol.SubmitEntry;
import halyard.shardprotocol.sbe.AskGuardsDecoder;
import halyard.shardprotocol.sbe.AskRanksDecoder;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.ChangeSessionsDecoder;
import halyard.shardprotocol.sbe.CreditEncoder;
import halyard.shardprotocol.sbe.DefineDecoder;
import halyard.shardprotocol.sbe.DiskIsBusyEncoder;
import halyard.shardprotocol.sbe.EventsEncoder;
import halyard.shardprotocol.sbe.FilterDecoder;
import halyard.shardprotocol.sbe.FilteredEncoder;
import halyard.shardprotocol.sbe.FollowDecoder;
import halyard.shardprotocol.sbe.FreshEncoder;
import halyard.shardprotocol.sbe.HelloDecoder;
import halyard.shardprotocol.sbe.HistoryPageEncoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.NextPageDecoder;
import halyard.shardprotocol.sbe.OpenAmongEncoder;
import halyard.shardprotocol.sbe.OrderStateEncoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.PingDecoder;
import halyard.shardprotocol.sbe.PresenceDecoder;
import halyard.shardprotocol.sbe.QueryFailedEncoder;
import halyard.shardprotocol.sbe.QueryFreshDecoder;
import halyard.shardprotocol.sbe.QueryOpenDecoder;
import halyard.shardprotocol.sbe.QueryOrderDecoder;
import halyard.shardprotocol.sbe.QueryOrdersDecoder;
import halyard.shardprotocol.sbe.QuerySessionsDecoder;
import halyard.shardprotocol.sbe.RanksEncoder;
import halyard.shardprotocol.sbe.ReadExcerptsDecoder;
import halyard.shardprotocol.sbe.ReadHistoryDecoder;
import halyard.shardprotocol.sbe.RejectEncoder;
import halyard.shardprotocol.sbe.RepeatEncoder;
import halyard.shardprotocol.sbe.ReplicaStatusEncoder;
import halyard.shardprotocol.sbe.SessionsEncoder;
import halyard.shardprotocol.sbe.ShardRulesEncoder;
import halyard.shardprotocol.sbe.SubmitMassCancelDecoder;
import halyard.shardprotocol.sbe.SubmitsDecoder;
import halyard.shardprotocol.sbe.UndecidedEncoder;
import halyard.shardprotocol.sbe.UnfollowDecoder;
import halyard.shardprotocol.sbe.ViewPageEncoder;
import halyard.shardprotocol.sbe.ViewStartEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Speaks the shard protocol, and does what a test's fields say. */
final class ScriptedReplica implements Duty {
    private static final int PAGE_BYTES = 16 << 10;
    private static final int ORDERS_PER_PAGE = 600;

    /** An attempt as it came. Its content is all that its sender said, but for its time and the mark of a resubmission. */
    record Entry(long number, String content) {
        boolean isFromRing() {
            return number >= 1L << 62;
        }
    }

    final List<Entry> entries = new ArrayList<>();
    final Site site;
    final FakeLoop loop;
    /** Each attempt that came, as its client ID and epoch. */
    final List<String> attempts = new ArrayList<>();
    /** As they came, for a test that has them sequenced after all. */
    final List<Action> swallowed = new ArrayList<>();
    /** It matches nothing more, and learns of no new epoch. */
    boolean stalled;
    /** It loses attempts without a word. */
    boolean swallowing;
    /** It says that it leads, and turns every attempt away. */
    @Nullable
    RejectCause rejecting;
    /** How many requests for pages it will fail. */
    int failures;
    /** It fails every request for history that starts before this position. */
    long unreadableBefore;
    /** How far its fresh positions lie past its answers, as if another replica had given them. */
    int confirmsAhead;

    /** No peer confirms its fresh positions. */
    boolean isAlone;
    /** What its status says. */
    boolean lacksIndex;

    final List<PresenceEntry> presenceLog = new ArrayList<>();

    /** What its frames' headers say that it knows. */
    final List<GuardRequest> guardRequests = new ArrayList<>();

    int featureLevel = FeatureLevel.CURRENT;

    boolean givesUpLookups;
    /** It says of each attempt that its lookup meets a long queue. */
    boolean hasBusyDisk;

    boolean ignoresOpenQueries;
    int openQueries;

    boolean ignoresDefinitions;
    boolean ignoresViews;
    /** When it is followed again, the rest of the earlier stream is still on its way. */
    boolean sendsLateEvents;
    /** Otherwise it sends more than is asked for, as a replica may. */
    boolean cutsExcerpts;

    /** It reads pages of history, and sends them only once this is off again. */
    boolean holdsPages;

    int pagesRead;
    int pings;
    int linksClosed;
    /** By session. */
    final Map<Integer, PresenceEntry> presence = new HashMap<>();

    int sessionQueries;
    /** It matches, and sends no events. */
    boolean holdingEvents;
    /** It sends no block that starts at or past this offset. */
    int sendsBefore = Integer.MAX_VALUE;
    /** The generation that its repeats name. */
    long holder;
    /** It gives no credit back by itself. */
    boolean withholding;

    private final ScriptedShard shard;
    private final List<Peer> peers = new ArrayList<>();
    private final MessageHeaderEncoder out = new MessageHeaderEncoder();
    private final ExpandableArrayBuffer scratch = new ExpandableArrayBuffer();
    private Phase phase = Phase.BACKUP;
    private final List<Runnable> unsentPages = new ArrayList<>();
    private int epoch;
    private boolean handedOver;
    private int matchedLength;
    private long matchedPosition;
    private long statusDueNs;

    ScriptedReplica(ScriptedShard shard, Site site, FakeLoop loop, Address address) {
        this.shard = shard;
        this.site = site;
        this.loop = loop;
        loop.start(started -> {
            started.listen(address, 1 << 20, link -> new Peer(link));
            return this;
        });
    }

    void handOver() {
        become(Phase.SEEKING, epoch);
        handedOver = true;
    }

    void become(Phase newPhase, int newEpoch) {
        handedOver = false;
        phase = newPhase;
        epoch = newEpoch;
        statusDueNs = 0;
        wake();
    }

    /** Releases up to so many more attempts of each kind on each link, while it is {@link #withholding}. */
    void release(int orders, int urgent) {
        links().forEach(peer -> peer.release(orders, urgent));
        wake();
    }

    void publishRules() {
        peers.stream().filter(peer -> peer.following >= 0).forEach(Peer::sendRules);
        wake();
    }

    void wake() {
        loop.wake();
    }

    boolean isFollowed() {
        return peers.stream().anyMatch(peer -> peer.following >= 0);
    }

    private void sendPages() {
        if (!holdsPages) {
            unsentPages.forEach(Runnable::run);
            unsentPages.clear();
        }
    }

    @Override
    public long work(long nowNs) {
        sendPages();
        if (!stalled) {
            matchedLength = shard.length;
            matchedPosition = shard.position;
        }
        if (nowNs >= statusDueNs) {
            statusDueNs = nowNs + 40_000_000;
            links().forEach(Peer::sendStatus);
        }
        if (!holdingEvents) {
            peers.forEach(Peer::sendEvents);
        }
        return statusDueNs;
    }

    private List<Peer> links() {
        return List.copyOf(peers);
    }

    private final class Peer implements LinkHandler {
        private final Link link;
        private final MessageHeaderDecoder in = new MessageHeaderDecoder();
        private final Map<Long, ArrayDeque<byte[]>> views = new HashMap<>();
        private final long[] taken = new long[2];
        private final long[] released = new long[2];
        private final LinkFilter filter = new LinkFilter(new EventFanOut(shard.notes));
        private int following = -1;
        private int stoppedAt = -1;

        Peer(Link link) {
            this.link = link;
        }

        @Override
        public void onClosed(Link closed) {
            linksClosed++;
            peers.remove(this);
        }

        @Override
        public void onFrame(Link from, DirectBuffer frame, int length) {
            switch (in.wrap(frame, 0).templateId()) {
                case HelloDecoder.TEMPLATE_ID -> greet();
                case FollowDecoder.TEMPLATE_ID -> {
                    following = (int)
                            new FollowDecoder().wrapAndApplyHeader(frame, 0, in).historyOffset();
                    sendRules();
                }
                case DefineDecoder.TEMPLATE_ID -> {
                    if (ignoresDefinitions) {
                        return;
                    }
                    Setting.readAll(bytesAt(frame, MessageHeaderDecoder.ENCODED_LENGTH))
                            .forEach(shard.books.rules()::apply);
                    shard.replicas.forEach(ScriptedReplica::publishRules);
                }
                case UnfollowDecoder.TEMPLATE_ID -> {
                    stoppedAt = following;
                    following = -1;
                }
                case FilterDecoder.TEMPLATE_ID -> onFilter(new FilterDecoder().wrapAndApplyHeader(frame, 0, in));
                case SubmitsDecoder.TEMPLATE_ID -> take(new SubmitsDecoder().wrapAndApplyHeader(frame, 0, in));
                case SubmitMassCancelDecoder.TEMPLATE_ID ->
                    attempts.add("mass cancel@"
                            + new SubmitMassCancelDecoder()
                                    .wrapAndApplyHeader(frame, 0, in)
                                    .epoch());
                case ReadHistoryDecoder.TEMPLATE_ID ->
                    read(new ReadHistoryDecoder().wrapAndApplyHeader(frame, 0, in), null);
                // Their blocks are alike.
                case ReadExcerptsDecoder.TEMPLATE_ID ->
                    readExcerpts(
                            new ReadHistoryDecoder().wrap(frame, in.encodedLength(), in.blockLength(), in.version()));
                case QueryFreshDecoder.TEMPLATE_ID ->
                    confirm(new QueryFreshDecoder()
                            .wrapAndApplyHeader(frame, 0, in)
                            .request());
                case QueryOpenDecoder.TEMPLATE_ID -> tellOpen(new QueryOpenDecoder().wrapAndApplyHeader(frame, 0, in));
                case QueryOrderDecoder.TEMPLATE_ID -> find(new QueryOrderDecoder().wrapAndApplyHeader(frame, 0, in));
                case QueryOrdersDecoder.TEMPLATE_ID -> {
                    sendRules();
                    view(new QueryOrdersDecoder().wrapAndApplyHeader(frame, 0, in));
                }
                case NextPageDecoder.TEMPLATE_ID -> {
                    long request = new NextPageDecoder()
                            .wrapAndApplyHeader(frame, 0, in)
                            .request();
                    if (!fails(request)) {
                        sendPage(request);
                    }
                }
                case PingDecoder.TEMPLATE_ID -> pings++;
                case PresenceDecoder.TEMPLATE_ID -> {
                    // By the header's length, as every release does.
                    EncodedLists.readAll(
                                    bytesAt(frame, in.encodedLength() + in.blockLength()),
                                    PresenceEntry.MAX_IN_A_MESSAGE,
                                    PresenceEntry::read)
                            .forEach(change -> {
                                presence.put(change.session(), change);
                                presenceLog.add(change);
                            });
                }
                case AskGuardsDecoder.TEMPLATE_ID ->
                    guardRequests.addAll(EncodedLists.readAll(
                            bytesAt(frame, in.encodedLength() + in.blockLength()),
                            GuardRequest.MAX_IN_A_MESSAGE,
                            GuardRequest::read));
                case AskRanksDecoder.TEMPLATE_ID -> rank(new AskRanksDecoder().wrapAndApplyHeader(frame, 0, in));
                case QuerySessionsDecoder.TEMPLATE_ID -> {
                    sessionQueries++;
                    var query = new QuerySessionsDecoder().wrapAndApplyHeader(frame, 0, in);
                    sendRecords(
                            query.request(), bytesAt(frame, query.limit()), keys -> shard.recordOf(keys.readVarInt()));
                }
                case ChangeSessionsDecoder.TEMPLATE_ID -> {
                    var change = new ChangeSessionsDecoder().wrapAndApplyHeader(frame, 0, in);
                    if (!swallowing) {
                        sendRecords(
                                change.request(),
                                bytesAt(frame, change.limit()),
                                values -> shard.claim(SessionWrite.read(values).value()));
                    }
                }
                default -> {}
            }
        }

        private void greet() {
            peers.add(this);
            sendStatus();
        }

        void sendRules() {
            byte[] settings = Setting.encode(shard.books.rules().forGateways(0));
            send(frame -> new ShardRulesEncoder()
                    .wrapAndApplyHeader(frame, 0, out)
                    .position(matchedPosition)
                    .lastRetiredInstrument(0)
                    .putSettings(settings, 0, settings.length)
                    .limit());
        }

        void sendStatus() {
            send(frame -> new ReplicaStatusEncoder()
                    .wrapAndApplyHeader(frame, 0, out)
                    .phase(phase)
                    .epoch(epoch)
                    .position(matchedPosition)
                    .historyOffset(matchedLength)
                    .handedOver(handedOver ? Bool.YES : Bool.NO)
                    .silenceNs(0)
                    .clockNs(loop.nanoTime())
                    .directoryVersion(
                            shard.books.rules().definitions().directory().version())
                    .timeMicros(loop.wallMicros())
                    .trailsWholeFrom(1)
                    .featureLevel((short) featureLevel)
                    .lacksIndex(lacksIndex ? Bool.YES : Bool.NO)
                    .note("")
                    .limit());
        }

        void sendEvents() {
            int limit = Math.min(matchedLength, sendsBefore);
            while (following >= 0 && following < limit) {
                int end = shard.endOfPage(following, PAGE_BYTES, limit);
                DirectBuffer blocks = blocksFor(filter, following, end);
                send(frame -> new EventsEncoder()
                        .wrapAndApplyHeader(frame, 0, out)
                        .historyOffset(following)
                        .putBlocks(blocks, 0, blocks.capacity())
                        .limit());
                following = end;
            }
        }

        void release(int orders, int urgent) {
            released[0] = Math.min(taken[0], released[0] + orders);
            released[1] = Math.min(taken[1], released[1] + urgent);
            send(frame -> new CreditEncoder()
                    .wrapAndApplyHeader(frame, 0, out)
                    .orders(released[0])
                    .urgent(released[1])
                    .limit());
        }

        private void take(SubmitsDecoder submits) {
            var entry = new SubmitEntry();
            for (ByteReader bytes = bytesAt(submits.buffer(), submits.limit()); bytes.hasMore(); ) {
                var action = new Action();
                entry.read(bytes);
                int start = bytes.offset();
                action.read(bytes);
                var encoded = new byte[bytes.offset() - start];
                submits.buffer().getBytes(start, encoded);
                entries.add(new Entry(
                        entry.attempt,
                        "%s %d %d %b %b"
                                .formatted(
                                        HexFormat.of().formatHex(encoded),
                                        entry.generation,
                                        entry.graceMs,
                                        entry.keepsGuard,
                                        entry.followsMassCancel)));
                taken[action.kind.isUrgent() ? 1 : 0] += submits.epoch() == 0 ? 0 : 1;
                submit(entry.attempt, submits.epoch(), action);
            }
            if (!withholding) {
                release(Integer.MAX_VALUE, Integer.MAX_VALUE);
            }
        }

        private void submit(long number, int sentTo, Action action) {
            attempts.add(action.clientId + "@" + sentTo);
            if (hasBusyDisk) {
                send(frame -> new DiskIsBusyEncoder()
                        .wrapAndApplyHeader(frame, 0, out)
                        .attempt(number)
                        .limit());
            }
            if (swallowing) {
                swallowed.add(new Action());
                swallowed.get(swallowed.size() - 1).set(action);
            }
            if (swallowing) {
                return;
            }
            if (givesUpLookups) {
                send(frame -> new UndecidedEncoder()
                        .wrapAndApplyHeader(frame, 0, out)
                        .attempt(number)
                        .limit());
                return;
            }
            ScriptedShard.Group group = shard.find(action);
            RejectCause cause = phase != Phase.PRIMARY || sentTo == 0
                    ? RejectCause.NO_PRIMARY
                    : sentTo != epoch ? RejectCause.EPOCH_ENDED : rejecting;
            if (group != null && !(stalled && group.position() > matchedPosition)) {
                for (byte[] part : group.parts()) {
                    send(frame -> new RepeatEncoder()
                            .wrapAndApplyHeader(frame, 0, out)
                            .attempt(number)
                            .position(group.position())
                            .epoch(group.epoch())
                            .timeMicros(group.timeMicros())
                            .holder(holder)
                            .putEvents(part, 0, part.length)
                            .limit());
                }
            } else if (cause != null) {
                send(frame -> new RejectEncoder()
                        .wrapAndApplyHeader(frame, 0, out)
                        .attempt(number)
                        .cause((short) cause.ordinal())
                        .limit());
            } else {
                shard.sequence(action);
            }
        }

        private void onFilter(FilterDecoder change) {
            if (sendsLateEvents && following < 0) {
                following = stoppedAt;
                sendEvents();
                following = -1;
            }
            change.added().forEach(each -> filter.add(each.topic()));
            change.removed().forEach(each -> filter.remove(each.topic()));
            send(echo -> new FilteredEncoder()
                    .wrapAndApplyHeader(echo, 0, out)
                    .version(change.version())
                    .limit());
        }

        private DirectBuffer blocksFor(@Nullable LinkFilter wanted, int first, int end) {
            if (wanted == null || !cutsExcerpts) {
                return new UnsafeBuffer(shard.history, first, end - first);
            }
            var excerpts = new ExpandableArrayBuffer();
            wanted.eventFanOut.load(first, shard.history, first, end - first);
            int length = wanted.eventFanOut.deal(wanted.bit, excerpts, 0);
            return new UnsafeBuffer(excerpts, 0, length);
        }

        private void readExcerpts(ReadHistoryDecoder read) {
            var wanted = new LinkFilter(new EventFanOut());
            for (ByteReader topics = bytesAt(read.buffer(), read.limit()); topics.hasMore(); ) {
                wanted.add((int) topics.readWord(Integer.BYTES));
            }
            read(read, wanted);
        }

        private void read(ReadHistoryDecoder read, @Nullable LinkFilter wanted) {
            if (read.position() < unreadableBefore) {
                fail(read.request());
                return;
            }
            if (fails(read.request())) {
                return;
            }
            pagesRead++;
            // A page may start shortly before the position.
            int first = read.historyOffset() >= 0 ? (int) read.historyOffset() : shard.offsetOf(read.position() - 2);
            int end = shard.endOfPage(first, PAGE_BYTES, matchedLength);
            DirectBuffer blocks = blocksFor(wanted, first, end);
            long request = read.request();
            unsentPages.add(() -> send(frame -> new HistoryPageEncoder()
                    .wrapAndApplyHeader(frame, 0, out)
                    .request(request)
                    .historyOffset(first)
                    .putBlocks(blocks, 0, blocks.capacity())
                    .limit()));
            sendPages();
        }

        private void sendRecords(long request, ByteReader asked, Function<ByteReader, SessionRecord> answer) {
            byte[] records = EncodedLists.encode(
                    EncodedLists.readAll(asked, SessionRecord.MAX_IN_A_MESSAGE, answer), SessionRecord::write);
            send(frame -> new SessionsEncoder()
                    .wrapAndApplyHeader(frame, 0, out)
                    .request(request)
                    .putRecords(records, 0, records.length)
                    .limit());
        }

        private void rank(AskRanksDecoder asked) {
            List<Ranking> given =
                    EncodedLists.readAll(
                                    bytesAt(asked.buffer(), asked.limit()), Ranking.MAX_IN_A_MESSAGE, Ranking::read)
                            .stream()
                            .map(shard::rank)
                            .toList();
            byte[] bytes = EncodedLists.encode(given, Ranking::write);
            send(frame -> new RanksEncoder()
                    .wrapAndApplyHeader(frame, 0, out)
                    .request(asked.request())
                    .putRankings(bytes, 0, bytes.length)
                    .limit());
        }

        private void confirm(long request) {
            if (isAlone) {
                fail(request);
            } else {
                send(frame -> new FreshEncoder()
                        .wrapAndApplyHeader(frame, 0, out)
                        .request(request)
                        .position(shard.position + confirmsAhead)
                        .limit());
            }
        }

        private void tellOpen(QueryOpenDecoder query) {
            openQueries++;
            if (ignoresOpenQueries) {
                return;
            }
            ByteReader names = bytesAt(query.buffer(), query.limit());
            byte[] flags = encode(to -> {
                for (var id = new ClientId(); names.hasMore(); ) {
                    int account = names.readVarInt();
                    int instrument = names.readVarInt();
                    id.read(names);
                    to.writeByte(shard.books.isOpen(account, instrument, id) ? 1 : 0);
                }
            });
            send(frame -> new OpenAmongEncoder()
                    .wrapAndApplyHeader(frame, 0, out)
                    .request(query.request())
                    .putFlags(flags, 0, flags.length)
                    .limit());
        }

        private void find(QueryOrderDecoder query) {
            var id = new ClientId();
            id.read(bytesAt(query.buffer(), query.limit()));
            var order = new OpenOrder();
            boolean open = shard.books.findOpen(query.account(), query.instrument(), id, order);
            byte[] bytes = open ? encode(order::write) : new byte[0];
            send(frame -> new OrderStateEncoder()
                    .wrapAndApplyHeader(frame, 0, out)
                    .request(query.request())
                    .position(shard.position)
                    .state((short) (open ? OrderStatus.OPEN : OrderStatus.UNKNOWN).ordinal())
                    .orderId(order.orderId)
                    .filledQuantity(order.filledQuantity)
                    .putOpenOrder(bytes, 0, bytes.length)
                    .limit());
        }

        private void view(QueryOrdersDecoder query) {
            if (ignoresViews) {
                return;
            }
            var instruments = new IntArrayList();
            query.instruments().forEach(entry -> instruments.addInt(entry.instrument()));
            var orders = new ArrayDeque<byte[]>();
            var filter = new OrderFilter(query.firstAccount(), query.lastAccount(), instruments.toIntArray());
            try (OrderView view = shard.books.view(filter, order -> orders.add(encode(order::write)))) {
                view.advance(Integer.MAX_VALUE);
            }
            views.put(query.request(), orders);
            byte[] sequences = encode(to -> shard.books.forEachSequence((instrument, sequence) -> {
                to.writeVarLong(instrument);
                to.writeVarLong(sequence);
            }));
            send(frame -> new ViewStartEncoder()
                    .wrapAndApplyHeader(frame, 0, out)
                    .request(query.request())
                    .position(shard.position)
                    .historyOffset(shard.length)
                    .putSequences(sequences, 0, sequences.length)
                    .limit());
            sendPage(query.request());
        }

        private void sendPage(long request) {
            ArrayDeque<byte[]> orders = Objects.requireNonNull(views.get(request));
            var page = ByteBuffer.allocate(ORDERS_PER_PAGE * OpenOrder.MAX_ENCODED_LENGTH);
            for (int i = 0; i < ORDERS_PER_PAGE && !orders.isEmpty(); i++) {
                page.put(orders.remove());
            }
            send(frame -> new ViewPageEncoder()
                    .wrapAndApplyHeader(frame, 0, out)
                    .request(request)
                    .last(orders.isEmpty() ? Bool.YES : Bool.NO)
                    .putOrders(new UnsafeBuffer(page), 0, page.position())
                    .limit());
        }

        private boolean fails(long request) {
            if (failures == 0) {
                return false;
            }
            failures--;
            fail(request);
            return true;
        }

        private void fail(long request) {
            send(frame -> new QueryFailedEncoder()
                    .wrapAndApplyHeader(frame, 0, out)
                    .request(request)
                    .limit());
        }

        private void send(ToIntFunction<MutableDirectBuffer> encoder) {
            int length = encoder.applyAsInt(scratch);
            out.wrap(scratch, 0).version(featureLevel);
            link.claim(length).putBytes(0, scratch, 0, length);
            link.commit(length);
        }
    }

    private static ByteReader bytesAt(DirectBuffer frame, int field) {
        return new ByteReader().wrap(frame, field + Integer.BYTES, frame.getInt(field));
    }

    private static byte[] encode(Consumer<ByteWriter> writer) {
        var bytes = new ExpandableArrayBuffer();
        var to = new ByteWriter().wrap(bytes, 0);
        writer.accept(to);
        return Arrays.copyOf(bytes.byteArray(), to.offset());
    }
}
