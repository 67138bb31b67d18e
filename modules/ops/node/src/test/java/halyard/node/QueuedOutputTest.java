package halyard.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class QueuedOutputTest {
    @Test
    @Timeout(30)
    void aReaderThatStallsHoldsUpNoWriterAndLaterLearnsWhatItMissed() throws IOException {
        var pipe = new PipedInputStream();
        var log = new PrintStream(new QueuedOutput(new PipedOutputStream(pipe), "test-output"), false, UTF_8);
        String line = "x".repeat(999);

        for (int i = 0; i < 4000; i++) {
            log.println(line);
        }
        log.flush();

        var reader = new BufferedReader(new InputStreamReader(pipe, UTF_8));
        assertThat(reader.lines().filter(read -> !read.equals(line)).findFirst().orElseThrow())
                .matches("dropped [0-9]+ lines of this log, because nothing was reading it");
    }
}
