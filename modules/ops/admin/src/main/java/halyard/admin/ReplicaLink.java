package halyard.admin;

import halyard.events.EventBlock;
import halyard.monitor.ReplicaState;
import halyard.monitor.ShardState;
import halyard.orders.AccountRisk;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;
import halyard.orders.Control;
import halyard.orders.EncodedLists;
import halyard.orders.MarketStatus;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.Rules;
import halyard.orders.SessionRecord;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.BlockingLink;
import halyard.runtime.Security;
import halyard.shardprotocol.Naming;
import halyard.shardprotocol.ReplicaFrames;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.ChangeRulesEncoder;
import halyard.shardprotocol.sbe.ChangeRulesIfEncoder;
import halyard.shardprotocol.sbe.CommandResultDecoder;
import halyard.shardprotocol.sbe.FirstIdDecoder;
import halyard.shardprotocol.sbe.FreshDecoder;
import halyard.shardprotocol.sbe.HandoverEncoder;
import halyard.shardprotocol.sbe.HelloEncoder;
import halyard.shardprotocol.sbe.HistoryPageDecoder;
import halyard.shardprotocol.sbe.LevelsDecoder;
import halyard.shardprotocol.sbe.MarketsDecoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.OrderStateDecoder;
import halyard.shardprotocol.sbe.OverrideStateDecoder;
import halyard.shardprotocol.sbe.QueryFailedDecoder;
import halyard.shardprotocol.sbe.QueryFreshEncoder;
import halyard.shardprotocol.sbe.QueryLevelsEncoder;
import halyard.shardprotocol.sbe.QueryMarketsEncoder;
import halyard.shardprotocol.sbe.QueryOrderEncoder;
import halyard.shardprotocol.sbe.QueryOtherFilesEncoder;
import halyard.shardprotocol.sbe.QueryOverrideEncoder;
import halyard.shardprotocol.sbe.QueryRiskEncoder;
import halyard.shardprotocol.sbe.QueryRulesEncoder;
import halyard.shardprotocol.sbe.QuerySessionsEncoder;
import halyard.shardprotocol.sbe.ReadHistoryEncoder;
import halyard.shardprotocol.sbe.RefusalDecoder;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import halyard.shardprotocol.sbe.ResumeEncoder;
import halyard.shardprotocol.sbe.RiskStateDecoder;
import halyard.shardprotocol.sbe.SessionsDecoder;
import halyard.shardprotocol.sbe.ShardRulesDecoder;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** An operator's short, blocking conversation with one replica. */
public final class ReplicaLink implements AutoCloseable {
    static final String NOT_LISTENING = "not listening";
    private static final String OLD_FILE = "this venue file is old";

    private static final Duration STATUS_LIMIT = Duration.ofSeconds(1);
    /** Less than the silence after which a replica closes the link, so no ping is needed. */
    private static final Duration COMMAND_LIMIT = Duration.ofSeconds(4);

    private static final int MAX_FRAME_LENGTH = 128 << 20;

    /** @param inDoubt it was not confirmed, but may have been obeyed, or may yet be */
    record Answer(boolean accepted, boolean inDoubt, String message) {
        static final Answer ACCEPTED = new Answer(true, false, "");

        static Answer refused(String why) {
            return new Answer(false, false, why);
        }
    }

    /**
     * @param forcedEpoch the epoch that the last override began, or 0
     * @param isPending an override may yet be used, or that epoch may not be on the disk yet
     */
    record OverrideState(int forcedEpoch, boolean isPending, int promised, List<String> unreachedKeepers) {}

    /** Feature levels: the shard's, and the highest that the engine knows, and that all its gateways do, or 0 with none. */
    record Levels(int inForce, int engine, int gateways) {}

    /** @param counts it is one of the copies, even if it doesn't serve yet */
    record Seat(ReplicaState state, boolean counts) {
        boolean answers() {
            return state.phase() != ReplicaState.Standing.UNREACHABLE;
        }

