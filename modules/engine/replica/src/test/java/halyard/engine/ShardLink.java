package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.Books;
import halyard.book.resting.OrderFilter;
import halyard.book.resting.OrderView;
import halyard.events.EventBlock;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.fakeruntime.FakeLoop;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.Control;
import halyard.orders.EncodedLists;
import halyard.orders.EraPosition;
import halyard.orders.GuardOrigin;
import halyard.orders.MassCancel;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.Outcome;
import halyard.orders.RejectCause;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.shardprotocol.GuardRequest;
import halyard.shardprotocol.Naming;
import halyard.shardprotocol.PresenceEntry;
import halyard.shardprotocol.SessionWrite;
import halyard.shardprotocol.SubmitEntry;
import halyard.shardprotocol.sbe.AmbiguousDecoder;
import halyard.shardprotocol.sbe.AskGuardsEncoder;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.ChangeRulesEncoder;
import halyard.shardprotocol.sbe.ChangeRulesIfEncoder;
import halyard.shardprotocol.sbe.ChangeSessionsEncoder;
import halyard.shardprotocol.sbe.CommandResultDecoder;
import halyard.shardprotocol.sbe.CreditDecoder;
import halyard.shardprotocol.sbe.DefineEncoder;
import halyard.shardprotocol.sbe.EventsDecoder;
import halyard.shardprotocol.sbe.FollowEncoder;
import halyard.shardprotocol.sbe.HelloEncoder;
import halyard.shardprotocol.sbe.HistoryPageDecoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.NextPageEncoder;
import halyard.shardprotocol.sbe.OrderStateDecoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.PingEncoder;
import halyard.shardprotocol.sbe.PresenceEncoder;
import halyard.shardprotocol.sbe.QueryFailedDecoder;
import halyard.shardprotocol.sbe.QueryOrderEncoder;
import halyard.shardprotocol.sbe.QueryOrdersEncoder;
import halyard.shardprotocol.sbe.QueryRulesEncoder;
import halyard.shardprotocol.sbe.QuerySessionsEncoder;
import halyard.shardprotocol.sbe.ReadExcerptsEncoder;
import halyard.shardprotocol.sbe.ReadHistoryEncoder;
import halyard.shardprotocol.sbe.RefusalDecoder;
import halyard.shardprotocol.sbe.RejectDecoder;
import halyard.shardprotocol.sbe.RepeatDecoder;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import halyard.shardprotocol.sbe.SessionsDecoder;
import halyard.shardprotocol.sbe.ShardRulesDecoder;
import halyard.shardprotocol.sbe.SubmitMassCancelEncoder;
import halyard.shardprotocol.sbe.SubmitsEncoder;
import halyard.shardprotocol.sbe.UndecidedDecoder;
import halyard.shardprotocol.sbe.ViewPageDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Speaks the shard protocol to one replica of a {@link TestShard}. */
public final class ShardLink implements LinkHandler {
    /** An action's first outcome, as a repeat gives it. */
    record Repeat(long position, long sequence, Outcome outcome, List<String> makerIds) {}

    @Nullable
    String refusal;

    boolean closed;
    public int orderStates;
    public int failedQueries;
    long pagesEnd = -1;
    int ambiguous;
    long generation;

    /** The status and filled quantity in the last answer about an order. */
    String orderState = "";

    /** Hears each event since {@link #follow}. */
    Consumer<EventReader> listener = event -> {};

    int lastRetiredInstrument;
    long definitionsHash;
    long toldMicros;
    /** How long each attempt and ping from now on seems to have been held up on its way. */
    long delayNs;

    /** From the replica's last status. */
    Phase phase = Phase.RECOVERING;

    private long aheadNs = PingEncoder.aheadNsNullValue();

    /** How long after they are sent its orders may be sequenced. */
    long lifeNs = Long.MAX_VALUE;
    /** Whether the attempts from now on share the fate of their session's last mass cancel. */
    boolean followsMassCancel;
    /** Whether the attempts from now on are marked as resubmissions. */
    public boolean resubmits = true;
    /** The new orders that the replica has released. */
    long ordersReleased;
    /** The same for cancels and reduces. */
    long urgentReleased;
    /** The numbers of the attempts that were rejected, which count from 0 in the order sent. */
    public final Set<Long> rejected = new HashSet<>();

