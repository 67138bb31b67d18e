package halyard.referencebook;

import static java.util.stream.Collectors.joining;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.CallKind;
import halyard.orders.ClientId;
import halyard.orders.Corridor;
import halyard.orders.KeptPrice;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.orders.TradingState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;

/** Plays the lines of one worked case. cases/README.md has the format. */
public final class Script {
    private static final long MS = 1000;

    private final ReferenceBooks books;
    private final BiFunction<Long, Input, List<Step>> journal;
    private final Map<String, Integer> accounts = new HashMap<>();
    private final List<Input.Bust> trades = new ArrayList<>();
    private List<Step> lastSteps = List.of();
    private List<String> words = List.of();
    private int instrument = 1;
    private long nowMicros;

    Script() {
        this(new ReferenceBooks());
    }

    private Script(ReferenceBooks books) {
        this(books, books::apply);
    }

    /** The journal takes each input with its stamp, and must give it to the books. */
    public Script(ReferenceBooks books, BiFunction<Long, Input, List<Step>> journal) {
        this.books = books;
        this.journal = journal;
        lastSteps = journal.apply(0L, new Input.SetInterruption(1, 0));
    }

    /** Returns what the line's {@code =>} is compared with. */
    public String play(String line) {
        words = List.of(line.trim().split(" +", -1));
        Market market = books.market(instrument);
        return switch (words.get(0)) {
            case "book" ->
                (Transcript.ofQueue(books.orders(instrument, Side.BUY)) + " | "
                                + Transcript.ofQueue(books.orders(instrument, Side.SELL)))
                        .trim();
            case "indicative" -> Transcript.ofPrice(market.auctionPrice());
            case "official" -> Transcript.ofOfficial(market.officialPrice(constant(CallKind.class, words.get(1))));
            case "use" -> market.use(integer(1), Side.BUY) + " " + market.use(integer(1), Side.SELL);
            case "filled" ->
                market.openOrders().stream()
                        .map(order -> Transcript.name(order) + " " + order.filled())
                        .collect(joining("; "));
            case "steps" -> Transcript.numbered(lastSteps);
            case "tick" -> Transcript.of("", run(market));
            default ->
                Transcript.of(
                        words.size() > 1 ? words.get(1) : "",
                        run(market).stream()
                                .filter(step -> !(step instanceof Step.Indicative))
                                .toList());
        };
    }

    private List<Step> run(Market market) {
        var steps = new ArrayList<Step>();
        for (Input input : inputs(market)) {
            steps.addAll(journal.apply(nowMicros, input));
        }
        for (Step step : steps) {
            for (int i = 0;
                    step instanceof Step.OfOrder own
                            && i < own.ruling().trades().size();
                    i++) {
                trades.add(new Input.Bust(step.instrument(), step.sequence(), i));
            }
        }
        lastSteps = steps;
        return steps;
    }

    private List<? extends Input> inputs(Market market) {
        return switch (words.get(0)) {
            case "on" -> {
                instrument = integer(1);
                yield List.of();
            }
            case "time", "tick", "clock" -> {
                nowMicros = number(1) * MS;
                yield words.get(0).equals("clock") ? List.of() : List.of(new Input.Tick(instrument));
            }
            case "end" ->
                List.of(new Input.DrawEnd(instrument, market.awaitedDraw().orElse(0), 0), new Input.Tick(instrument));
            case "set" -> words.stream().skip(1).map(this::setting).toList();
            case "sweep" -> market.owedCancels();
            default -> List.of(input());
        };
    }