        boolean isFileOld() {
            return state.note().startsWith(OLD_FILE);
        }
    }

    record Reading(Rules rules, int lastRetiredInstrument) {}

    record Page(long offset, DirectBuffer blocks) {}

    interface Question<T> {
        T putTo(ReplicaLink link) throws IOException;
    }

    private final BlockingLink connection;
    private final ExpandableArrayBuffer out = new ExpandableArrayBuffer();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    /** The first one, until the next request. */
    private final ReplicaStatusDecoder status = new ReplicaStatusDecoder();

    private ReplicaLink(Venue venue, int shard, Site site) throws IOException {
        this(venue, venue.credentials().ofOperator(), shard, site);
    }

    private ReplicaLink(Venue venue, Security security, int shard, Site site) throws IOException {
        connection = BlockingLink.open(security, venue.replicaAddress(shard, site), MAX_FRAME_LENGTH, STATUS_LIMIT);
    }

    /** Asks every shard at once. */
    public static List<ShardState> probeAll(Venue venue, Security security) {
        List<CompletableFuture<ShardState>> answers = IntStream.range(0, venue.shardCount())
                .mapToObj(shard -> probe(venue, security, shard, Set.of()))
                .toList();
        return answers.stream().map(CompletableFuture::join).toList();
    }

    /** Asks the replicas all at once, directly and not through the links, but not those known to be paused. */
    public static CompletableFuture<ShardState> probe(Venue venue, int shard, Set<Address> paused) {
        return probe(venue, venue.credentials().ofOperator(), shard, paused);
    }

