package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.client.BookSnapshot;
import halyard.client.Cancellation;
import halyard.client.ClientBuilder;
import halyard.client.Cursors;
import halyard.client.Execution;
import halyard.client.FeedEventKind;
import halyard.client.HalyardClient;
import halyard.client.HalyardException;
import halyard.client.Listing;
import halyard.client.MarketListener;
import halyard.client.MarketUpdate;
import halyard.client.Receipt;
import halyard.client.Request;
import halyard.client.RestingOrder;
import halyard.client.Retries;
import halyard.orders.Action;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.InstrumentStatus;
import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import halyard.orders.OrderStatus;
import halyard.orders.Outcome;
import halyard.orders.RejectCause;
import halyard.orders.RiskChange;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.orders.StatusChange;
import halyard.orders.TimeInForce;
import halyard.orders.TradeId;
import halyard.orders.TradingState;
import halyard.testbed.ClusterFolder;
import halyard.testbed.ClusterPlan;
import halyard.venue.Venue;
import halyard.venue.VenueFolder;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The safety controls on real processes, through the commands and the Java client. Each test has a firm of its own. */
@Timeout(120)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init") // JUnit sets the fields.
class ControlCommandsTest {
    @TempDir
    static Path folder;

    private static ClusterFolder cluster;

    private final BlockingQueue<Cancellation> cancellations = new LinkedBlockingQueue<>();

    @BeforeAll
    static void start() throws IOException {
        cluster = ClusterFolder.openOrCreate(folder, new ClusterPlan(2, null, null, null).onFreePorts());
        Path file = new VenueFolder(folder).venueFile();
        Files.writeString(file, Files.readString(file).replaceFirst("warm_up_seconds = .*", "warm_up_seconds = 0"));
        run("up").succeeds();
    }

    @AfterAll
    static void stop() {
        run("down");
    }

    @Test
    @Order(1)
    void anInstrumentIsListedLimitedAndHaltedWhileClientsStayConnected() throws InterruptedException {
        try (HalyardClient client = builder(1, 1).connect()) {
            String listed = run("instrument list Acme --tick 0.05 --lot 10").succeeds();
            assertThat(run("instrument list Acme --tick 0.05 --lot 10").succeeds())
                    .isEqualTo(listed);
            run("instrument list ACME --tick 0.01 --lot 10").failsWith("listed already, with tick 0.05");
            run("instrument list i0001 --tick 0.01 --lot 1").failsWith("I0001 is listed already");
            assertThat(buy(client, "Acme", "a", 1, 200)).isEqualTo(Outcome.RESTED);
            assertThatThrownBy(() -> buy(client, "Amce", "a", 1, 200)).hasMessage("there is no instrument 'Amce'");

            run("instrument limits acme --max-price 10.01").failsWith("not a multiple of 0.05");
            run("instrument limits acme --min-price 9 --max-price 11").succeeds();
            assertThat(run("instrument limits acme --max-quantity 500").succeeds())
                    .containsPattern("Acme .* 0.05 +10 +open +500 +9.00 +11.00");
            assertThat(buy(client, "Acme", "b", 51, 200)).isEqualTo(Outcome.REFUSED_TOO_LARGE);
            assertThat(buy(client, "Acme", "c", 50, 221)).isEqualTo(Outcome.REFUSED_PRICE_BAND);
            assertThat(buy(client, "Acme", "d", 50, 220)).isEqualTo(Outcome.RESTED);

            run("instrument limits acme --max-price 10.5").succeeds();
            run("instrument limits acme I0001 --min-price 0.01").failsWith("not a multiple of 0.05");
            run("instrument limits acme I0001 I0002 --max-price 8").failsWith("lowest price can't be above");
            run("instrument limits --all --max-quantity 5").failsWith("not a multiple of 10");
            assertThat(run("instrument show I0001 I0002").succeeds().lines().skip(1))
                    .hasSize(2)
                    .allMatch(line -> line.matches(".* open +none +none +none"));
            assertThat(run("instrument show acme").succeeds())
                    .containsPattern("Acme .* 0.05 +10 +open +500 +9.00 +10.50");

            run("instrument halt --all").succeeds();
            assertThat(buy(client, "I0002", "e", 1, 200)).isEqualTo(Outcome.REFUSED_HALTED);
            assertThat(client.orderStatus(1, "I0002", "e").join().status()).isEqualTo(OrderStatus.REFUSED);
            run("instrument open --all").succeeds();
            run("instrument cancel-only acme").succeeds();
            assertThat(buy(client, "Acme", "f", 1, 200)).isEqualTo(Outcome.REFUSED_CANCEL_ONLY);
            assertThat(client.submit(Request.cancel(1, "Acme", "g", "a")).join().outcome())
                    .isEqualTo(Outcome.CANCELLED);
            run("instrument halt nothing").failsWith("no instrument is listed as nothing");
        }
    }

