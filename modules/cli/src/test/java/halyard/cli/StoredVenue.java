package halyard.cli;

import halyard.client.BookSnapshot;
import halyard.client.ClientBuilder;
import halyard.client.Cursors;
import halyard.client.Execution;
import halyard.client.HalyardClient;
import halyard.client.MarketListener;
import halyard.client.MarketUpdate;
import halyard.client.Receipt;
import halyard.client.Request;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.venue.VenueFile;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Trades on a local cluster, and describes all that clients can see of it. src/test/releases/store runs this very source on
 * a release's jars, so leave its requests and its lines as they are.
 */
final class StoredVenue {
    private static final List<String> SYMBOLS = List.of("I0001", "I0002", "I0003", "I0004", "I0005", "ACME");
    private static final List<Integer> FIRMS = List.of(1, 2);
    private static final int SESSION = 900;
    private static final int ACCOUNTS = 7;
    private static final int REQUESTS = 600;

    /** Enough to bring one shard to a checkpoint, with journal files of 1 MB. */
    private static final int BULK_ORDERS = 26_000;

    private final Path folder;
    private final Site site;
    private final Map<Integer, CompletableFuture<List<String>>> reportsByFirm = new HashMap<>();

    StoredVenue(Path folder, Site site) {
        this.folder = folder;
        this.site = site;
    }

    /** Takes {@code trade} or {@code describe}, and the cluster's folder. */
    public static void main(String[] args) throws IOException, InterruptedException {
        var venue = new StoredVenue(Path.of(args[1]), Site.NORTH);
        if (args[0].equals("trade")) {
            venue.trade();
        } else {
            venue.describe().forEach(System.out::println);
        }
    }

    /** Every book, then what follows the saved cursors, then the first outcome of each request. */
    List<String> describe() throws IOException, InterruptedException {
        List<String> lines = new ArrayList<>();
        Map<String, BookSnapshot> books = books();
        books.forEach((symbol, book) -> lines.add(words("book", symbol, book.sequence(), book.bids(), book.asks())));
        describeFeed(books, lines);
        readReports().join();
        for (int firm : FIRMS) {
            lines.addAll(Objects.requireNonNull(reportsByFirm.get(firm)).join());
            try (HalyardClient client = builder(firm).connect()) {
                client.openOrders().join().stream()
                        .map(order -> words(
                                "open",
                                order.account(),
                                order.symbol(),
                                order.clientId(),
                                order.orderId(),
                                order.price(),
                                order.openQuantity(),
                                order.filledQuantity()))
                        .sorted()
                        .forEach(lines::add);
                requestsOf(client).stream()
                        .map(client::resubmit)
                        .toList()
                        .forEach(receipt -> lines.add(line(receipt.join())));
            }
        }
        return lines;
    }

    /** A quiet session saves its positions only every ten seconds, so all readers wait for that together. */
    CompletableFuture<Void> readReports() {
        for (int firm : FIRMS) {
            reportsByFirm.computeIfAbsent(
                    firm,
                    unused -> CompletableFuture.supplyAsync(
                            () -> {
                                try {
                                    return describeReports(firm);
                                } catch (IOException | InterruptedException e) {
                                    throw new CompletionException(e);
                                }
                            },
                            task -> new Thread(task).start()));
        }
        return CompletableFuture.allOf(reportsByFirm.values().toArray(CompletableFuture[]::new));
    }

    ClientBuilder builder(int firm) throws IOException {
        var keys = new Properties();
        try (Reader in = Files.newBufferedReader(folder.resolve("keys.properties"))) {
            keys.load(in);
        }
        ClientBuilder builder = HalyardClient.builder();
        VenueFile.read(folder.resolve("venue.toml"))
                .gateways()
                .forEach(node -> builder.gateway(node.site(), node.address().toString()));
        return builder.home(site).key(keys.getProperty("firm-" + firm)).session(SESSION);
    }

    private void trade() throws IOException, InterruptedException {
        send(0, REQUESTS / 4);
        try (HalyardClient client = builder(3).connect()) {
            var feed = new Feed();
            client.subscribe(SYMBOLS, feed);
            await(() -> feed.books.size() == SYMBOLS.size());
            Files.writeString(cursorsFile("feed"), client.feedCursors().toString());
            send(REQUESTS / 4, REQUESTS / 2);

            int account = client.listing().firstAccount();
            for (int i = 0; i < BULK_ORDERS; i++) {
                String id = "a-long-name-that-fills-it-up-" + i;
                var rested = client.submit(Request.limit(account, "I0009", id + "n", Side.BUY, 1, 1));
                var cancelled = client.submit(Request.cancel(account, "I0009", id + "c", id + "n"));
                if (i % 100 == 99) {
                    rested.join();
                    cancelled.join();
                }
            }
        }
        send(REQUESTS / 2, REQUESTS);
    }

    private void send(int from, int to) throws IOException {
        for (int firm : FIRMS) {
            var saved = new AtomicReference<>(Cursors.NONE);
            try (HalyardClient client = builder(firm).onSave(saved::set).connect()) {
                requestsOf(client)
                        .subList(from, to)
                        .forEach(request -> client.submit(request).join());
                if (from == 0) {
                    Files.writeString(cursorsFile("firm-" + firm), String.valueOf(saved.get()));
                }
            }
        }
    }

