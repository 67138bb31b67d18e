package halyard.flow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.orders.OrderTerms;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RulebookRowsTest {
    private static final String HEADER =
            "time_us,site,account,instrument,action,client_id,ref_id,side,price,quantity,tif,"
                    + "stop_price,peak,expires_us,self_trade\n";
    private static final String PLAIN = "5,,1,I0001,new,p,,buy,10,1,gtc,,,,\n";
    private static final String ROWS = """
            5,,,I0001,reference,,,,100,,,,,,
            5,,,I0001,corridor,,static,,,500,,,,,
            5,,,I0001,corridor,,wide,,,0,,,,,
            5,,,I0002,call,,,,,,,,,,
            5,,1,I0002,new,a,,buy,,5,auction,,,,
            5,,1,I0001,new,b,,sell,,5,day,90,,,
            5,,1,I0001,replace,c,b,,,6,,91,,,
            5,,1,I0001,new,d,,sell,101,500,gtc,,5,,
            5,,1,I0001,new,e,,sell,101,5,gtd,,,0,
            5,west,1,I0001,new,f,,buy,,5,ioc,,,,decrement
            5,,,I0002,uncross,,,,,,,,,,
            """;

    private final List<String> complaints = new ArrayList<>();

    @Test
    void everyRowIsWrittenAsItWasRead() {
        String clean = HEADER + ROWS.replace("\n", "\n" + PLAIN);
        assertThat(rewrite(file(clean).withAllRules())).isEqualTo(clean);
        String saved = clean.replace("stop_price", "Stop Price")
                .replace("static", " Static ")
                .replace(",,,I0002,call,,", ",,7,I0002,CALL,x,");
        assertThat(rewrite(file(saved).withAllRules())).isEqualTo(clean);
        assertThat(complaints).isEmpty();
    }

    @Test
    void aClientsReaderStopsAtAnOperatorsRow() {
        ROWS.lines().filter(row -> row.startsWith("5,,,")).forEach(other -> {
            FlowFile flow = file(HEADER + PLAIN + other + "\n" + PLAIN);
            assertThat(flow.next(new FlowRow())).isTrue();
            assertThatThrownBy(() -> flow.next(new FlowRow()))
                    .isInstanceOf(FlowFileException.class)
                    .hasMessageContainingAll("line 3", "a running venue takes no", "`halyard match`");
        });
    }

    @Test
    void defaultsAndUnusedFieldsLeaveARowPlain() {
        String cancel = "5,,1,I0001,cancel,c,p,,,,";
        assertThat(rewrite(file(HEADER + PLAIN.strip() + "cancel_incoming\n" + cancel + "gtd,1,2,3,decrement\n")))
                .isEqualTo(HEADER + PLAIN + cancel + ",,,,\n");
    }

    @Test
    void aFileOfStopsNeedsNoPriceColumn() {
        FlowFile flow = file("account,instrument,action,client_id,side,quantity,stop_price\n1,I0001,new,a,buy,2,9");
        assertThat(rewrite(flow.withAllRules())).isEqualTo(HEADER + "0,,1,I0001,new,a,,buy,,2,gtc,9,,,\n");
    }

    @Test
    void badTermsCostOnlyTheirRow() {
        Map<String, String> causes = Map.ofEntries(
                Map.entry("new,a,,buy,10,1,gtc,0,,,", "stop_price must be a whole number from 1"),
                Map.entry("new,a,,buy,10,1,ioc,9,,,", "a stop order must be gtc, day or gtd"),
                Map.entry("new,a,,buy,10,1,gtc,9,1,,", "a stop order can't have a peak"),
                Map.entry("new,a,,buy,10,1,gtc,,0,,", "peak must be a whole number from 1"),
                Map.entry("new,a,,buy,10,101,gtc,,1,,", "an iceberg's quantity must be at most 100 times its peak"),
                Map.entry("new,a,,buy,,5,gtc,,1,,", "an iceberg must be a gtc, day or gtd limit order"),
                Map.entry("new,a,,buy,10,1,gtd,,,,", "expires_us must be a whole number"),
                Map.entry("new,a,,buy,10,1,gtd,,,31104000000006,", "the expiry must be at most 360 days ahead"),
                Map.entry("new,a,,buy,10,1,,,,9,", "an order with expires_us must have the tif gtd"),
                Map.entry(
                        "new,a,,buy,10,1,opg,,,,",
                        "tif must be gtc, ioc, fok, post, day or day_post (or auction or gtd)"),
                Map.entry("new,a,,buy,10,1,gtc,,,,none", "self_trade must be cancel_incoming, cancel_resting,"),
                Map.entry("reference,,,,,,,,,,", "price must be"),
                Map.entry("corridor,,narrow,,,5,,,,,", "ref_id must be dynamic, static or wide, not 'narrow'"),
                Map.entry("corridor,,wide,,,2.5,,,,,", "quantity must be"));
        causes.forEach((row, cause) -> {
            complaints.clear();
            assertThat(rewrite(file(HEADER + "5,,1,I0001," + row + "\n" + PLAIN).withAllRules()))
                    .isEqualTo(HEADER + PLAIN);
            assertThat(complaints).singleElement().asString().startsWith("2: " + cause);
        });
    }

    @Test
    void aWriterOfPlainRowsDropsNoTerm() {
        var row = new FlowRow();
        file(HEADER + PLAIN).next(row);
        var terms = new OrderTerms();
        terms.peak = 1;
        row.action.setTerms(terms);
        try (var writer = new FlowWriter(new ByteArrayOutputStream(), FlowScope.DEFAULT)) {
            assertThatThrownBy(() -> writer.write(row)).hasMessageContaining("peak column");
        }
    }

    private FlowFile file(String text) {
        var in = new ByteArrayInputStream(text.getBytes(UTF_8));
        return new FlowFile("f.csv", in, FlowScope.DEFAULT, (line, cause) -> complaints.add(line + ": " + cause));
    }

    private static String rewrite(FlowFile flow) {
        var out = new ByteArrayOutputStream();
        try (var writer = FlowWriter.withAllRules(out, FlowScope.DEFAULT)) {
            for (var row = new FlowRow(); flow.next(row); ) {
                writer.write(row);
            }
        }
        return out.toString(UTF_8);
    }
}