    @Test
    @Order(2)
    void aMassCancelAndABlockTakeOneFirmsOrdersAndNoOthers() throws InterruptedException {
        try (HalyardClient client = builder(2, 1).connect();
                HalyardClient other = builder(3, 1).connect()) {
            buy(other, "I0001", "theirs", 1, 50);
            buy(client, "I0001", "a", 1, 50);
            buy(client, "I0002", "b", 1, 50);
            var theirs = MassCancel.ofAccount(other.listing().firstAccount(), 0, ClientId.of("all"));
            assertThatThrownBy(() -> client.massCancel(theirs).join()).hasMessageContaining("not the firm's");

            var all = MassCancel.ofSession(1, 0, ClientId.of("all"));
            MassCancelResult first = client.massCancel(all).join();
            assertThat(first.cancelled()).isEqualTo(2);
            assertThat(List.of(cancellations.take(), cancellations.take()))
                    .map(Cancellation::clientId)
                    .containsExactlyInAnyOrder("a", "b");
            buy(client, "I0001", "c", 1, 50);
            assertThat(client.massCancel(all).join()).isEqualTo(new MassCancelResult(first.shards(), true));

            assertThat(run("firm block firm-2").succeeds()).containsPattern("firm-2 .* blocked");
            assertThat(cancellations.take())
                    .extracting(Cancellation::clientId, Cancellation::cause)
                    .containsExactly("c", CancelCause.BLOCK);
            assertThat(buy(client, "I0002", "d", 1, 50)).isEqualTo(Outcome.REFUSED_BLOCKED);
            run("firm unblock firm-2").succeeds();
            assertThat(buy(client, "I0002", "e", 1, 50)).isEqualTo(Outcome.RESTED);
            assertThat(other.openOrders().join()).map(RestingOrder::clientId).containsExactly("theirs");
        }
    }

    @Test
    @Order(3)
    void aSessionPastItsRateIsRejected() {
        assertThat(run("firm rate firm-4 2").succeeds()).contains("2/s");
        try (HalyardClient client = builder(4, 1).retries(Retries.IN_DOUBT).connect()) {
            int account = client.listing().firstAccount();
            CompletableFuture<?>[] orders = IntStream.range(0, 100)
                    .mapToObj(i -> client.submit(Request.limit(account, "I0001", "r" + i, Side.BUY, 1, 50)))
                    .toArray(CompletableFuture<?>[]::new);

            assertThatThrownBy(() -> orders[99].join()).hasMessageContaining("RATE_LIMIT");
        }
    }

    @Test
    @Order(4)
    void aSubscriberLearnsTheStatusAndResumesItsChangesInAnotherSite() throws InterruptedException {
        run("instrument cancel-only I0003").succeeds();
        var heard = new LinkedBlockingQueue<Object>();
        var listener = new MarketListener() {
            @Override
            public void onStatus(String symbol, InstrumentStatus status) {
                if (symbol.equals("I0003")) {
                    heard.add(status.state());
                }
            }

            @Override
            public void onStatusChange(String symbol, StatusChange change) {
                heard.add(change.setting());
            }

            @Override
            public void onUpdate(MarketUpdate update) {
                heard.add(update.symbol() + " #" + update.sequence());
            }
        };
        Cursors cursors;
        try (HalyardClient client = builder(6, 1).connect()) {
            client.subscribe(List.of(), listener);
            assertThat(heard.take()).isEqualTo(TradingState.CANCEL_ONLY);
            while (client.feedCursors().shards().size() < 2) {
                Thread.sleep(10);
            }
            cursors = client.feedCursors();
            client.unsubscribe();
            run("instrument open I0003").succeeds();
            buy(client, "I0003", "a", 1, 50);
            run("instrument limits I0003 --max-quantity 7").succeeds();
        }

        try (HalyardClient client = builder(6, 0).home(Site.WEST).connect()) {
            client.subscribe(List.of(), cursors, listener);
            assertThat(List.of(heard.take(), heard.take(), heard.take()))
                    .containsExactly(
                            new Setting.Trading(3, TradingState.OPEN),
                            "I0003 #1",
                            new Setting.Limits(3, 7, 1, Action.MAX_PRICE));
            run("instrument list Late --tick 0.25 --lot 100").succeeds();
            assertThat(heard.take())
                    .isEqualTo(new Setting.Listing(client.listing().instrumentOf("Late"), "Late", "0.25", "100"));
            assertThat(client.listing().termsOf("Late"))
                    .isEqualTo(new Listing.Terms(new BigDecimal("0.25"), new BigDecimal("100")));
        }
    }

