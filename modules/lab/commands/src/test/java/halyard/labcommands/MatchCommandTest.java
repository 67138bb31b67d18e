package halyard.labcommands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class MatchCommandTest {
    private static final Path DATA = Path.of(System.getProperty("halyard.root", "../.."), "../shared/data");
    private static final String FLOW_HEADER =
            "time_us,account,instrument,action,client_id,ref_id,side,price,quantity\n";
    private static final String TRADES_HEADER =
            "instrument,sequence,price,quantity,maker_account,maker_id,taker_account,taker_id\n";

    private record Run(int status, String out, String err) {}

    @Test
    void reproducesNasdaqsExecutions() throws IOException {
        assumeTrue(Files.isDirectory(DATA), "the recorded data is absent");
        try (InputStream trades =
                new GZIPInputStream(Files.newInputStream(DATA.resolve("nasdaq-aapl.trades.csv.gz")))) {
            String expected = new String(trades.readAllBytes(), StandardCharsets.UTF_8);
            assertThat(match(DATA.resolve("nasdaq-aapl.flow.csv.gz"))).isEqualTo(new Run(0, expected, ""));
            assertThat(match(DATA.resolve("nasdaq-aapl.flow.csv.gz"), "--reference"))
                    .isEqualTo(new Run(0, expected, ""));
        }
    }

    @Test
    void reproducesEverySmallCase() throws IOException {
        assumeTrue(Files.isDirectory(DATA), "the recorded data is absent");
        try (Stream<Path> files = Files.list(DATA.resolve("cases"))) {
            assertThat(files.filter(file -> file.toString().endsWith(".flow.csv")))
                    .isNotEmpty()
                    .allSatisfy(flow -> {
                        Path trades = Path.of(flow.toString().replace(".flow.csv", ".trades.csv"));
                        assertThat(match(flow)).isEqualTo(new Run(0, Files.readString(trades), ""));
                        assertThat(match(flow, "--reference")).isEqualTo(match(flow));
                    });
        }
    }

    @Test
    void aMalformedRowIsReportedAndTakesNeitherANumberNorItsId(@TempDir Path folder) throws IOException {
        Run run = match(Files.writeString(folder.resolve("flow.csv"), FLOW_HEADER + """
                0,1,I0001,new,a,,sell,10,5
                0,2,I0001,new,b,,buy,10,0
                0,2,I0001,new,b,,buy,10,3
                """));

        assertThat(run.out()).isEqualTo(TRADES_HEADER + "I0001,2,10,3,1,a,2,b\n");
        assertThat(run.err()).startsWith("line 3: ").contains("quantity", "skipped 1 malformed row");
        assertThat(run.status()).isEqualTo(1);
    }

    @Test
    void everyRowBeforeTheLineWhereAStreamBreaksIsMatched(@TempDir Path folder) throws IOException {
        var text = new StringBuilder("account,instrument,action,client_id,side,price,quantity\n");
        for (int i = 0; i < 9000; i++) {
            text.append(1 + i % 2).append(",I0001,new,a-").append(i).append(i % 2 == 0 ? ",buy,5,1\n" : ",sell,5,1\n");
        }
        var packed = new ByteArrayOutputStream();
        try (var gzip = new GZIPOutputStream(packed)) {
            gzip.write(text.toString().getBytes(StandardCharsets.UTF_8));
        }
        Path file = Files.write(folder.resolve("cut.gz"), Arrays.copyOf(packed.toByteArray(), packed.size() - 4));
        var trades = new ByteArrayOutputStream();
        var err = new StringWriter();

        int status = new CommandLine(new MatchCommand(trades))
                .setErr(new PrintWriter(err, true))
                .execute(file.toString());

        assertThat(status).isNotZero();
        int rows = Integer.parseInt(err.toString().split("from line | on: ", -1)[1]) - 2;
        assertThat(rows).isGreaterThan(8192);
        assertThat(trades.toString(StandardCharsets.UTF_8)).hasLineCount(1 + rows / 2);
    }

    @Test
    void aReplacedOrderTradesUnderItsFirstNameQuotedAsCsv(@TempDir Path folder) throws IOException {
        Run run = match(Files.writeString(folder.resolve("flow.csv"), FLOW_HEADER + """
                0,1,I2400,new,"a,1",,sell,10,5
                0,2,I2400,new,"b""2",,buy,9,3
                0,2,I2400,replace,c,"b""2",,11,4
                """));

        assertThat(run).isEqualTo(new Run(0, TRADES_HEADER + "I2400,3,10,4,1,\"a,1\",2,\"b\"\"2\"\n", ""));
    }

    @Test
    void bothBooksRunAuctionsAndTerms(@TempDir Path folder) throws IOException {
        Path flow = Files.writeString(folder.resolve("flow.csv"), """
                time_us,account,instrument,action,client_id,ref_id,side,price,quantity,tif,stop_price,peak,expires_us
                0,1,I0001,new,s,,sell,100,1,,,,
                0,2,I0001,new,b,,buy,100,1,,,,
                0,,I0001,call,,,,,,,,,
                0,,I0001,reference,,,,101,,,,,
                0,,I0001,corridor,,dynamic,,,200,,,,
                0,1,I0001,new,ice,,sell,99,5,,,1,
                0,1,I0001,new,gone,,sell,98,5,gtd,,,7
                0,1,I0001,new,far,,sell,110,1,,,,
                0,2,I0001,new,b1,,buy,103,2,,,,
                0,3,I0001,new,b2,,buy,,3,auction,,,
                0,3,I0001,new,b2,,buy,,3,auction,,,
                7,,I0001,uncross,,,,,,,,,
                8,4,I0001,new,stop,,sell,,1,,90,,
                8,5,I0001,new,x,,buy,110,1,,,,
                9,6,I0001,new,near,,sell,105,1,,,,
                9,,I0001,uncross,,,,,,,,,
                """);
        String beforeTheCall = TRADES_HEADER + "I0001,2,100,1,1,s,2,b\n";

        assertThat(match(flow, "--reference")).isEqualTo(new Run(0, beforeTheCall + """
                I0001,9,101,3,1,ice,3,b2
                I0001,10,101,2,1,ice,2,b1
                I0001,14,105,1,6,near,5,x
                """, ""));
        assertThat(match(flow)).isEqualTo(match(flow, "--reference"));
    }

    private static Run match(Path flow, String... options) {
        var out = new ByteArrayOutputStream();
        var err = new StringWriter();
        int status = new CommandLine(new MatchCommand(out))
                .setErr(new PrintWriter(err))
                .execute(Stream.concat(Stream.of(options), Stream.of(flow.toString()))
                        .toArray(String[]::new));
        return new Run(status, out.toString(StandardCharsets.UTF_8), err.toString());
    }
}