    public final Set<Long> undecided = new HashSet<>();
    final Set<RejectCause> causes = new HashSet<>();
    /** The IDs of the actions that have been matched since {@link #follow}, in order. */
    public final List<String> matched = new ArrayList<>();

    final Map<String, Long> stamps = new HashMap<>();

    /** The listings that came as events, each with whether the rules had told of it by then. */
    final Map<Setting.Listing, Boolean> toldBeforeItsEvent = new HashMap<>();

    /** Whether each command was accepted, in the order of the answers. */
    final List<Boolean> verdicts = new ArrayList<>();

    /** The events of the last repeat. */
    public final List<@Nullable String> repeated = new ArrayList<>();

    private final Set<Setting> told = new HashSet<>();
    private final TestShard shard;
    private final ShardReplica replica;
    final FakeLoop loop;
    private final Link link;
    private final MessageHeaderEncoder out = new MessageHeaderEncoder();
    private final MessageHeaderDecoder in = new MessageHeaderDecoder();
    private final EventReader events = new EventReader();
    private final List<String> makerIds = new ArrayList<>();
    private final List<String> orders = new ArrayList<>();
    private List<Setting> rules = List.of();
    private List<SessionRecord> records = List.of();
    private boolean takesPages = true;
    private boolean answered;
    private boolean heardRules;
    private long attempts;

    private final OpenOrder ending = new OpenOrder();