    @Test
    @Order(5)
    void theEndOfADayTakesDayOrdersOnEveryShardEvenInAHaltAndNoOthers() throws InterruptedException {
        try (HalyardClient client = builder(7, 1).connect()) {
            int account = client.listing().firstAccount();
            for (TimeInForce terms :
                    List.of(TimeInForce.GTC, TimeInForce.POST, TimeInForce.DAY, TimeInForce.DAY_POST)) {
                for (String symbol : List.of("I0005", "I0006")) {
                    client.submit(Request.limit(account, symbol, terms.name(), Side.BUY, 1, 50)
                                    .with(terms))
                            .join();
                }
            }
            client.submit(Request.replace(account, "I0005", "moved", "DAY", 2, 51))
                    .join();
            run("instrument halt I0006").succeeds();
            run("end-of-day --shard 2").failsWith("the shards are 0 to 1");

            assertThat(run("end-of-day").succeeds())
                    .contains("Shard 0 has ended its day 1. Day orders cancelled: 2.")
                    .contains("Shard 1 has ended its day 1. Day orders cancelled: 2.");

            assertThat(client.openOrders().join())
                    .map(RestingOrder::clientId)
                    .containsExactlyInAnyOrder("GTC", "GTC", "POST", "POST");
            for (int i = 0; i < 4; i++) {
                assertThat(cancellations.take().cause()).isEqualTo(CancelCause.END_OF_DAY);
            }
            assertThat(run("end-of-day --shard 1").succeeds().strip())
                    .isEqualTo("Shard 1 has ended its day 2. Day orders cancelled: 0.");
        }
    }