    private static CompletableFuture<ShardState> probe(Venue venue, Security security, int shard, Set<Address> paused) {
        List<CompletableFuture<ReplicaState>> answers = Arrays.stream(Site.values())
                .map(site -> paused.contains(venue.replicaAddress(shard, site))
                        ? CompletableFuture.completedFuture(ReplicaState.unreachable(site, "paused"))
                        : CompletableFuture.supplyAsync(
                                () -> probe(venue, security, shard, site), task -> new Thread(task, "probe").start()))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> ShardState.of(
                        shard, answers.stream().map(CompletableFuture::join).toList()));
    }

    public static ReplicaState probe(Venue venue, int shard, Site site) {
        return probe(venue, venue.credentials().ofOperator(), shard, site);
    }

    private static ReplicaState probe(Venue venue, Security security, int shard, Site site) {
        try (ReplicaLink link = new ReplicaLink(venue, security, shard, site)) {
            return link.greet(venue, shard, site);
        } catch (IOException e) {
            return ReplicaState.unreachable(site, describe(e));
        }
    }

    static Seat askSeat(Venue venue, int shard, Site site) {
        try (ReplicaLink link = new ReplicaLink(venue, shard, site)) {
            ReplicaState state = link.greet(venue, shard, site);
            return new Seat(state, link.status.counts() == Bool.YES);
        } catch (IOException e) {
            return new Seat(ReplicaState.unreachable(site, describe(e)), false);
        }
    }

    static Answer handover(Venue venue, int shard, Site primary, Site to) {
        return command(
                venue,
                shard,
                primary,
                link -> new HandoverEncoder()
                        .wrapAndApplyHeader(link.out, 0, link.header)
                        .site((short) to.ordinal())
                        .encodedLength());
    }

    static Answer resume(
            Venue venue,
            int shard,
            Site site,
            Site missing,
            int leastEra,
            boolean barsOrders,
            StoppedGateways stopped) {
        return command(
                venue,
                shard,
                site,
                link -> new ResumeEncoder()
                        .wrapAndApplyHeader(link.out, 0, link.header)
                        .missingSite((short) missing.ordinal())
                        .leastEra(leastEra)
                        .barsOrders(barsOrders ? Bool.YES : Bool.NO)
                        .gateways(String.join(" ", GatewayNode.namesIn(site, venue)))
                        .stoppedGateways(String.join(" ", stopped.names()))
                        .encodedLength());
    }

    static Optional<OverrideState> askOverride(Venue venue, int shard, Site site, boolean withdraw) {
        try (ReplicaLink link = new ReplicaLink(venue, shard, site)) {
            link.greet(venue, shard, site);
            link.send(new QueryOverrideEncoder()
                    .wrapAndApplyHeader(link.out, 0, link.header)
                    .withdraw(withdraw ? Bool.YES : Bool.NO)
                    .encodedLength());
            DirectBuffer frame = link.receive(OverrideStateDecoder.TEMPLATE_ID, STATUS_LIMIT);
            var state = new OverrideStateDecoder().wrapAndApplyHeader(frame, 0, new MessageHeaderDecoder());
            return Optional.of(new OverrideState(
                    state.forcedEpoch(),
                    state.pending() == Bool.YES,
                    state.promised(),
                    GatewayNode.splitNames(state.unreachedKeepers())));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    static Optional<Levels> askLevels(Venue venue, int shard, Site site) {
        try (ReplicaLink link = new ReplicaLink(venue, shard, site)) {
            link.greet(venue, shard, site);
            link.send(new QueryLevelsEncoder()
                    .wrapAndApplyHeader(link.out, 0, link.header)
                    .encodedLength());
            var kind = new MessageHeaderDecoder();
            var levels = new LevelsDecoder()
                    .wrapAndApplyHeader(link.receive(LevelsDecoder.TEMPLATE_ID, STATUS_LIMIT), 0, kind);
            return Optional.of(new Levels(levels.inForce(), kind.version(), levels.oldestGateway()));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** The time of a position that the replica has matched. Empty if it doesn't answer clients. */
    static OptionalLong timeOf(Venue venue, int shard, Site site, long position) {
        try (ReplicaLink link = new ReplicaLink(venue, shard, site)) {
            link.greet(venue, shard, site);
            DirectBuffer blocks = link.readHistory(position, -1).blocks();
            for (int block = 0; block < blocks.capacity(); block += EventBlock.length(blocks, block)) {
                if (EventBlock.lastCompletePosition(blocks, block) >= position) {
                    return OptionalLong.of(EventBlock.timeMicros(blocks, block));
                }
            }
            return OptionalLong.empty();
        } catch (IOException e) {
            return OptionalLong.empty();
        }
    }

    /** Is accepted once the settings are final. */
    static Answer changeRules(Venue venue, int shard, Site primary, List<? extends Control> settings) {
        byte[] bytes = EncodedLists.encode(settings, Control::write);
        return command(
                venue,
                shard,
                primary,
                link -> new ChangeRulesEncoder()
                        .wrapAndApplyHeader(link.out, 0, link.header)
                        .putSettings(bytes, 0, bytes.length)
                        .encodedLength());
    }

    /** The same, but refused unless the rules still have this {@link Rules#operatorHash}. */
    static Answer changeRulesIf(Venue venue, int shard, Site primary, long rulesHash, List<Setting> settings) {
        byte[] bytes = Setting.encode(settings);
        return command(
                venue,
                shard,
                primary,
                link -> new ChangeRulesIfEncoder()
                        .wrapAndApplyHeader(link.out, 0, link.header)
                        .rulesHash(rulesHash)
                        .putSettings(bytes, 0, bytes.length)
                        .encodedLength());
    }

    /** A position that covers all that was acked before the call, unless the replica can't have a peer confirm one. */
    public static OptionalLong freshPosition(Venue venue, Security security, int shard, Site site) {
        try (ReplicaLink link = new ReplicaLink(venue, security, shard, site)) {
            link.greet(venue, shard, site);
            return OptionalLong.of(link.awaitFresh());
        } catch (IOException e) {
            return OptionalLong.empty();
        }
    }

    /** With every change that was final before the call. Null if the replica doesn't answer, or can't be sure of that. */
    public static @Nullable Rules rules(Venue venue, int shard, Site site) {
        Reading reading = read(venue, shard, site, true);
        return reading == null ? null : reading.rules;
    }

    /** The nodes that have a link to a replica. Each one's file differs from at least one of two fingerprints. */
    static List<String> linkedNodes(Venue venue, int shard, Site site) {
        return IntStream.of(0, 1)
                .mapToObj(fingerprint -> nodesWithOtherFiles(venue, shard, site, fingerprint))
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    /** The nodes that a replica knows to have another venue file. None if it doesn't answer. */
    static List<String> nodesWithOtherFiles(Venue venue, int shard, Site site, long fingerprint) {
        Answer answer = command(
                venue,
                shard,
                site,
                link -> new QueryOtherFilesEncoder()
                        .wrapAndApplyHeader(link.out, 0, link.header)
                        .fingerprint(fingerprint)
                        .encodedLength());
        return answer.accepted() && !answer.message().isEmpty()
                ? List.of(answer.message().split(" ", -1))
                : List.of();
    }

    static @Nullable Reading read(Venue venue, int shard, Site site, boolean mustBeFresh) {
        try (ReplicaLink link = new ReplicaLink(venue, shard, site)) {
            link.greet(venue, shard, site);
            if (mustBeFresh) {
                link.awaitFresh();
            }
            link.send(new QueryRulesEncoder()
                    .wrapAndApplyHeader(link.out, 0, link.header)
                    .encodedLength());
            DirectBuffer frame = link.receive(ShardRulesDecoder.TEMPLATE_ID, STATUS_LIMIT);
            ShardRulesDecoder answer = new ShardRulesDecoder().wrapAndApplyHeader(frame, 0, new MessageHeaderDecoder());
            var bytes = new UnsafeBuffer();
            answer.wrapSettings(bytes);
            var rules = new Rules();
            Setting.readAll(new ByteReader().wrap(bytes, 0, bytes.capacity())).forEach(rules::apply);
            return new Reading(rules, answer.lastRetiredInstrument());
        } catch (IOException e) {
            return null;
        }
    }

    /** Empty if the replica doesn't answer. */
    static <T> Optional<T> ask(Venue venue, int shard, Site site, Question<T> question) {
        try (ReplicaLink link = new ReplicaLink(venue, shard, site)) {
            link.greet(venue, shard, site);
            return Optional.of(question.putTo(link));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** As of all that was final before the call. */
    List<MarketStatus> markets(List<Integer> instruments) throws IOException {
        awaitFresh();
        var statuses = new ArrayList<MarketStatus>();
        for (int from = 0; from < instruments.size(); from += MarketStatus.MAX_IN_A_MESSAGE) {
            statuses.addAll(askMarkets(
                    instruments.subList(from, Math.min(instruments.size(), from + MarketStatus.MAX_IN_A_MESSAGE))));
        }
        return statuses;
    }

    /** As of all that was final before the call. */
    AccountRisk risk(int firm, int account, int instrument) throws IOException {
        awaitFresh();
        send(new QueryRiskEncoder()
                .wrapAndApplyHeader(out, 0, header)
                .request(0)
                .firm(firm)
                .account(account)
                .instrument(instrument)
                .encodedLength());
        var bytes = new UnsafeBuffer();
        new RiskStateDecoder()
                .wrapAndApplyHeader(receive(RiskStateDecoder.TEMPLATE_ID, COMMAND_LIMIT), 0, new MessageHeaderDecoder())
                .wrapRisk(bytes);
        return AccountRisk.read(new ByteReader().wrap(bytes, 0, bytes.capacity()));
    }

    /** The ID of the new that an amendment's ID stands for. Any other ID stands for itself. */
    ClientId firstIdOf(int account, int instrument, ClientId id) throws IOException {
        queryOrder(account, instrument, id, 0, Naming.of(id)::write);
        var answer = new UnsafeBuffer();
        new FirstIdDecoder()
                .wrapAndApplyHeader(receive(FirstIdDecoder.TEMPLATE_ID, COMMAND_LIMIT), 0, new MessageHeaderDecoder())
                .wrapClientId(answer);
        ClientId first = id.copy();
        if (answer.capacity() > 0) {
            first.read(new ByteReader().wrap(answer, 0, answer.capacity()));
        }
        return first;
    }

    /** As of all that was final before the call. */
    List<SessionRecord> sessions(List<Integer> keys) throws IOException {
        awaitFresh();
        var records = new ArrayList<SessionRecord>();
        while (records.size() < keys.size()) {
            int end = Math.min(keys.size(), records.size() + SessionRecord.MAX_IN_A_MESSAGE);
            byte[] asked = EncodedLists.encode(keys.subList(records.size(), end), (key, to) -> to.writeVarLong(key));
            send(new QuerySessionsEncoder()
                    .wrapAndApplyHeader(out, 0, header)
                    .request(0)
                    .putSessions(asked, 0, asked.length)
                    .encodedLength());
            var bytes = new UnsafeBuffer();
            new SessionsDecoder()
                    .wrapAndApplyHeader(
                            receive(SessionsDecoder.TEMPLATE_ID, COMMAND_LIMIT), 0, new MessageHeaderDecoder())
                    .wrapRecords(bytes);
            records.addAll(EncodedLists.readAll(
                    new ByteReader().wrap(bytes, 0, bytes.capacity()), end - records.size(), SessionRecord::read));
        }
        return records;
    }

    /** See {@link OpenOrder#ANY_SIDE}. */
    Optional<OpenOrder> openSideOf(int account, int instrument, ClientId quote) throws IOException {
        queryOrder(account, instrument, quote, OpenOrder.ANY_SIDE, writer -> {});
        var state = new OrderStateDecoder()
                .wrapAndApplyHeader(
                        receive(OrderStateDecoder.TEMPLATE_ID, COMMAND_LIMIT), 0, new MessageHeaderDecoder());
        if (state.state() != OrderStatus.OPEN.ordinal()) {
            return Optional.empty();
        }
        var answer = new UnsafeBuffer();
        state.wrapOpenOrder(answer);
        var side = new OpenOrder();
        side.read(new ByteReader().wrap(answer, 0, answer.capacity()));
        return Optional.of(side);
    }

    private void queryOrder(int account, int instrument, ClientId id, long orderId, Consumer<ByteWriter> rest)
            throws IOException {
        awaitFresh();
        var question = new ExpandableArrayBuffer();
        ByteWriter writer = new ByteWriter().wrap(question, 0);
        id.write(writer);
        writer.writeVarLong(orderId);
        rest.accept(writer);
        send(new QueryOrderEncoder()
                .wrapAndApplyHeader(out, 0, header)
                .request(0)
                .account(account)
                .instrument(instrument)
                .putClientId(question, 0, writer.offset())
                .encodedLength());
    }

    /** From a block's offset, or with -1 from shortly before a position. The page is valid until the next request. */
    Page readHistory(long position, long historyOffset) throws IOException {
        send(new ReadHistoryEncoder()
                .wrapAndApplyHeader(out, 0, header)
                .request(0)
                .position(position)
                .historyOffset(historyOffset)
                .encodedLength());
        var page = new HistoryPageDecoder()
                .wrapAndApplyHeader(
                        receive(HistoryPageDecoder.TEMPLATE_ID, COMMAND_LIMIT), 0, new MessageHeaderDecoder());
        var blocks = new UnsafeBuffer();
        page.wrapBlocks(blocks);
        return new Page(page.historyOffset(), blocks);
    }

    @Override
    public void close() {
        connection.close();
    }

    private static Answer command(Venue venue, int shard, Site site, ToIntFunction<ReplicaLink> encoder) {
        boolean sent = false;
        try (ReplicaLink link = new ReplicaLink(venue, shard, site)) {
            link.greet(venue, shard, site);
            sent = true;
            link.send(encoder.applyAsInt(link));
            DirectBuffer frame = link.receive(CommandResultDecoder.TEMPLATE_ID, COMMAND_LIMIT);
            CommandResultDecoder result =
                    new CommandResultDecoder().wrapAndApplyHeader(frame, 0, new MessageHeaderDecoder());
            return new Answer(result.accepted() == Bool.YES, result.inDoubt() == Bool.YES, result.message());
        } catch (IOException e) {
            return new Answer(false, sent, describe(e));
        }
    }

    private ReplicaState greet(Venue venue, int shard, Site site) throws IOException {
        send(new HelloEncoder()
                .wrapAndApplyHeader(out, 0, header)
                .venueId(venue.id())
                .shardCount(venue.shardCount())
                .shard(shard)
                .encodedLength());
        DirectBuffer frame = receive(ReplicaStatusDecoder.TEMPLATE_ID, STATUS_LIMIT);
        status.wrapAndApplyHeader(frame, 0, new MessageHeaderDecoder());
        for (Site seat : Site.values()) {
            // A command would take the new tenant for lost, or the former one's word for the shard's.
            if (status.tenancies(seat.ordinal()) > venue.tenancyOf(shard, seat)) {
                throw new IOException(OLD_FILE + ", since " + seat + " has been replaced; use the latest");
            }
        }
        return ReplicaState.decode(site, frame);
    }

    private List<MarketStatus> askMarkets(List<Integer> instruments) throws IOException {
        byte[] asked = EncodedLists.encode(instruments, (instrument, to) -> to.writeVarLong(instrument));
        send(new QueryMarketsEncoder()
                .wrapAndApplyHeader(out, 0, header)
                .putInstruments(asked, 0, asked.length)
                .encodedLength());
        var bytes = new UnsafeBuffer();
        new MarketsDecoder()
                .wrapAndApplyHeader(receive(MarketsDecoder.TEMPLATE_ID, COMMAND_LIMIT), 0, new MessageHeaderDecoder())
                .wrapStatuses(bytes);
        return EncodedLists.readAll(
                new ByteReader().wrap(bytes, 0, bytes.capacity()), instruments.size(), MarketStatus::read);
    }

    long awaitFresh() throws IOException {
        send(new QueryFreshEncoder()
                .wrapAndApplyHeader(out, 0, header)
                .request(0)
                .encodedLength());
        return new FreshDecoder()
                .wrapAndApplyHeader(receive(FreshDecoder.TEMPLATE_ID, COMMAND_LIMIT), 0, new MessageHeaderDecoder())
                .position();
    }

    private void send(int bodyLength) {
        connection.send(out, MessageHeaderEncoder.ENCODED_LENGTH + bodyLength);
    }

    /** Skips other messages, such as the statuses that keep coming. */
    private DirectBuffer receive(int templateId, Duration limit) throws IOException {
        long deadlineNs = System.nanoTime() + limit.toNanos();
        do {
            DirectBuffer frame = connection.receive(limit);
            if (frame.capacity() < MessageHeaderDecoder.ENCODED_LENGTH) {
                throw new IOException("what listens there is not a replica");
            }
            MessageHeaderDecoder received = new MessageHeaderDecoder().wrap(frame, 0);
            if (received.templateId() == templateId) {
                return frame;
            }
            if (received.templateId() == QueryFailedDecoder.TEMPLATE_ID) {
                throw new IOException("it can't answer now");
            }
            if (received.templateId() == RefusalDecoder.TEMPLATE_ID) {
                throw new IOException("refused: " + ReplicaFrames.reasonOfRefusal(frame, received));
            }
        } while (System.nanoTime() < deadlineNs);
        throw new SocketTimeoutException();
    }

    private static String describe(IOException failure) {
        if (failure instanceof ConnectException) {
            return NOT_LISTENING;
        }
        if (failure instanceof SocketTimeoutException) {
            return "no answer";
        }
        return failure instanceof EOFException ? "closed the connection" : String.valueOf(failure.getMessage());
    }
}