    ShardLink(TestShard shard, Site site) {
        this(
                shard,
                site,
                frame -> new HelloEncoder()
                        .wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder())
                        .venueId(TestShard.VENUE.id())
                        .shardCount(1)
                        .shard(0)
                        .limit());
    }

    ShardLink(TestShard shard, Site site, ToIntFunction<MutableDirectBuffer> hello) {
        this.shard = shard;
        replica = shard.replicas.get(site.ordinal());
        loop = shard.world.newLoop("link", site.ordinal());
        loop.start(unused -> nowNs -> Long.MAX_VALUE);
        link = loop.connect(TestShard.VENUE.replicaAddress(0, site), 1 << 20, this);
        shard.await(link::isOpen);
        send(hello);
    }

    static String describe(OpenOrder order) {
        return List.of(
                        order.instrument,
                        order.account,
                        order.session,
                        order.clientId,
                        order.orderId,
                        order.priority,
                        order.side,
                        order.postOnly,
                        order.price,
                        order.openQuantity,
                        order.filledQuantity,
                        order.trail.latestId.isEmpty() ? order.clientId : order.trail.latestId,
                        order.trail.value.isKnown() ? order.trail.value.toBigInteger() : "unknown")
                .toString();
    }

    static List<String> ordersIn(Books books) {
        List<String> orders = new ArrayList<>();
        OrderView view = books.view(OrderFilter.ALL, order -> orders.add(describe(order)));
        assertThat(view.advance(Integer.MAX_VALUE)).isTrue();
        view.close();
        return orders;
    }

    public void follow() {
        sendFollow(0);
    }

    /** Returns the first rules that it is told. */
    List<Setting> followKnowing(long knownDefinitions) {
        heardRules = false;
        sendFollow(knownDefinitions);
        shard.await(() -> heardRules);
        return rules;
    }

    private void sendFollow(long knownDefinitions) {
        send(frame -> new FollowEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .historyOffset(0)
                .knownDefinitions(knownDefinitions)
                .limit());
    }

    /** From the start, or from the end of the last page. */
    void readExcerpts(int topic) {
        byte[] topics = EncodedLists.<Integer>encode(List.of(topic), (each, to) -> to.writeWord(each, Integer.BYTES));
        send(frame -> new ReadExcerptsEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .request(0)
                .position(1)
                .historyOffset(pagesEnd)
                .putTopics(topics, 0, topics.length)
                .limit());
    }

    void readHistory() {
        send(frame -> new ReadHistoryEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .request(0)
                .position(0)
                .historyOffset(0)
                .limit());
    }

    void ping() {
        send(frame -> new PingEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .sentNs(loop.nanoTime() - delayNs)
                .aheadNs(aheadNs)
                .limit());
    }

    /** Returns the attempt's number. */
    public long submit(Action action) {
        return submit(action, null);
    }

    long submit(Action action, @Nullable Naming naming) {
        var bytes = new ExpandableArrayBuffer();
        var writer = new ByteWriter().wrap(bytes, 0);
        var entry = new SubmitEntry();
        entry.attempt = attempts;
        entry.resubmission = resubmits;
        entry.lifeNs = lifeNs;
        entry.followsMassCancel = followsMassCancel;
        entry.naming = action.hasRef() ? naming : null;
        entry.mayBeRoot = naming != null;
        entry.generation = generation;
        entry.write(writer);
        action.write(writer);
        send(frame -> new SubmitsEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .epoch(replica.epoch())
                .sentNs(loop.nanoTime() - delayNs)
                .putAttempts(bytes, 0, writer.offset())
                .limit());
        return attempts++;
    }

    /** Returns once the settings are final. */
    public void change(List<? extends Control> settings) {
        answered = false;
        sendChange(settings);
        shard.await(() -> answered);
    }

    void sendChange(List<? extends Control> settings) {
        byte[] bytes = EncodedLists.encode(settings, Control::write);
        send(frame -> new ChangeRulesEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .putSettings(bytes, 0, bytes.length)
                .limit());
    }

    void sendFrame(byte[] bytes) {
        send(frame -> {
            frame.putBytes(0, bytes);
            return bytes.length;
        });
    }

    /** Asks for cancel-on-disconnect. */
    void arm(int session, int graceMs) {
        var entry = new PresenceEntry(PresenceEntry.Kind.PRESENT, session, 1, 0, graceMs, null, 0);
        byte[] bytes = EncodedLists.encode(List.of(entry), PresenceEntry::write);
        send(frame -> new PresenceEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .startsAnew(Bool.YES)
                .asOfNs(loop.nanoTime())
                .putChanges(bytes, 0, bytes.length)
                .limit());
        var seenAll = new EraPosition(0, Long.MAX_VALUE);
        askGuards(List.of(new GuardRequest(
                session, 1, 0, graceMs, seenAll, seenAll, true, GuardRequest.Reason.ASKED, GuardOrigin.OF_SHARER)));
    }

    void askGuards(List<GuardRequest> requests) {
        byte[] asked = EncodedLists.encode(requests, GuardRequest::write);
        send(frame -> new AskGuardsEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .core(1)
                .putRequests(asked, 0, asked.length)
                .limit());
    }

    /** It doesn't wait. The answer comes in {@link #verdicts}. */
    void changeIf(long rulesHash, Setting setting) {
        byte[] bytes = Setting.encode(List.of(setting));
        send(frame -> new ChangeRulesIfEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .rulesHash(rulesHash)
                .putSettings(bytes, 0, bytes.length)
                .limit());
    }

    /** As a gateway would. It waits until the shard has had time to take them. */
    void define(List<Setting> definitions) {
        offer(definitions);
        shard.world.runFor(100 * TestShard.MS);
    }

    void offer(List<Setting> definitions) {
        byte[] bytes = Setting.encode(definitions);
        send(frame -> new DefineEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .putDefinitions(bytes, 0, bytes.length)
                .limit());
    }

    /** Returns each value's record, once they are matched. */
    List<SessionRecord> set(List<SessionValue> values) {
        return write(values.stream().map(SessionWrite::ofAnyone).toList());
    }

    List<SessionRecord> write(List<SessionWrite> writes) {
        answered = false;
        byte[] bytes = EncodedLists.encode(writes, SessionWrite::write);
        send(frame -> new ChangeSessionsEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .request(0)
                .epoch(replica.epoch())
                .putValues(bytes, 0, bytes.length)
                .limit());
        shard.await(() -> answered);
        return records;
    }

    SessionRecord recordOf(int key) {
        answered = false;
        byte[] bytes =
                EncodedLists.<Integer>encode(List.of(key), (each, to) -> to.writeVarLong(Integer.toUnsignedLong(each)));
        send(frame -> new QuerySessionsEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .request(0)
                .putSessions(bytes, 0, bytes.length)
                .limit());
        shard.await(() -> answered);
        return records.get(0);
    }

    List<Setting> rules() {
        heardRules = false;
        send(frame -> new QueryRulesEncoder().wrapAndApplyHeader(frame, 0, out).limit());
        shard.await(() -> heardRules);
        return rules;
    }

    /** Sends it twice, so that it is answered as a repeat once it has ended. */
    public Control.Swept massCancel(int session, MassCancel request) {
        answered = false;
        sendMassCancel(session, request);
        sendMassCancel(session, request);
        shard.await(() -> answered);
        return Objects.requireNonNull(events.endedMassCancel());
    }

    void sendMassCancel(int session, MassCancel request) {
        var bytes = new ExpandableArrayBuffer();
        var writer = new ByteWriter().wrap(bytes, 0);
        request.write(writer);
        send(frame -> new SubmitMassCancelEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .attempt(attempts++)
                .epoch(replica.epoch())
                .sentNs(loop.nanoTime() - delayNs)
                .session(session)
                .generation(0)
                .followsMassCancel(Bool.NO)
                .putRequest(bytes, 0, writer.offset())
                .limit());
    }

    Repeat resubmit(Action action) {
        answered = false;
        makerIds.clear();
        repeated.clear();
        submit(action);
        shard.await(() -> answered);
        assertThat(events.action.clientId).isEqualTo(action.clientId);
        return new Repeat(events.position, events.result.sequence, events.result.outcome, List.copyOf(makerIds));
    }

    public List<String> openOrders() {
        askForOpenOrders();
        shard.await(() -> answered);
        return List.copyOf(orders);
    }

    /** Lets time pass after the first page, and only shows that it is there. */
    public List<String> openOrdersWithAPause(int seconds) {
        takesPages = false;
        askForOpenOrders();
        idle(seconds);
        takesPages = true;
        askForNextPage();
        shard.await(() -> answered);
        return List.copyOf(orders);
    }

    public void idle(int seconds) {
        for (int second = 0; second < seconds; second++) {
            ping();
            shard.world.runFor(1000 * TestShard.MS);
        }
    }

    /** Its answer is counted in {@link #orderStates} or {@link #failedQueries}. */
    public void queryOrder(Action order) {
        var id = new ExpandableArrayBuffer();
        var writer = new ByteWriter().wrap(id, 0);
        order.clientId.write(writer);
        send(frame -> new QueryOrderEncoder()
                .wrapAndApplyHeader(frame, 0, out)
                .request(0)
                .account(order.account)
                .instrument(order.instrument)
                .putClientId(id, 0, writer.offset())
                .limit());
    }

    OpenOrder endingOf(Action order) {
        long before = orderStates;
        queryOrder(order);
        shard.await(() -> orderStates > before);
        return ending;
    }

    private void askForNextPage() {
        if (takesPages) {
            send(next -> new NextPageEncoder()
                    .wrapAndApplyHeader(next, 0, out)
                    .request(0)
                    .limit());
        }
    }

    private void askForOpenOrders() {
        answered = false;
        orders.clear();
        send(frame -> {
            var query = new QueryOrdersEncoder().wrapAndApplyHeader(frame, 0, out);
            query.request(0)
                    .firstAccount(1)
                    .lastAccount(Integer.MAX_VALUE)
                    .session(0)
                    .instrumentsCount(0);
            return query.limit();
        });
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        var bytes = new UnsafeBuffer();
        switch (in.wrap(frame, 0).templateId()) {
            case ReplicaStatusDecoder.TEMPLATE_ID -> {
                var status = new ReplicaStatusDecoder().wrapAndApplyHeader(frame, 0, in);
                aheadNs = status.clockNs() - loop.nanoTime();
                phase = status.phase();
                toldMicros = status.timeMicros();
            }
            case RepeatDecoder.TEMPLATE_ID -> {
                var repeat = new RepeatDecoder().wrapAndApplyHeader(frame, 0, in);
                repeat.wrapEvents(bytes);
                for (events.wrapEvents(bytes, 0, bytes.capacity(), repeat.position()); events.next(); ) {
                    if (events.kind == EventKind.FILL) {
                        makerIds.add(events.fill.makerId.toString());
                    }
                    repeated.add(StepTexts.of(events));
                    answered = events.endsGroup;
                }
            }
            case CreditDecoder.TEMPLATE_ID -> {
                var credit = new CreditDecoder().wrapAndApplyHeader(frame, 0, in);
                ordersReleased = credit.orders();
                urgentReleased = credit.urgent();
            }
            case RejectDecoder.TEMPLATE_ID -> {
                var reject = new RejectDecoder().wrapAndApplyHeader(frame, 0, in);
                rejected.add(reject.attempt());
                causes.add(RejectCause.values()[reject.cause()]);
            }
            case EventsDecoder.TEMPLATE_ID -> {
                new EventsDecoder().wrapAndApplyHeader(frame, 0, in).wrapBlocks(bytes);
                read(bytes);
            }
            case HistoryPageDecoder.TEMPLATE_ID -> {
                var page = new HistoryPageDecoder().wrapAndApplyHeader(frame, 0, in);
                pagesEnd = page.historyOffset();
                page.wrapBlocks(bytes);
                for (int block = 0; block < bytes.capacity(); block += EventBlock.length(bytes, block)) {
                    pagesEnd += EventBlock.span(bytes, block);
                }
                read(bytes);
            }
            case UndecidedDecoder.TEMPLATE_ID ->
                undecided.add(
                        new UndecidedDecoder().wrapAndApplyHeader(frame, 0, in).attempt());
            case AmbiguousDecoder.TEMPLATE_ID -> ambiguous++;
            case SessionsDecoder.TEMPLATE_ID -> {
                new SessionsDecoder().wrapAndApplyHeader(frame, 0, in).wrapRecords(bytes);
                records = EncodedLists.readAll(
                        new ByteReader().wrap(bytes, 0, bytes.capacity()),
                        SessionRecord.MAX_IN_A_MESSAGE,
                        SessionRecord::read);
                answered = true;
            }
            case OrderStateDecoder.TEMPLATE_ID -> {
                var state = new OrderStateDecoder().wrapAndApplyHeader(frame, 0, in);
                orderState = OrderStatus.values()[state.state()] + " " + state.filledQuantity();
                orderStates++;
                if (state.state() != OrderStatus.OPEN.ordinal()) {
                    state.wrapOpenOrder(bytes);
                    ending.readEnding(new ByteReader().wrap(bytes, 0, bytes.capacity()));
                }
            }
            case QueryFailedDecoder.TEMPLATE_ID -> failedQueries++;
            case ViewPageDecoder.TEMPLATE_ID -> {
                var page = new ViewPageDecoder().wrapAndApplyHeader(frame, 0, in);
                page.wrapOrders(bytes);
                var order = new OpenOrder();
                for (var reader = new ByteReader().wrap(bytes, 0, bytes.capacity()); reader.hasMore(); ) {
                    order.read(reader);
                    orders.add(describe(order));
                }
                answered = page.last() == Bool.YES;
                askForNextPage();
            }
            case CommandResultDecoder.TEMPLATE_ID -> {
                answered = new CommandResultDecoder()
                                .wrapAndApplyHeader(frame, 0, in)
                                .accepted()
                        == Bool.YES;
                verdicts.add(answered);
            }
            case ShardRulesDecoder.TEMPLATE_ID -> {
                ShardRulesDecoder answer = new ShardRulesDecoder().wrapAndApplyHeader(frame, 0, in);
                lastRetiredInstrument = answer.lastRetiredInstrument();
                definitionsHash = answer.definitionsHash();
                answer.wrapSettings(bytes);
                rules = Setting.readAll(new ByteReader().wrap(bytes, 0, bytes.capacity()));
                told.addAll(rules);
                heardRules = true;
            }
            case RefusalDecoder.TEMPLATE_ID ->
                refusal = new RefusalDecoder().wrapAndApplyHeader(frame, 0, in).reason();
            default -> {}
        }
    }

    @Override
    public void onClosed(Link from) {
        closed = true;
    }

    private void read(DirectBuffer blocks) {
        for (int block = 0; block < blocks.capacity(); block += EventBlock.length(blocks, block)) {
            for (events.wrapBlock(blocks, block).skipOmitted(); events.next(); events.skipOmitted()) {
                listener.accept(events);
                if (events.kind == EventKind.ACTION) {
                    matched.add(events.action.clientId.toString());
                    stamps.put(events.action.clientId.toString(), events.timeMicros);
                } else if (events.kind == EventKind.CONTROL && events.control instanceof Setting.Listing listing) {
                    toldBeforeItsEvent.putIfAbsent(listing, told.contains(listing));
                }
            }
        }
    }

    private void send(ToIntFunction<MutableDirectBuffer> encoder) {
        link.commit(encoder.applyAsInt(link.claim(16 << 10)));
    }
}