    @Test
    @Order(5)
    void aBreakerStopsASweepAndAClosingCallUncrossesThousandsOfOrders() throws InterruptedException {
        var fills = new LinkedBlockingQueue<Execution>();
        var feed = new LinkedBlockingQueue<Object>();
        var notices = new CopyOnWriteArrayList<String>();
        try (HalyardClient seller = builder(3, 2).onFill(fills::add).connect();
                HalyardClient buyer =
                        builder(8, 1).onFill(fills::add).onNotice(notices::add).connect()) {
            run("auction corridors I0100 --dynamic 0.001").failsWith("not a multiple of 0.01");
            assertThat(run("auction corridors I0100 --dynamic 5% --reference 1").succeeds())
                    .containsPattern("open +continuous +none +1.00 +1.00 .* 5% +none +none +120");
            IntStream.range(0, 3001)
                    .mapToObj(i -> submitPastOverload(
                            seller,
                            Request.limit(
                                    seller.listing().firstAccount(),
                                    "I0100",
                                    "s" + i,
                                    Side.SELL,
                                    1,
                                    i == 0 ? 105 : 106)))
                    .toList()
                    .forEach(CompletableFuture::join);
            Request sweep = Request.market(buyer.listing().firstAccount(), "I0100", "sweep", Side.BUY, 50);
            assertThat(List.of(buyer.submit(sweep).join(), buyer.submit(sweep).join()))
                    .allMatch(
                            receipt -> receipt.fills().size() == 1 && receipt.outcome() == Outcome.CANCELLED_UNFILLED);
            assertThat(run("auction show i0100").succeeds()).containsPattern("open +volatility +none +1.05");
            assertThat(buyer.submit(Request.market(sweep.account(), "I0100", "again", Side.BUY, 1))
                            .join()
                            .outcome())
                    .isEqualTo(Outcome.REFUSED_PHASE);
            buy(buyer, "I0100", "large", 2002, 107);
            IntStream.range(1, 1000)
                    .mapToObj(i -> submitPastOverload(
                            buyer, Request.limit(sweep.account(), "I0100", "b" + i, Side.BUY, 1, 107)))
                    .toList()
                    .forEach(CompletableFuture::join);
            buyer.subscribe(List.of("I0100"), new MarketListener() {
                @Override
                public void onSnapshot(String symbol, BookSnapshot book) {
                    feed.add(book);
                }

                @Override
                public void onStatusChange(String symbol, StatusChange change) {
                    feed.add(change.setting());
                }

                @Override
                public void onUpdate(MarketUpdate update) {
                    feed.add(update);
                }
            });
            assertThat(feed.take()).isInstanceOf(BookSnapshot.class);

            assertThat(run("auction call I0100 --kind closing --seconds 600").succeeds())
                    .containsPattern("open +closing +3000@1.07");
            run("instrument halt I0100").succeeds();
            assertThat(run("auction uncross I0100").err()).contains("stays in its call, since it is halted");
            run("instrument open I0100").succeeds();
            assertThat(run("auction uncross I0100").succeeds())
                    .containsPattern("cancel-only +continuous +none +1.07 +1.07 +none +none +3000@1.07");

            var open = new Setting.Trading(100, TradingState.OPEN);
            assertThat(feed.take()).as("the change of phase").isEqualTo(open);
            assertThat(List.of(feed.take(), feed.take()))
                    .containsExactly(new Setting.Trading(100, TradingState.HALTED), open);
            long traded = 0;
            for (int i = 0; i < 999; i++) {
                var update = (MarketUpdate) feed.take();
                assertThat(update.sequence()).isEqualTo(4004 + i);
                assertThat(update.events().get(0).kind()).isEqualTo(FeedEventKind.REMOVE);
                traded += update.events().stream()
                        .filter(event -> event.kind() == FeedEventKind.TRADE && event.price() == 107)
                        .count();
            }
            assertThat(traded).isEqualTo(3000);
            assertThat(feed.take()).isEqualTo(new Setting.Trading(100, TradingState.CANCEL_ONLY));
            var sides = new HashSet<List<Object>>();
            for (int i = 0; i < 6002; i++) {
                Execution fill = fills.take();
                sides.add(List.of(fill.sequence(), fill.fillIndex(), fill.maker()));
            }
            assertThat(sides).hasSize(6002);
            assertThat(notices).noneMatch(notice -> notice.contains("went from"));
        }
    }

    @Test
    @Order(6)
    void everySiteListsTheChangesWithWhoMadeThemAndThePrimaryLogsThem() throws IOException, InterruptedException {
        run("credentials operator-ann").succeeds();
        Path usual = new VenueFolder(folder).credentialsOf("operator");
        Path aside = Files.move(usual, folder.resolve("aside"));
        while (run("status --json").out().contains("unreachable")) {
            Thread.sleep(100);
        }
        run("instrument cancel-only I0007").succeeds();
        Files.move(aside, usual);

        String listed = controlsIn(Site.NORTH);
        assertThat(listed.lines().map(line -> line.replaceAll("^[0-9T:.-]+Z,|(,[0-9]+){3}$", "")))
                .contains(
                        "operator,listed,Acme,tick=0.05 lot=10",
                        "operator,limits,Acme,max-quantity=500 min-price=9.00 max-price=11.00",
                        "operator,halted,I2400,",
                        "operator,open,I2400,",
                        "operator,blocked,firm-2,",
                        "operator,unblocked,firm-2,",
                        "operator,rate,firm-4,per-second=2",
                        "operator-ann,cancel_only,I0007,")
                .noneMatch(line -> line.startsWith(","));
        assertThat(List.of(controlsIn(Site.SOUTH), controlsIn(Site.WEST))).containsOnly(listed);
        assertThat(JournalCommandTest.journal("controls", "--dir", folder, "--to", "2020-01-01")
                        .succeeds())
                .hasLineCount(1);

        var logs = new StringBuilder();
        for (Site site : Site.values()) {
            logs.append(Files.readString(folder.resolve("logs/" + site + "-engine.log")));
        }
        assertThat(logs.toString())
                .contains(
                        "journals for operator: halted instrument 1,3,5,",
                        "journals for operator: up to 50 lots at 180 to 220 ticks on instrument",
                        "journals for operator: blocked firm 2",
                        "journals for operator-ann: cancel-only instrument 7");
    }

