package halyard.flow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class FlowFileTest {
    private static final String HEADER =
            "time_us,site,account,instrument,action,client_id,ref_id,side,price,quantity,tif\n";
    private static final String CANCEL = "60,north,17,I0001,cancel,a-2,a-1,,,,\n";
    private static final String CLEAN = HEADER + """
            0,north,17,I0001,new,a-1,,sell,10050,300,gtc
            25,,942,I2400,new," 7F,""3c ",,buy,,100,ioc
            30,west,17,I0001,replace,a-3,a-1,,1000000000000000,1000000000000,
            40,south,17,I0001,reduce,007,a-1,,,5,
            """ + CANCEL;

    private final List<String> complaints = new ArrayList<>();

    private String rewrite(String text) {
        return rewrite(new ByteArrayInputStream(text.getBytes(UTF_8)));
    }

    private String rewrite(InputStream in) {
        return text(new FlowFile("f.csv", in, FlowScope.DEFAULT, (line, cause) -> complaints.add(line + ": " + cause)));
    }

    private static String text(FlowSource source) {
        var out = new ByteArrayOutputStream();
        try (source;
                var writer = new FlowWriter(out, FlowScope.DEFAULT)) {
            for (var row = new FlowRow(); source.next(row); ) {
                writer.write(row);
            }
        }
        return out.toString(UTF_8);
    }

    private static byte[] gzip(String text) throws IOException {
        var out = new ByteArrayOutputStream();
        try (var zip = new GZIPOutputStream(out)) {
            zip.write(text.getBytes(UTF_8));
        }
        return out.toByteArray();
    }

    @Test
    void filesAsPeopleSaveThemReadLikeCleanOnes() {
        for (String saved : List.of(
                CLEAN,
                "\uFEFF" + CLEAN.replace("\n", "\r\n"),
                CLEAN.replace("\n", "\r"),
                CLEAN.strip(),
                "sep=,\r\n" + CLEAN,
                CLEAN.replace("tif", "time_in_force"),
                CLEAN.replace("10050,300", "10050.0,300.0").replace(",17,", ",17.0,"),
                "\n" + CLEAN.replace("\n", "\n\n  \n,,,\n"),
                CLEAN.replace("client_id", " Client ID").replace("new", "NEW").replace("I0001", "i0001"),
                CLEAN.replace(",17,", ", 17\t,")
                        .replace("sell", " Sell ")
                        .replace("gtc", "")
                        .replace("ioc", "gtc"),
                CLEAN.replace("a-1,,,,", "a-1,any,thing,at,all"),
                CLEAN.replace("\n", ",\"a note\non two lines\"\n"))) {
            assertThat(rewrite(saved)).isEqualTo(CLEAN);
        }
        assertThat(rewrite(new ByteArrayInputStream(CLEAN.getBytes(StandardCharsets.UTF_16))))
                .isEqualTo(CLEAN);
        assertThat(complaints).isEmpty();
    }

    @Test
    void theHeaderShowsWhatSeparatesTheFields() {
        String plain = HEADER + CANCEL + CANCEL;
        for (String separator : List.of(";", "\t", ", ", "; ")) {
            assertThat(rewrite("\r\n" + plain.replace(",", separator))).isEqualTo(plain);
        }
        assertThat(complaints).isEmpty();
    }

    @Test
    void columnsGoByNameAndMayBeMissing() {
        assertThat(rewrite("ref_id,client_id,action,instrument,account\na,b,cancel,I0002,5\n,c,new,I0002,5"))
                .isEqualTo(HEADER + "0,,5,I0002,cancel,b,a,,,,\n");
        assertThat(complaints).containsExactly("3: this action needs a side column, and the header has none");
    }

    @Test
    void aMalformedRowCostsOnlyItself() {
        Map<String, String> causes = Map.ofEntries(
                Map.entry("59,,1,I0001,new,a,,buy,1,1,", "time_us goes back from 60 to 59"),
                Map.entry("99,east,1,I0001,new,a,,buy,1,1,", "site must be north, south or west, not 'east'"),
                Map.entry("99,,1800001,I0001,new,a,,buy,1,1,", "account must be a whole number from 1 to 1800000"),
                Map.entry("99,,1,I2401,new,a,,buy,1,1,", "instrument must be"),
                Map.entry("99,,1,I0001,amend,a,,buy,1,1,", "action must be new, cancel, reduce or replace"),
                Map.entry("99,,1,I0001,new,\u00e9,,buy,1,1,", "client_id must be"),
                Map.entry("99,,1,I0001,cancel,a,,,,,", "ref_id must be"),
                Map.entry("99,,1,I0001,new,a,,buy,0,1,", "price must be"),
                Map.entry("99,,1,I0001,new,a,,buy,1.5,1,", "price must be"),
                Map.entry("99,,1,I0001,replace,a,b,,,1,", "price must be"),
                Map.entry("99,,1,I0001,new,a,,buy,1,18446744073709551617,", "quantity must be"),
                Map.entry("99,,1,I0001,new,a,,buy,,1,post", "a market order can't be post-only"),
                Map.entry("99,,1,I0001,new,a,,buy,1,1", "the row has 10 fields"),
                Map.entry("99,,1,I0001,new,a,,buy,1,000,1,gtc", "the row has 12 fields"),
                Map.entry("99,,1,I0001,new,\"a,,buy,1,1,", "a quote is not closed"),
                Map.entry("99,,1,I0001,new,\"a\"b,,buy,1,1,", "a quote is not closed"),
                Map.entry("x".repeat(3_000_000), "the line is over"));
        causes.forEach((row, cause) -> {
            complaints.clear();
            String flow = HEADER + CANCEL + "\n" + row + "\n" + CANCEL + "bad\n";
            assertThat(rewrite(flow.replace("\n", "\r\n"))).isEqualTo(HEADER + CANCEL + CANCEL);
            assertThat(complaints).hasSize(2);
            assertThat(complaints.get(0)).startsWith("4: " + cause);
            assertThat(complaints.get(1)).startsWith("6: ");
        });
    }

    @Test
    void anOpenQuoteDoesNotSwallowALongFile() {
        String rows = CANCEL.repeat(100_000);
        assertThat(rewrite(HEADER + "\"" + CANCEL + rows)).isEqualTo(HEADER + rows);
        assertThat(complaints).containsExactly("2: a quote is not closed where its field ends");
    }

    @Test
    void aBadHeaderStopsTheRead() {
        assertThatThrownBy(() -> rewrite("")).hasMessageContaining("f.csv is empty");
        assertThatThrownBy(() -> rewrite(CLEAN.replace(',', '|'))).hasMessageContainingAll("line 1", "commas");
        assertThatThrownBy(() -> rewrite(CLEAN.replace("tif", "Side"))).hasMessageContaining("two columns named side");
        assertThatThrownBy(() -> rewrite(CLEAN.replace("price", "limit_price"))).hasMessageContaining("'limit_price'");
    }

    @Test
    void noColumnIsIgnoredInSilence() {
        for (String name :
                List.of("stop price (ticks)", "DisplayQty", "expires_micros", "STP", "post_only", "Order Type")) {
            assertThatThrownBy(() -> rewrite(HEADER.strip() + "," + name + "\n"))
                    .hasMessageContaining("'" + name + "'");
        }
        assertThatThrownBy(() -> rewrite(CLEAN.replace("tif", "TimeInForce (FIX)")))
                .hasMessageContaining("no tif column");
        assertThatThrownBy(() -> rewrite("time_in_force," + HEADER)).hasMessageContaining("two columns named tif");

        var in = new ByteArrayInputStream((",desk,note_stop," + HEADER).getBytes(UTF_8));
        new FlowFile("f.csv", in, FlowScope.DEFAULT, (line, cause) -> {})
                .remarkingTo(complaints::add)
                .close();
        assertThat(complaints).containsExactly("f.csv: the column 'desk' is ignored");
    }

    @Test
    void aReplaceTakesNoTermThatItCannotChange() {
        String replace = "0,,17,I0001,replace,b,a,,5,5,";
        assertThat(rewrite("sep=,\n" + HEADER.strip() + ",peak\n" + replace + ",2\n" + replace + "ioc,\n"))
                .isEqualTo(HEADER);
        assertThat(complaints)
                .containsExactly(
                        "3: peak must be empty, since a replace can't change it, not '2'",
                        "4: tif must be empty, since a replace can't change it, not 'ioc'");
    }

    @Test
    void aNumberAsAReferenceFindsItsOrderThoughPandasMadeItAFloat() {
        String rows = HEADER + "0,,17,I0001,new,%s,,sell,5,3,gtc\n0,,17,I0001,cancel,8,%s,,,,\n";
        assertThat(rewrite(rows.formatted("7", "7.0"))).isEqualTo(rows.formatted("7", "7"));
        assertThat(rewrite(rows.formatted("7.0", "7.0"))).isEqualTo(rows.formatted("7.0", "7.0"));
    }

    @Test
    void anIdThatWasSavedWithAnExponentIsABadRow() {
        String row = "0,,17,I0001,cancel,%s,%s,,,,\n";
        String sound = row.formatted("1e5", "a+1");

        assertThat(rewrite(HEADER + row.formatted("8", "1.799598251695683e+18") + row.formatted("2E+18", "7") + sound))
                .isEqualTo(HEADER + sound);
        assertThat(rewrite(HEADER + row.formatted("1.79E18", "7") + row.formatted("8", "-1.79e+18")))
                .isEqualTo(HEADER);
        assertThat(complaints)
                .hasSize(4)
                .allMatch(complaint -> complaint.toString().contains("exponent"));
    }

    @Test
    void gzipIsReadThroughAllItsPartsAndNeverCutShortSilently() throws IOException {
        var parts =
                new SequenceInputStream(new ByteArrayInputStream(gzip(CLEAN)), new ByteArrayInputStream(gzip(CANCEL)));
        assertThat(rewrite(parts)).isEqualTo(CLEAN + CANCEL);
        byte[] whole = gzip(HEADER + CANCEL.repeat(10_000));
        assertThatThrownBy(() -> rewrite(new ByteArrayInputStream(whole, 0, whole.length / 2)))
                .isInstanceOf(FlowFileException.class)
                .hasMessageContaining("can't read f.csv from line");
        assertThat(complaints).isEmpty();
    }

    @Test
    void aWrittenProfileReadsBack() {
        String written = text(Profile.of(-1, Phase.of(20_000, 1)).source());
        assertThat(written).hasLineCount(20_001);
        assertThat(rewrite(written)).isEqualTo(written);
    }

    @Test
    void readsTheNasdaqHour() {
        Path path = Path.of(System.getProperty("halyard.root", "."), "../shared/data/nasdaq-aapl.flow.csv.gz");
        assumeTrue(Files.exists(path));
        assertThat(text(FlowFile.open(path, FlowScope.DEFAULT, (line, cause) -> complaints.add(cause))))
                .hasLineCount(88_528);
        assertThat(complaints).isEmpty();
    }
}
