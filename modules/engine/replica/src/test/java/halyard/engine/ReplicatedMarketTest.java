package halyard.engine;

import static halyard.engine.TestShard.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.CallKind;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.CommandStep;
import halyard.orders.Control;
import halyard.orders.Corridor;
import halyard.orders.MarketControl;
import halyard.orders.MassCancel;
import halyard.orders.Notice;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.orders.StepKind;
import halyard.orders.TimeInForce;
import halyard.orders.TradingPhase;
import halyard.orders.TradingState;
import halyard.referencebook.Cause;
import halyard.referencebook.Input;
import halyard.referencebook.random.Feature;
import halyard.referencebook.random.RandomInputs;
import halyard.shardprotocol.sbe.Phase;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The market's rules on three replicas, where the primary journals the ticks, draws and sweeps. */
class ReplicatedMarketTest {
    private static final long SECOND_MICROS = 1_000_000;

    private final FakeWorld world = new FakeWorld(1);
    private final List<FakeDisk> disks = TestShard.emptyDisks(world);
    private final TestShard shard = new TestShard(world, disks, ReplicaSettings.tiny());
    private ShardLink link = shard.connect(shard.primary());
    private long judgedPosition;

    /** The flow was made for other stamps, so the reference book is given it again as the history has it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aRandomFlowAgreesWithTheReferenceBookThroughATakeoverAndARestart(int seed) {
        var planner = new ComparedShard();
        var flow = new RandomInputs(seed, EnumSet.allOf(Feature.class), planner.reference);
        var inputs = new HashMap<Object, Input>();
        for (int i = 0; i < 1800; i++) {
            RandomInputs.Entry entry = flow.next();
            Input input = entry.input();
            Action action = ComparedShard.actionOf(input);
            if (action != null) {
                bringExpiryNear(action, entry.timeMicros());
                inputs.put(action.clientId, unreserved(input));
                link.submit(action);
            } else if (!(input instanceof Input.Bust
                    || input instanceof Input.Cancel
                    || input instanceof Input.EndOfDay
                    || planner.controlOf(input) instanceof MarketControl.ByPrimary)) {
                inputs.put(planner.controlOf(input), input);
                link.change(List.of(planner.controlOf(input)));
            }
            planner.apply(entry.timeMicros(), input);
            world.runFor(20 * MS);
            if (i % 600 == 300) {
                killPrimaryAndRestartIt();
            }
        }
        link.idle(8);

        var judge = new ComparedShard();
        var expected = new ArrayList<String>();
        var told = new ArrayList<String>();
        var kinds = new HashSet<Object>();
        readHistory(event -> {
            if (event.kind == EventKind.EPOCH_START) {
                judge.reference.startEpoch(event.timeMicros);
            }
            judge.reference.setClock(event.timeMicros);
            if (event.kind == EventKind.CONTROL && event.control instanceof MarketControl.ClockStep step) {
                judge.reference.shift(step.micros());
            }
            Input input = inputOf(event, inputs);
            if (input != null) {
                judge.reference.apply(event.timeMicros, input).forEach(step -> expected.addAll(StepTexts.of(step)));
                kinds.add(input.getClass());
            }
            if (StepTexts.of(event) != null) {
                told.add(StepTexts.of(event));
            }
            kinds.add(event.stepKind);
        });
        assertThat(told).isEqualTo(expected);
        assertThat(kinds)
                .contains((Object[]) StepKind.values())
                .contains(Input.Tick.class, Input.DrawEnd.class, Input.Cancel.class);
        for (int instrument = 1; instrument <= RandomInputs.INSTRUMENTS; instrument++) {
            assertThat(judge.reference.market(instrument).owedCancels()).isEmpty();
            assertThat(judge.reference.market(instrument).awaitedDraw()).isEmpty();
        }
        shard.await(() ->
                shard.replicas.stream().map(ShardReplica::position).distinct().count() == 1);
        shard.assertSameState();
    }

    @Test
    void aClosingCallEndsOnceAtItsDrawnTimeThoughItsPrimaryDies() {
        link.change(List.of(
                new MarketControl.StartCall(1, CallKind.CLOSING, 4 * SECOND_MICROS, TradingState.CANCEL_ONLY, false)));
        send(order(1, "buy", Side.BUY, 5, 101), order(2, "sell", Side.SELL, 3, 99));
        killPrimaryAndRestartIt();
        link.idle(6);

        var controls = new ArrayList<Control>();
        var times = new HashMap<Class<?>, Long>();
        var gaps = new ArrayList<Long>();
        var lastMicros = new long[1];

        readHistory(event -> {
            if (event.kind == EventKind.EPOCH_START
                    && times.containsKey(MarketControl.StartCall.class)
                    && !times.containsKey(Notice.OfficialPrice.class)) {
                gaps.add(event.timeMicros - lastMicros[0]);
            }
            lastMicros[0] = event.timeMicros;
            if (event.kind == EventKind.CONTROL && event.control != null) {
                controls.add(event.control);
                times.put(event.control.getClass(), event.timeMicros);
            }
        });
        var draw = (MarketControl.DrawEnd) only(controls, MarketControl.DrawEnd.class);
        var close = (Notice.OfficialPrice) only(controls, Notice.OfficialPrice.class);
        assertThat(List.of(close.price(), close.volume())).containsExactly(101L, 3L);
        assertThat(close.timeMicros()
                        - times.getOrDefault(MarketControl.StartCall.class, 0L)
                        - 4 * SECOND_MICROS
                        - draw.extraMicros()
                        - gaps.stream().mapToLong(Long::longValue).sum())
                .isBetween(0L, 20_000L);
        assertThat(gaps).isNotEmpty().allMatch(gap -> gap < 1_200_000);
        assertThat(controls)
                .contains(new Notice.PhaseChange(
                        1, 3, TradingPhase.CONTINUOUS, CallKind.CLOSING, TradingState.CANCEL_ONLY));
        assertThat(link.rules())
                .contains(
                        new Setting.Trading(1, TradingState.CANCEL_ONLY),
                        new Setting.AskedState(1, TradingState.CANCEL_ONLY));
    }

    @Test
    void aCommandThatIsSentAgainAfterATakeoverGoesOnWhereItStopped() {
        link.change(List.of(
                new MarketControl.SetCorridor(1, Corridor.DYNAMIC, 200),
                new MarketControl.StartCall(1, CallKind.OPENING, 600 * SECOND_MICROS, TradingState.OPEN, true)));
        Action stop = with(order(4, "stop", Side.SELL, 10, Action.MARKET_PRICE), terms -> terms.stopPrice = 100);
        send(
                order(1, "buy", Side.BUY, 10, 100),
                order(2, "sell", Side.SELL, 10, 100),
                order(3, "low", Side.BUY, 10, 50),
                stop);
        var uncross = new CommandStep(-7, 0, new MarketControl.Uncross(1));
        link.change(List.of(uncross));
        var call = new MarketControl.StartCall(4, CallKind.REOPENING, 600 * SECOND_MICROS, TradingState.OPEN, false);
        link.change(List.of(new CommandStep(5, 0, -9, call), new MarketControl.Uncross(4)));
        link.idle(2);
        List<Action> untilACheckpoint = IntStream.range(0, 6000)
                .mapToObj(i -> order(9, "filler-" + i, Side.BUY, 1, 1))
                .toList();
        untilACheckpoint.forEach(filler -> filler.instrument = 3);
        shard.trade(untilACheckpoint);
        killPrimaryAndRestartIt();

        link.change(List.of(uncross, new CommandStep(-7, 1, new MarketControl.Delist(2))));

        assertThat(statusOf(stop)).isEqualTo("OPEN 0");
        assertThat(link.rules()).contains(new Setting.Trading(2, TradingState.HALTED));
        link.change(List.of(new CommandStep(8, 0, uncross.control())));
        assertThat(statusOf(stop)).isEqualTo("FILLED 10");

        link.change(List.of(new CommandStep(6, 0, -9, call)));
        Action buy = order(1, "after-rerun", Side.BUY, 1, 100);
        Action sell = order(2, "after-rerun", Side.SELL, 1, 100);
        buy.instrument = call.instrument();
        sell.instrument = call.instrument();
        send(buy, sell);
        assertThat(statusOf(buy)).isEqualTo("FILLED 1");
        link.idle(1);
        shard.assertSameState();
    }

    @Test
    void aRepeatHoldsOnlyItsOwnStepsWhateverCameBeforeAndAfter() {
        long soon = nowMicros() + 2 * SECOND_MICROS;
        for (int i = 0; i < 300; i++) {
            link.submit(with(order(3, "short-lived-" + i, Side.SELL, 1, 90), terms -> terms.expiresMicros = soon));
            link.submit(with(order(4, "stop-" + i, Side.BUY, 1, 50), terms -> terms.stopPrice = 100));
            link.submit(order(2, "maker-" + i, Side.SELL, 1, 100));
            world.runFor(5 * MS);
        }
        world.runFor((soon - nowMicros()) * 1000);
        Action taker = order(1, "taker", Side.BUY, 300, 100);
        send(taker);

        ShardLink.Repeat repeat = link.resubmit(taker);
        var group = new ArrayList<StepKind>();
        readHistory(event -> {
            if (event.position == repeat.position() && event.kind == EventKind.ACTION) {
                group.add(event.stepKind);
            }
        });
        assertThat(group).hasSize(601).startsWith(StepKind.CANCEL).endsWith(StepKind.TRIGGER);
        assertThat(repeat.sequence()).isEqualTo(1201);
        assertThat(repeat.makerIds()).hasSize(300);
        assertThat(link.repeated).hasSize(301);
    }

    @Test
    void aQuotesRepeatHoldsBothSidesAndASweepCancelsBoth() {
        Action requote = quote("q2", 101);
        send(
                quote("q1", 90),
                order(2, "ask", Side.SELL, 1, 101),
                with(order(3, "stop", Side.BUY, 1, 50), terms -> terms.stopPrice = 101),
                requote);

        link.resubmit(requote);
        assertThat(link.repeated)
                .map(text -> String.valueOf(text).substring(0, 4))
                .containsExactly("1 5 ", "cut ", "cut ", "fill", "1 6 ");
        assertThat(statusOf(requote)).isEqualTo("QUOTE 0");
        assertThat(link.massCancel(requote.session, MassCancel.ofAccount(1, 0, ClientId.of("all")))
                        .cancelled())
                .isEqualTo(2);
    }

    @Test
    void anOrdersStatusKnowsOfTriggersUncrossesCutsAndBusts() {
        Action stop = with(order(1, "stop", Side.BUY, 4, Action.MARKET_PRICE), terms -> terms.stopPrice = 100);
        Action ask = order(2, "ask", Side.SELL, 20, 100);
        Action first = order(3, "first", Side.BUY, 1, 100);
        Action late = order(4, "late", Side.BUY, 2, 100);
        send(stop, ask);
        assertThat(statusOf(stop)).isEqualTo("OPEN 0");
        send(first);
        link.change(List.of(
                new MarketControl.StartCall(1, CallKind.REOPENING, 60 * SECOND_MICROS, TradingState.OPEN, false)));
        send(late);
        link.change(List.of(new MarketControl.Uncross(1)));
        var trades = new ArrayList<MarketControl.Bust>();
        readHistory(event -> {
            if (event.kind == EventKind.FILL) {
                trades.add(event.bustOfFill(0));
            }
        });
        assertThat(Stream.of(stop, ask, late).map(this::statusOf)).containsExactly("FILLED 4", "OPEN 7", "FILLED 2");

        link.change(List.of(trades.get(0)));
        send(with(order(2, "own", Side.BUY, 1, 100), terms -> terms.selfTrade = SelfTradeMode.CANCEL_RESTING));
        assertThat(Stream.of(ask, first).map(this::statusOf)).containsExactly("CANCELLED 6", "FILLED 0");
        link.change(List.of(trades.get(2), trades.get(2)));
        assertThat(Stream.of(ask, late).map(this::statusOf)).containsExactly("CANCELLED 4", "FILLED 0");

        shard.trade(IntStream.range(0, 6000)
                .mapToObj(i -> order(9, "filler-" + i, Side.BUY, 1, 1))
                .toList());
        killPrimaryAndRestartIt();
        assertThat(Stream.of(stop, ask, first, late).map(this::statusOf))
                .as("from the index on disk")
                .containsExactly("FILLED 4", "CANCELLED 4", "FILLED 0", "FILLED 0");
    }

    @Test
    void aDelistedInstrumentLosesAllItsOrdersAndCannotBeOpened() {
        Action elsewhere = order(1, "elsewhere", Side.BUY, 1, 5);
        elsewhere.instrument = 2;
        send(
                quote("q", 90),
                with(order(3, "stop", Side.BUY, 1, 50), terms -> terms.stopPrice = 101),
                order(2, "ask", Side.SELL, 1, 101),
                elsewhere);

        link.change(List.of(
                new MarketControl.Delist(1),
                new Setting.AskedState(1, TradingState.OPEN),
                new Setting.Trading(1, TradingState.OPEN)));
        link.idle(1);

        assertThat(link.openOrders()).singleElement().asString().contains("elsewhere");
        assertThat(link.rules())
                .contains(new Setting.Trading(1, TradingState.HALTED), new Setting.AskedState(1, TradingState.HALTED));
        readHistory(event -> assertThat(event.control).isNotEqualTo(new Setting.Trading(1, TradingState.OPEN)));
    }

    @Test
    void nobodyButThePrimaryDrawsACallsEnd() {
        link.sendChange(List.of(new MarketControl.DrawEnd(1, 1, 0)));
        shard.await(() -> link.closed);
        assertThat(link.refusal).contains("an operator's market controls");
    }

    private @Nullable Input inputOf(EventReader event, Map<Object, Input> inputs) {
        if (event.kind == EventKind.ACTION) {
            boolean isSwept = event.cancelCause == CancelCause.DELISTING
                    || (event.cancelCause == CancelCause.BLOCK && event.position != judgedPosition);
            Input input = switch (event.stepKind) {
                case ACTION -> new Input.Order(event.action, event.action.terms());
                case BID -> inputs.get(event.action.clientId);
                default ->
                    isSwept ? new Input.Cancel(event.action.instrument, event.result.orderId, Cause.OPERATOR) : null;
            };
            judgedPosition = input == null ? judgedPosition : isSwept ? 0 : event.position;
            return input;
        }
        if (event.kind != EventKind.CONTROL) {
            return null;
        }
        boolean beginsGroup = judgedPosition != event.position;
        judgedPosition = event.position;
        if (event.control instanceof MarketControl.DrawEnd draw) {
            return new Input.DrawEnd(draw.instrument(), draw.draw(), draw.extraMicros());
        }
        if (event.control instanceof Notice.Declined declined && beginsGroup) {
            return new Input.Configure(new Setting.Trading(declined.instrument(), TradingState.OPEN));
        }
        return event.control instanceof MarketControl.Tick tick
                ? new Input.Tick(tick.instrument())
                : inputs.get(event.control);
    }

    /** Here the primary decides what is reserved. */
    private static Input unreserved(Input input) {
        return input instanceof Input.Quote quote
                ? new Input.Quote(
                        quote.instrument(),
                        quote.owner(),
                        quote.bidSize(),
                        quote.bid(),
                        quote.offerSize(),
                        quote.offer())
                : input;
    }