    @Test
    @Order(6)
    void theDeskAndAFirmLimitBustCancelAndDelist() throws InterruptedException {
        run("instrument list Gone --tick 1 --lot 1").succeeds();
        try (HalyardClient client = builder(8, 1).connect()) {
            int account = client.listing().firstAccount();
            run("risk limit firm-8 --symbol Gone --long 10 --short none").succeeds();
            run("risk limit firm-8 --account 1 --long 1 --short 1").failsWith("account 1 is not firm-8's");
            var own = RiskChange.limit(RiskChange.EVERY, RiskChange.EVERY, 50, 7);
            assertThat(client.changeRisk("r", own).join()).isTrue();
            assertThat(client.changeRisk("r", own).join()).isFalse();
            assertThatThrownBy(() -> client.changeRisk("b", RiskChange.block(1)).join())
                    .hasMessageContaining("not the firm's");
            assertThat(buy(client, "Gone", "a", 11, 5)).isEqualTo(Outcome.REFUSED_RISK);
            buy(client, "Gone", "b", 6, 5);
            TradeId trade = client.submit(Request.limit(account + 1, "Gone", "s", Side.SELL, 2, 5))
                    .join()
                    .fills()
                    .get(0)
                    .tradeId();

            run("desk bust Gone 3 1").failsWith("Unmatched arguments");
            run("desk bust Gone --sequence 2 --fill 1").failsWith("there is no such trade");
            run("desk bust Gone --trade " + new TradeId(trade.instrument(), 3, 1))
                    .failsWith("there is no such trade");
            run("desk bust Gone --trade 3-0").failsWith("not a trade ID");
            run("desk bust I0001 --trade " + trade).failsWith("is not one of I0001");
            assertThat(run("desk bust Gone --trade " + trade).succeeds())
                    .contains("2 Gone at 5", "is busted at sequence number 4");
            assertThat(run("desk bust Gone --sequence 3 --fill 1").succeeds())
                    .contains("was already busted at sequence number 4");
            assertThat(client.risk(account, "Gone").join().longUse()).isEqualTo(4);
            assertThat(run("risk show " + account + " gone").succeeds())
                    .containsPattern("use +4 +0\\s+firm +50 +7 +open\\s+operator +10 +none");

            buy(client, "Gone", "c", 1, 5);
            client.submit(Request.replace(account, "Gone", "b-2", "b", 4, 4)).join();
            run("desk cancel Gone " + account + " never-used").failsWith("has no open order");
            run("desk cancel Gone " + account + " b-2").succeeds();
            assertThat(cancellations.take().cause()).isEqualTo(CancelCause.OPERATOR);
            run("desk cancel Gone " + account + " b").failsWith("has no open order");
            run("instrument delist Gone").failsWith("halt Gone first");
            run("instrument halt Gone").succeeds();
            run("auction call Gone I0200 --kind closing --seconds 600").succeeds();
            run("instrument delist Gone").succeeds();
            run("auction uncross --all").succeeds();
            assertThat(run("auction call I0200 --kind closing --seconds 600").succeeds())
                    .containsPattern("cancel-only +continuous")
                    .contains("I0200 has had this call already");
            run("auction call Gone --kind opening --seconds 1").failsWith("Gone is delisted");
            assertThat(cancellations.take().cause()).isEqualTo(CancelCause.DELISTING);
            run("instrument open Gone").failsWith("halted for good");
            run("instrument list Gone --tick 1 --lot 1").failsWith("Gone was delisted");
            assertThat(run("auction show Gone").succeeds()).containsPattern("delisted +none");
            assertThat(run("instrument open --all").succeeds()).doesNotContain("Gone");
            assertThat(run("instrument show Gone").succeeds()).contains("delisted");
        }
    }

