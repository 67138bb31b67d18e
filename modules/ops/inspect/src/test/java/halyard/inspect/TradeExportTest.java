package halyard.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import halyard.book.Books;
import halyard.orders.Action;
import halyard.orders.Result;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.venue.Instrument;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TradeExportTest {
    private static final TradeExport.Filter ALL = new TradeExport.Filter(Long.MIN_VALUE, Long.MAX_VALUE, 0);

    @TempDir
    Path root = Path.of("");

    private final List<String> notes = new ArrayList<>();
    private final List<NamedCsvRecord> rows = new ArrayList<>();
    private Mark mark = new Mark(0, 0, 0);

    @Test
    void exportsFromARunningReplicaGiveEveryTradeOnce() throws IOException {
        List<Action> flow = Flow.random(4, 1500);
        var shard = new TradingShard(root);
        for (int from = 0; from < flow.size(); from += 50) {
            shard.trade(flow.subList(from, from + 50));
            export(shard.replica(Site.at(from / 50 % 2)), ALL);
        }
        export(shard.rest().replica(Site.WEST), ALL);

        var books = new Books(1);
        var result = new Result();
        List<String> expected = new ArrayList<>();
        for (Action action : flow) {
            Instrument instrument = TradingShard.VENUE.instruments().get(action.instrument - 1);
            books.apply(
                    action,
                    result,
                    fill -> expected.add(String.join(
                            " ",
                            instrument.symbol(),
                            Long.toString(result.sequence),
                            instrument.tick().format(fill.price),
                            instrument.lot().format(fill.quantity),
                            fill.makerId.toString(),
                            (action.hasRef() ? action.refId : action.clientId).toString())));
        }
        assertThat(expected).hasSizeGreaterThan(100);
        assertThat(cells("instrument", "sequence", "price", "quantity", "maker_id", "taker_id"))
                .isEqualTo(expected);
    }

    @Test
    void tradesThatACrashKeptFromTheHistoryComeFromTheJournalIfTheyAreKnownToBeFinal() throws IOException {
        var shard = new TradingShard(root)
                .trade(List.of(Flow.order(1, "rests", Side.BUY, 100, 400)))
                .rest();
        shard.trade(List.of(Flow.order(2, "first", Side.SELL, 1, 400)));
        shard.trade(List.of(Flow.order(2, "last", Side.SELL, 1, 400)));
        assertThat(Verifier.verify(shard.replica(Site.NORTH)).fills()).isZero();

        export(shard.replica(Site.NORTH), ALL);

        assertThat(cells("taker_id")).containsExactly("first");
        assertThat(notes).anyMatch(note -> note.contains("last actions are left out"));
    }

    @Test
    void aSweepThatFillsManyBlocksIsNumberedThroughAndCanBePickedByTime() throws IOException {
        var shard = new TradingShard(root)
                .trade(IntStream.range(0, 901)
                        .mapToObj(i -> Flow.order(1, "m-" + i, Side.BUY, 1, 400))
                        .toList());
        shard.trade(List.of(Flow.order(2, "early", Side.SELL, 1, 400))).rest();
        shard.trade(List.of(Flow.order(2, "sweep", Side.SELL, 900, 400))).rest();
        export(shard.replica(Site.NORTH), ALL);
        long sweptAt = ChronoUnit.MICROS.between(
                Instant.EPOCH, Instant.parse(rows.get(1).getField("time")));

        assertThat(exportAfresh(shard, new TradeExport.Filter(sweptAt, Long.MAX_VALUE, 0)))
                .isEqualTo(IntStream.rangeClosed(1, 900)
                        .mapToObj(fill -> "sweep " + fill)
                        .toList());
        assertThat(exportAfresh(shard, new TradeExport.Filter(0, sweptAt, 0))).containsExactly("early 1");
        assertThat(exportAfresh(shard, new TradeExport.Filter(0, Long.MAX_VALUE, TradingShard.TIN.id())))
                .isEmpty();
    }

    @Test
    void aMarkOfTheLastEraIsReadAsItIsPrinted() {
        var last = new Mark(0, Integer.MAX_VALUE, 7);

        assertThat(Mark.parse(last.toString())).isEqualTo(last);
    }

    @Test
    void aMarkThatIsNotInThisHistoryIsRefused() {
        Replica replica =
                new TradingShard(root).trade(Flow.random(5, 30)).rest().replica(Site.NORTH);
        int epoch = Verifier.verify(replica).end().epoch();

        TradeExport.requireReached(replica, new Mark(0, epoch, 31));
        assertThatThrownBy(() -> TradeExport.requireReached(replica, new Mark(0, epoch, 32)))
                .hasMessageContaining("has not reached position 32");
        assertThatThrownBy(() -> TradeExport.requireReached(replica, new Mark(0, epoch + 3, 20)))
                .hasMessageContaining("another history");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "=1+1",
                "+1",
                "-1",
                "@A1",
                " =1",
                "007",
                "1e5",
                "1/2",
                "12345678901234567890",
                "TRUE",
                "Mar-5",
                "'x",
                "#N/A"
            })
    void textThatASpreadsheetWouldChangeGetsAnApostrophe(String id) {
        assertThat(Cells.text(id)).isEqualTo("'" + id);
    }

    @Test
    void otherTextIsLeftAlone() {
        for (String id : List.of("order-17", "a,\"b", "0c794caf-95bc-4924-9879-ccb3164f1f4e", "maker", "truely")) {
            assertThat(Cells.text(id)).isEqualTo(id);
        }
        assertThat(Cells.text("a;=1+1")).isEqualTo("a;'=1+1");
    }

    private List<String> exportAfresh(TradingShard shard, TradeExport.Filter filter) throws IOException {
        rows.clear();
        mark = new Mark(0, 0, 0);
        export(shard.replica(Site.NORTH), filter);
        return cells("taker_id", "fill");
    }

    private void export(Replica replica, TradeExport.Filter filter) throws IOException {
        var out = new StringWriter();
        mark = new TradeExport(TradingShard.names(replica), filter, out, notes::add).write(replica, mark);
        CsvReader.builder().ofNamedCsvRecord(out.toString()).forEach(rows::add);
    }

    private List<String> cells(String... columns) {
        return rows.stream()
                .map(row -> Stream.of(columns).map(row::getField).collect(Collectors.joining(" ")))
                .toList();
    }
}
