package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;

/** One command, run in this process. */
record Run(int status, String out, String err) {
    static Run of(Object... words) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int status = Halyard.commandLine()
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(Arrays.stream(words).map(Object::toString).toArray(String[]::new));
        return new Run(status, out.toString(), err.toString());
    }

    /** Returns what it printed. */
    String succeeds() {
        assertThat(status).as(out + err).isZero();
        return out;
    }

    void failsWith(String message) {
        assertThat(status).as(out + err).isNotZero();
        assertThat(err).startsWith("halyard: ").contains(message).hasLineCount(1);
    }
}