    @Test
    @Order(6)
    void aCloseThatDidNotHappenIsNamedAndLeavesNoEarlierOneInItsPlace() {
        run("auction corridors I0301 --reference 1.00").succeeds();
        run("auction call I0301 --kind closing --seconds 600").succeeds();
        assertThat(run("auction uncross I0301").succeeds()).containsPattern("0@1.00/\\d{4}-\\d\\d-\\d\\d ");
        assertThat(run("end-of-day").succeeds()).doesNotContain("I0301");
        run("instrument open I0301").succeeds();
        run("auction call I0301 --kind closing --seconds 600").succeeds();

        assertThat(run("end-of-day").succeeds()).contains("I0301 has no closing price");

        assertThat(run("auction show I0301").succeeds()).contains(" missed ");
        assertThat(run("end-of-day").succeeds()).doesNotContain("I0301");
    }

    @Test
    @Order(6)
    void aBustAfterAMissedCloseListsNoClosingPrice() {
        try (HalyardClient client = builder(8, 1).connect()) {
            var trades = new ArrayList<TradeId>();
            for (long ticks : new long[] {100, 101}) {
                run("instrument open I0302").succeeds();
                buy(client, "I0302", "b" + ticks, 1, ticks);
                Request sell =
                        Request.limit(client.listing().firstAccount() + 1, "I0302", "s" + ticks, Side.SELL, 1, ticks);
                trades.add(client.submit(sell).join().fills().get(0).tradeId());
                run("auction call I0302 --kind closing --seconds 600").succeeds();
                if (ticks == 100) {
                    run("auction uncross I0302").succeeds();
                }
                run("end-of-day").succeeds();
            }
            run("desk bust I0302 --trade " + trades.get(1)).succeeds();
        }

        assertThat(JournalCommandTest.journal("controls", "--dir", folder)
                        .succeeds()
                        .lines())
                .filteredOn(row -> row.contains("price_corrected,I0302"))
                .isNotEmpty()
                .noneMatch(row -> row.contains("closing="));
    }

    @Test
    @Order(6)
    void aBustTakesBackThePricesThatItsTradeGave() {
        try (HalyardClient client = builder(8, 1).connect()) {
            var trades = new ArrayList<TradeId>();
            for (long ticks : new long[] {100, 900, 1000}) {
                buy(client, "I0300", "b" + ticks, 1, ticks);
                Request sell =
                        Request.limit(client.listing().firstAccount() + 1, "I0300", "s" + ticks, Side.SELL, 1, ticks);
                trades.add(client.submit(sell).join().fills().get(0).tradeId());
            }
            run("auction call I0300 --kind closing --seconds 600").succeeds();
            run("auction uncross I0300").succeeds();
            run("end-of-day").succeeds();

            run("desk bust I0300 --trade " + trades.get(1)).succeeds();
            assertThat(run("auction show I0300").succeeds()).containsPattern("none +10.00 +10.00 +none +none +0@10.00");
            run("desk bust I0300 --trade " + trades.get(2)).succeeds();
            assertThat(run("auction show I0300").succeeds()).containsPattern("none +1.00 +1.00 +none +none +0@1.00");
            run("desk bust I0300 --trade " + trades.get(0)).succeeds();
            run("upgrade --finish").succeeds();
            assertThat(run("auction show I0300").succeeds()).containsPattern("continuous( +none){9}");
        }
    }

    @Test
    @Order(6)
    void aFailedUncrossGoesOnWhereItStoppedAndTheNextIsANewOne() {
        run("auction corridors I0401 --dynamic 5 --reference 1").succeeds();
        run("auction call I0401 I0402 --kind reopening --seconds 600").succeeds();
        run("instrument halt I0402").succeeds();
        run("auction uncross I0401 I0402").failsWith("I0402 stays in its call");
        try (HalyardClient client = builder(8, 1).connect()) {
            buy(client, "I0401", "b", 1, 200);
            client.submit(Request.limit(client.listing().firstAccount() + 1, "I0401", "s", Side.SELL, 1, 200))
                    .join();
        }
        run("instrument open I0402").succeeds();

        assertThat(run("auction uncross i0402 I0401").succeeds())
                .containsPattern("I0401 +open +volatility")
                .containsPattern("I0402 +open +continuous")
                .contains("I0401 has had this uncross already");
        assertThat(run("auction uncross I0401 I0402").succeeds()).containsPattern("I0401 +open +continuous");
    }