    private void bringExpiryNear(Action action, long plannedMicros) {
        long expires = action.terms().expiresMicros;
        if (expires != OrderTerms.NEVER) {
            with(action, terms -> terms.expiresMicros = nowMicros() + (expires - plannedMicros) / 2);
        }
    }

    private void killPrimaryAndRestartIt() {
        Site dead = shard.primary();
        ShardReplica old = shard.replicas.get(dead.ordinal());
        shard.loops.get(dead.ordinal()).kill();
        shard.await(() -> shard.replicas.stream().anyMatch(each -> !each.equals(old) && each.phase() == Phase.PRIMARY));
        shard.restart(dead, disks.get(dead.ordinal()), ReplicaSettings.tiny());
        shard.await(() -> shard.replicas.get(dead.ordinal()).phase() == Phase.PRIMARY);
        shard.awaitAllServing();
        link = shard.connect(dead);
        world.runFor(200 * MS);
    }

    private void readHistory(Consumer<EventReader> listener) {
        ShardLink reader = shard.connect(Site.SOUTH);
        long end = shard.replicas.get(shard.primary().ordinal()).position();
        var reached = new long[1];
        reader.listener = listener.andThen(event -> reached[0] = event.endsGroup ? event.position : 0);
        reader.follow();
        shard.await(() -> reached[0] >= end);
        reader.listener = event -> {};
    }

