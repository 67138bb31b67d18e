package halyard.fix.resume;

import static halyard.fix.resume.RevocableReports.MAX_REPORTS;
import static halyard.fix.resume.RevocableReports.PERIOD_NS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RevocableReportsTest {
    private final RevocableReports reports = new RevocableReports();

    @Test
    void thePeriodRunsFromTheReceiptHoweverLongThatTook() {
        reports.add(7);
        reports.onQuestion(8, 0);
        reports.add(9);
        reports.onReceipt(8, 3 * PERIOD_NS);

        reports.onQuestion(9, 4 * PERIOD_NS - 1);
        assertThat(reports.first()).isEqualTo(7);
        reports.onQuestion(9, 4 * PERIOD_NS);
        assertThat(reports.first()).isEqualTo(9);
    }

    @Test
    void aBusySessionHoldsBackOnlyItsLatestReports() {
        LongStream.rangeClosed(1, 100_000).forEach(reports::add);

        reports.onQuestion(100_000, 0);

        assertThat(100_001 - reports.first()).isBetween((long) MAX_REPORTS, MAX_REPORTS * 9L / 8);
    }

    @Test
    void aQuietSessionIsAskedOnceMore() {
        reports.add(7);
        reports.onQuestion(7, 0);
        reports.onReceipt(7, 0);
        assertThat(reports.isOverdue(PERIOD_NS)).isFalse();
        assertThat(reports.isOverdue(2 * PERIOD_NS)).isTrue();

        reports.onQuestion(7, 2 * PERIOD_NS);

        assertThat(reports.first()).isEqualTo(Long.MAX_VALUE);
        assertThat(reports.isOverdue(9 * PERIOD_NS)).isFalse();
    }
}