    @Test
    @Order(6)
    void aFailedReopeningCallIsNotRunTwiceAndTheNextIsANewOne() {
        run("instrument halt I0404").succeeds();
        run("instrument delist I0404").succeeds();
        String call = "auction call --kind reopening --seconds 600 I0403";
        run(call + " I0404").failsWith("I0404 is delisted");
        run("auction uncross I0403").succeeds();

        run(call + " I0404").failsWith("I0403 has had this call already");

        assertThat(run("auction show I0403").succeeds()).containsPattern("open +continuous");
        for (int round = 0; round < 2; round++) {
            assertThat(run(call).succeeds()).containsPattern("open +reopening");
            assertThat(run("auction uncross I0403").succeeds()).containsPattern("open +continuous");
        }
    }

    private static String controlsIn(Site site) {
        return JournalCommandTest.journal("controls", "--dir", folder, "--site", site)
                .succeeds();
    }

    @Test
    @Order(7)
    void whenASiteDiesOnlyTheSessionThatStaysAwayLosesItsOrders() throws InterruptedException {
        Duration grace = Duration.ofSeconds(3);
        try (HalyardClient mover = builder(5, 1).cancelOnDisconnect(grace).connect()) {
            var saved = new AtomicReference<>(Cursors.NONE);
            try (HalyardClient dying =
                    builder(5, 2).onSave(saved::set).cancelOnDisconnect(grace).connect()) {
                buy(mover, "I0001", "stays", 1, 50);
                buy(dying, "I0001", "goes-1", 1, 50);
                buy(dying, "I0002", "goes-2", 1, 50);
            }
            run("fault kill north").succeeds();

            try (HalyardClient back = builder(5, 2)
                    .resumeFrom(Objects.requireNonNull(saved.get()))
                    .connect()) {
                assertThat(List.of(cancellations.take(), cancellations.take()))
                        .allMatch(cancellation -> cancellation.cause() == CancelCause.DISCONNECT)
                        .map(Cancellation::clientId)
                        .containsExactlyInAnyOrder("goes-1", "goes-2");
                Thread.sleep(1000);
                assertThat(back.openOrders().join()).map(RestingOrder::clientId).containsExactly("stays");
            }
            assertThat(run("instrument halt I0001").succeeds()).containsPattern("I0001 .* halted");
        }
    }

    private ClientBuilder builder(int firm, int session) {
        Venue venue = cluster.venue();
        ClientBuilder builder = HalyardClient.builder();
        venue.gateways()
                .forEach(node -> builder.gateway(node.site(), node.address().toString()));
        builder.home(Site.NORTH).key(cluster.keyOf(venue.firms().get(firm - 1)));
        return session == 0 ? builder : builder.session(session).onCancel(cancellations::add);
    }

    private static Outcome buy(HalyardClient client, String symbol, String id, long lots, long ticks) {
        return client.submit(Request.limit(client.listing().firstAccount(), symbol, id, Side.BUY, lots, ticks))
                .join()
                .outcome();
    }

    private static Run run(String words) {
        return Run.of(Stream.concat(Arrays.stream(words.split(" ")), Stream.of("--dir", folder))
                .toArray());
    }

    /** A cluster that is not warmed up may shed part of a burst, but not for seconds on end. */
    private static CompletableFuture<Receipt> submitPastOverload(HalyardClient client, Request request) {
        return submitPastOverload(client, request, 30);
    }

    private static CompletableFuture<Receipt> submitPastOverload(HalyardClient client, Request request, int resends) {
        return client.submit(request)
                .exceptionallyComposeAsync(
                        thrown -> resends > 0 && isOverload(thrown)
                                ? submitPastOverload(client, request, resends - 1)
                                : CompletableFuture.failedFuture(thrown),
                        CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS));
    }

    private static boolean isOverload(Throwable thrown) {
        return thrown instanceof HalyardException failed && failed.failure().cause() == RejectCause.OVERLOAD;
    }
}