    private void send(Action... actions) {
        for (Action action : actions) {
            link.submit(action);
            world.runFor(20 * MS);
        }
    }

    private String statusOf(Action order) {
        int before = link.orderStates;
        link.queryOrder(order);
        shard.await(() -> link.orderStates > before);
        return link.orderState;
    }

    private long nowMicros() {
        return shard.loops.get(shard.primary().ordinal()).wallMicros();
    }

    private static Control only(List<Control> controls, Class<?> kind) {
        return assertThat(controls).filteredOn(kind::isInstance).singleElement().actual();
    }

    private static Action order(int account, String id, Side side, long quantity, long price) {
        Action action = TestShard.order(account, id, side, quantity, price);
        action.session = SessionKey.of(1, 1);
        return action;
    }

    private static Action quote(String id, long bid) {
        Action quote = order(1, id, Side.BUY, 5, bid);
        quote.timeInForce = TimeInForce.DAY;
        return with(quote, terms -> {
            terms.quote = true;
            terms.offerPrice = bid + 20;
            terms.offerQuantity = 5;
        });
    }

    private static Action with(Action action, Consumer<OrderTerms> change) {
        var terms = new OrderTerms();
        terms.set(action.terms());
        change.accept(terms);
        action.setTerms(terms);
        return action;
    }
}
