package halyard.testbed;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.admin.ClusterException;
import halyard.admin.Wait;
import halyard.admin.journal.JournalCommand;
import halyard.client.BookSnapshot;
import halyard.client.ClientBuilder;
import halyard.client.HalyardClient;
import halyard.client.MarketListener;
import halyard.client.MarketUpdate;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.venue.ClientNode;
import halyard.venue.Instrument;
import halyard.venue.Service;
import halyard.venue.Venue;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Subscribers of every kind follow some books while feed nodes and sites are lost. What they end with must be the journal's. */
final class MarketDataTrial implements Scenario.Script {
    /** The first is the hot one, and every shard has some. */
    private static final int INSTRUMENTS = 8;

    private static final int LEVELS = 50;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Trial trial;
    private final ScenarioSize size;
    private final Venue venue;
    private final String key;
    private final List<Instrument> instruments;
    private final List<String> symbols;
    private final Map<String, FollowedBooks> subscribers = new LinkedHashMap<>();
    /** The viewer's latest, by type and symbol. */
    private final Map<List<String>, JsonNode> viewed = new ConcurrentHashMap<>();

    private final List<Runnable> closers = new ArrayList<>();

    MarketDataTrial(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
        venue = trial.cluster.venue();
        key = trial.cluster.folder().keyOf(venue.firms().get(0));
        instruments = venue.instruments().subList(0, INSTRUMENTS);
        symbols = instruments.stream().map(Instrument::symbol).toList();
    }

    @Override
    public double expectedSeconds() {
        return 60 + 5.0 * size.seconds();
    }

    @Override
    public void play() {
        trial.start();
        try {
            subscribe();
            trial.load(trial.trafficFor(size.endlessPeak(), expectedSeconds()), this::strike);
            trial.restore();
            compare();
        } finally {
            closers.forEach(Runnable::run);
        }
    }

    private void subscribe() {
        followOverBinary("binary, at feed nodes", venue.marketData().nodes());
        followOverBinary(
                "binary, at nodes that follow others",
                venue.marketData().nodes().stream()
                        .filter(node -> node.follows() != null)
                        .toList());
        followOverBinary("binary, at gateways", venue.gateways());
        var reader = new WebFeedReader(key, instruments, venue.shardCount());
        subscribers.put("WebSocket", reader.books);
        closers.add(new RoamingSocket(urls("ws", "/v1/stream"), reader::greeting, reader::onMessage)::close);
        Map<String, ?> watch = Map.of(
                "type",
                "watch",
                "key",
                key,
                "instruments",
                symbols,
                "channels",
                List.of("top", "depth"),
                "levels",
                LEVELS);
        closers.add(new RoamingSocket(urls("ws", "/v1/market"), () -> List.of(watch), this::onViewed)::close);
        if (!Wait.until(
                PATIENCE, () -> subscribers.values().stream().allMatch(books -> books.bookCount() == INSTRUMENTS))) {
            throw new ClusterException("not every subscriber got its snapshots");
        }
    }

    private void strike(CheckedLoad load) {
        Runnable pause = () -> load.awaitElapsed(load.elapsedNs() + size.seconds() * Trial.SECOND_NS);
        load.awaitElapsed(Trial.WARM_UP.toNanos());
        trial.announce(load, "kill north-feed-1");
        trial.cluster.kill("north-feed-1");
        pause.run();
        trial.announce(load, "kill north");
        trial.cluster.kill("north");
        pause.run();
        trial.announce(load, "pause south-feed-1");
        trial.cluster.pause("south-feed-1");
        pause.run();
        trial.cluster.resume("south-feed-1");
        load.stop();
    }

    private void compare() {
        var wrong = new ArrayList<String>();
        for (Instrument instrument : instruments) {
            String symbol = instrument.symbol();
            List<FollowedBooks.Order> book = journalBook(instrument);
            var checks = new LinkedHashMap<String, BooleanSupplier>();
            subscribers.forEach((name, books) ->
                    checks.put(name, () -> books.ordersOf(symbol).equals(book)));
            checks.put("top", () -> shows(viewed.get(List.of("market_top", symbol)), instrument, book, 1));
            checks.put("depth", () -> shows(viewed.get(List.of("market_depth", symbol)), instrument, book, LEVELS));
            checks.put(
                    "depth over HTTP",
                    () -> shows(
                            firstAnswer("/v1/market?channels=depth&levels=" + LEVELS + "&instruments=" + symbol),
                            instrument,
                            book,
                            LEVELS));
            checks.put(
                    "candles of a restarted node",
                    () -> subscribers.values().iterator().next().tradesOf(symbol)
                            == firstAnswer("/v1/candles?instrument=" + symbol)
                                    .path("candles")
                                    .valueStream()
                                    .mapToLong(candle -> candle.get("trades").asLong())
                                    .sum());
            checks.forEach((name, check) -> {
                if (!Wait.until(wrong.isEmpty() ? PATIENCE : Duration.ZERO, check)) {
                    wrong.add(symbol + ": " + name);
                }
            });
        }
        long faults =
                subscribers.values().stream().mapToLong(FollowedBooks::faults).sum();
        if (faults > 0 || !wrong.isEmpty()) {
            trial.fail("subscribers met " + faults + " gaps or repeats, and these differ from the journal: " + wrong);
        }
        subscribers.forEach(
                (name, books) -> trial.card.atMost("oldest update: " + name + ", ms", books.latestMs(), 5000));
        trial.card.atMost("gaps and repeats", (double) faults, 0);
        trial.card.atMost("books and candles that differ", wrong.size(), 0);
    }