    private static List<Request> requestsOf(HalyardClient client) {
        int firstAccount = client.listing().firstAccount();
        var random = new SplittableRandom(firstAccount);
        return IntStream.range(0, REQUESTS)
                .mapToObj(i -> {
                    String symbol = SYMBOLS.get(i % SYMBOLS.size());
                    int account = firstAccount + i % ACCOUNTS;
                    String earlier = "r-" + (i - ACCOUNTS * SYMBOLS.size());
                    Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
                    int lots = random.nextInt(1, 30);
                    return switch (random.nextInt(10)) {
                        case 0 -> Request.cancel(account, symbol, "r-" + i, earlier);
                        case 1 -> Request.reduce(account, symbol, "r-" + i, earlier, 1);
                        case 2 -> Request.market(account, symbol, "r-" + i, side, lots);
                        default -> Request.limit(account, symbol, "r-" + i, side, lots, random.nextInt(90, 111));
                    };
                })
                .toList();
    }

    private Map<String, BookSnapshot> books() throws IOException, InterruptedException {
        try (HalyardClient client = builder(3).connect()) {
            var feed = new Feed();
            List<String> all =
                    List.copyOf(client.listing().instrumentsBySymbol().keySet());
            client.subscribe(all, feed);
            await(() -> feed.books.size() == all.size());
            return new TreeMap<>(feed.books);
        }
    }

    private void describeFeed(Map<String, BookSnapshot> books, List<String> lines)
            throws IOException, InterruptedException {
        try (HalyardClient client = builder(3).connect()) {
            var feed = new Feed();
            client.subscribe(SYMBOLS, Cursors.parse(Files.readString(cursorsFile("feed"))), feed);
            await(() -> books.entrySet().stream()
                    .filter(book -> SYMBOLS.contains(book.getKey()))
                    .allMatch(book ->
                            feed.hasReached(book.getKey(), book.getValue().sequence())));
            feed.updates.stream()
                    .map(update -> words(
                            "update",
                            update.symbol(),
                            update.sequence(),
                            update.epoch(),
                            update.timeMicros(),
                            update.events()))
                    .sorted()
                    .forEach(lines::add);
        }
    }

    private List<String> describeReports(int firm) throws IOException, InterruptedException {
        var saved = new AtomicReference<>(Cursors.NONE);
        builder(firm).onSave(saved::set).connect().close();
        List<Cursors.Shard> now = shardsOf(saved.getAndSet(Cursors.NONE));
        Queue<String> heard = new ConcurrentLinkedQueue<>();
        HalyardClient client = builder(firm)
                .resumeFrom(Cursors.parse(Files.readString(cursorsFile("firm-" + firm))))
                .onSave(saved::set)
                .onFill(fill -> heard.add(line(fill)))
                .onCancel(gone -> heard.add(words("cancelled", gone.clientId(), gone.cause())))
                .connect();
        try (client) {
            await(() -> now.size()
                    == shardsOf(saved.get()).stream()
                            .filter(cursor ->
                                    cursor.position() >= now.get(cursor.shard()).position())
                            .count());
        }
        List<Long> numbers =
                shardsOf(saved.get()).stream().map(Cursors.Shard::number).toList();
        return Stream.concat(
                        Stream.of(words("reports", firm, numbers)),
                        heard.stream().sorted())
                .toList();
    }

    private static List<Cursors.Shard> shardsOf(@Nullable Cursors cursors) {
        return Objects.requireNonNull(cursors).shards();
    }

    private Path cursorsFile(String name) {
        return folder.resolve(name + ".cursors");
    }

    private static String line(Receipt receipt) {
        return words(
                "outcome",
                receipt.account(),
                receipt.clientId(),
                receipt.outcome(),
                receipt.orderId(),
                receipt.openQuantity(),
                receipt.epoch(),
                receipt.sequence(),
                receipt.timeMicros(),
                receipt.repeat(),
                receipt.fills().stream().map(StoredVenue::line).toList());
    }

    private static String line(Execution fill) {
        return words(
                "fill",
                fill.symbol(),
                fill.sequence(),
                fill.fillIndex(),
                fill.clientId(),
                fill.quantity(),
                fill.price(),
                fill.epoch());
    }

    private static String words(Object... values) {
        return Stream.of(values).map(Object::toString).collect(Collectors.joining(" "));
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        for (int tries = 0; !condition.getAsBoolean(); tries++) {
            if (tries == 1500) {
                throw new IllegalStateException("a stream did not come within 30 s");
            }
            Thread.sleep(20);
        }
    }

    private static final class Feed implements MarketListener {
        final Map<String, BookSnapshot> books = new ConcurrentHashMap<>();
        final Queue<MarketUpdate> updates = new ConcurrentLinkedQueue<>();

        @Override
        public void onSnapshot(String symbol, BookSnapshot book) {
            books.put(symbol, book);
        }

        @Override
        public void onUpdate(MarketUpdate update) {
            updates.add(update);
        }

        boolean hasReached(String symbol, long sequence) {
            return updates.stream().anyMatch(update -> update.symbol().equals(symbol) && update.sequence() == sequence);
        }
    }
}
