package halyard.costs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** None of these judges a time that it has measured. */
class CostsTest {
    @TempDir
    Path folder;

    @Test
    void eachStageGetsARowAndNothingIsLeftBehind() throws IOException {
        var text = new StringWriter();
        Build build = Build.running();

        Costs.run(
                new Costs.Settings(build, build, List.of(Stage.values()), Traffic.DEEP, 1, 2),
                folder,
                new PrintWriter(text));

        assertThat(text.toString().lines().map(line -> line.substring(0, line.indexOf(' '))))
                .containsExactly(
                        "CPU",
                        "gateway",
                        "turn",
                        "sequencer",
                        "standby",
                        "crews",
                        "matcher",
                        "repeat",
                        "indexer",
                        "helpers",
                        "RESULT");
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aBudgetIsMetUpToItsRatio() {
        assertThat(findingOf(Stage.SEQUENCER, 400, 682).problem()).isEmpty();
        assertThat(findingOf(Stage.SEQUENCER, 401, 682).problem()).contains("sequencer is over its budget");
    }

    @Test
    void aStageThatDidNoWorkHasNotMetItsBudget() {
        assertThat(findingOf(Stage.INDEXER, 0, 699).problem()).isPresent();
    }

    @Test
    void aRatioDropsOneUpsetButKeepsWorkThatRecurs() {
        double[] even = new double[150];
        Arrays.fill(even, 100);
        double[] upset = even.clone();
        upset[70] = 1_000_000;
        double[] recurring = new double[even.length];
        Arrays.setAll(recurring, round -> round % 10 == 0 ? 1100 : 100);

        assertThat(Ratio.ofBlocks(upset, even).value()).isEqualTo(1);
        assertThat(Ratio.ofBlocks(recurring, even).value()).isEqualTo(2);
    }

    @Test
    void withoutHistoryItAsksForACheckout() {
        assertThatThrownBy(() -> Baseline.find(Baseline.RELEASE, folder, line -> {}))
                .hasMessageContaining("give --baseline a checkout");
        assertThatThrownBy(() -> Baseline.find(folder.toString(), folder, line -> {}))
                .hasMessageEndingWith("is not a checkout of Halyard");
    }

    private static Finding findingOf(Stage stage, double costNs, double baselineNs) {
        Ratio ratio = Ratio.ofTotals(new double[] {costNs}, new double[] {baselineNs});
        return new Finding(stage, ratio, ratio.value());
    }
}