    private void followOverBinary(String name, List<? extends ClientNode> nodes) {
        var books = new FollowedBooks();
        subscribers.put(name, books);
        ClientBuilder builder =
                HalyardClient.builder().home(Site.NORTH).key(key).session(0);
        nodes.forEach(node -> builder.gateway(node.site(), node.address().toString()));
        HalyardClient client = builder.connect();
        closers.add(client::close);
        client.subscribe(symbols, new MarketListener() {
            @Override
            public void onSnapshot(String symbol, BookSnapshot book) {
                books.onSnapshot(
                        symbol,
                        book.sequence(),
                        Stream.of(Side.values())
                                .flatMap(side -> (side == Side.BUY ? book.bids() : book.asks())
                                        .stream()
                                                .map(order -> new FollowedBooks.Order(
                                                        side, order.price(), order.quantity(), order.orderId())))
                                .toList());
            }

            @Override
            public void onUpdate(MarketUpdate update) {
                books.onUpdate(update);
            }
        });
    }

    private boolean onViewed(JsonNode message) {
        viewed.put(
                List.of(message.get("type").asText(), message.path("instrument").asText()), message);
        return !message.has("cause");
    }

    private List<FollowedBooks.Order> journalBook(Instrument instrument) {
        var csv = new StringWriter();
        var notes = new StringWriter();
        var journal = new JournalCommand();
        journal.out = csv;
        if (new CommandLine(journal)
                        .setErr(new PrintWriter(notes))
                        .execute(
                                "book",
                                "--instrument",
                                instrument.symbol(),
                                trial.cluster.folder().path().toString())
                != 0) {
            throw new ClusterException("journal book failed: " + notes);
        }
        return csv.toString()
                .lines()
                .skip(1)
                .map(line -> line.split(",", -1))
                .map(cells -> new FollowedBooks.Order(
                        Side.valueOf(cells[0].toUpperCase(Locale.ROOT)),
                        instrument.tick().count(cells[1]),
                        instrument.lot().count(cells[2]),
                        Long.parseLong(cells[4])))
                .toList();
    }

    private static boolean shows(
            @Nullable JsonNode message, Instrument instrument, List<FollowedBooks.Order> book, int levels) {
        return message != null
                && message.has("bids")
                && Stream.of(Side.values()).allMatch(side -> {
                    var totals = book.stream()
                            .filter(order -> order.side() == side)
                            .collect(Collectors.groupingBy(
                                    FollowedBooks.Order::price,
                                    LinkedHashMap::new,
                                    Collectors.summarizingLong(FollowedBooks.Order::quantity)));
                    return totals.entrySet().stream()
                            .limit(levels)
                            .map(level -> List.of(
                                    level.getKey(),
                                    level.getValue().getSum(),
                                    level.getValue().getCount()))
                            .toList()
                            .equals(message.get(side == Side.BUY ? "bids" : "asks")
                                    .valueStream()
                                    .map(level -> List.of(
                                            instrument.tick().count(level.get(0).asText()),
                                            instrument.lot().count(level.get(1).asText()),
                                            level.get(2).asLong()))
                                    .toList());
                });
    }

    /** The first message that names an instrument, from the feed node that was killed first. */
    private JsonNode firstAnswer(String target) {
        HttpRequest request = HttpRequest.newBuilder(urls("http", target).get(0))
                .header("Authorization", "Bearer " + key)
                .build();
        try (Stream<String> lines = RoamingSocket.HTTP
                .sendAsync(request, HttpResponse.BodyHandlers.ofLines())
                .join()
                .body()) {
            return RoamingSocket.parse(lines.filter(line -> line.contains("\"instrument\""))
                    .findFirst()
                    .orElse("{}")
                    .replaceFirst("^data: ", ""));
        }
    }

    private List<URI> urls(String scheme, String target) {
        return venue.marketData().nodes().stream()
                .map(node -> URI.create(scheme + "://" + node.services().get(Service.HTTP) + target))
                .toList();
    }
}