    private Input input() {
        Input.Authority by = constant(Input.Authority.class, option("by", "firm"));
        return switch (words.get(0)) {
            case "new", "cancel", "reduce", "replace" -> order();
            case "quote" -> {
                accounts.put(words.get(1), integer(2));
                var owner = new RestingOrder.Owner(integer(2), sessionOf(integer(2)), ClientId.of(words.get(1)));
                yield new Input.Quote(instrument, owner, number(3), number(4), number(5), number(6));
            }
            case "protect" ->
                new Input.Protect(
                        instrument,
                        integer(1),
                        option("window", 0) * MS,
                        option("volume", Input.UNLIMITED),
                        option("net", Input.UNLIMITED),
                        option("freeze", 0) * MS);
            case "unfreeze" -> new Input.Unfreeze(instrument, integer(1));
            case "pull" -> new Input.PullQuotes(integer(1));
            case "limit" ->
                new Input.LimitRisk(
                        by,
                        (int) option("firm", 1),
                        integer(1),
                        (int) option("on", instrument),
                        words.contains("none")
                                ? null
                                : new Input.RiskLimit(
                                        option("long", Input.UNLIMITED), option("short", Input.UNLIMITED)));
            case "block", "unblock" ->
                new Input.BlockAccount(by, integer(1), words.get(0).equals("block"));
            case "call" ->
                new Input.StartCall(
                        instrument,
                        constant(CallKind.class, option("kind", "opening")),
                        option("minimum", 0) * MS,
                        constant(TradingState.class, option("after", "open")));
            case "draw" -> new Input.DrawEnd(instrument, number(1), number(2) * MS);
            case "force" -> new Input.ForceUncross(instrument, words.contains("all"));
            case "state" ->
                new Input.Configure(new Setting.Trading(instrument, constant(TradingState.class, words.get(1))));
            case "band" ->
                new Input.Configure(
                        new Setting.Limits(instrument, option("quantity", Action.MAX_QUANTITY), number(1), number(2)));
            case "block-firm" -> new Input.Configure(new Setting.Block(integer(1), true));
            case "remove" -> new Input.Cancel(instrument, number(1), Cause.OPERATOR);
            case "bust" ->
                words.size() == 2 ? trades.get(integer(1) - 1) : new Input.Bust(instrument, number(1), integer(2));
            case "correct" ->
                new Input.CorrectPrice(instrument, constant(KeptPrice.class, words.get(1)), number(2), number(3));
            case "delist" -> new Input.Delist(instrument);
            case "day" -> new Input.EndOfDay();
            default -> throw new IllegalArgumentException("unknown line " + words);
        };
    }

    private Input order() {
        var action = new Action();
        var terms = new OrderTerms();
        action.kind = constant(ActionKind.class, words.get(0));
        action.instrument = instrument;
        if (action.hasRef()) {
            action.clientId.setText("amendment");
            action.refId.setText(words.get(1));
        } else {
            action.clientId.setText(words.get(1));
            accounts.put(words.get(1), integer(2));
            action.side = constant(Side.class, words.get(3));
        }
        action.account = Objects.requireNonNull(accounts.get(words.get(1)));
        action.session = sessionOf(action.account);
        int at = action.hasRef() ? 2 : 4;
        action.quantity = action.hasQuantity() ? number(at) : 0;
        action.price = action.hasPrice() && !words.get(at + 1).equals("mkt") ? number(at + 1) : Action.MARKET_PRICE;
        terms.auctionOnly = words.contains("tif=auction");
        action.timeInForce = constant(TimeInForce.class, terms.auctionOnly ? "gtc" : option("tif", "gtc"));
        terms.stopPrice = option("stop", OrderTerms.NO_STOP);
        terms.peak = option("peak", OrderTerms.NO_PEAK);
        terms.expiresMicros = option("expires", -1) < 0 ? OrderTerms.NEVER : option("expires", 0) * MS;
        String mode = option("stp", "incoming");
        terms.selfTrade = constant(SelfTradeMode.class, mode.equals("decrement") ? mode : "cancel_" + mode);
        String problem = terms.problem(action, nowMicros);
        if (problem != null) {
            throw new IllegalArgumentException(problem);
        }
        return new Input.Order(action, terms);
    }

    private Input setting(String word) {
        String name = word.substring(0, word.indexOf('='));
        long value = option(name, 0);
        return switch (name) {
            case "last" -> new Input.SetLastPrice(instrument, value);
            case "anchor" -> new Input.SetStaticReference(instrument, value);
            case "interruption" -> new Input.SetInterruption(instrument, value * MS);
            default -> new Input.SetCorridor(instrument, constant(Corridor.class, name), value);
        };
    }

    private static int sessionOf(int account) {
        return SessionKey.of(1 + account / 100, 1);
    }

    private long number(int index) {
        return Long.parseLong(words.get(index));
    }

    private int integer(int index) {
        return Integer.parseInt(words.get(index));
    }

    private long option(String name, long otherwise) {
        return Long.parseLong(option(name, Long.toString(otherwise)));
    }

    private String option(String name, String otherwise) {
        return words.stream()
                .filter(word -> word.startsWith(name + "="))
                .map(word -> word.substring(name.length() + 1))
                .findAny()
                .orElse(otherwise);
    }

    private static <T extends Enum<T>> T constant(Class<T> type, String word) {
        return Enum.valueOf(type, word.toUpperCase(Locale.ROOT));
    }
}
