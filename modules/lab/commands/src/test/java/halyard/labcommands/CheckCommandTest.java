package halyard.labcommands;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.check.RecordWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class CheckCommandTest {
    @Test
    void aRecordWithNothingToCheckFails(@TempDir Path folder) throws IOException {
        Path record = folder.resolve("record");
        RecordWriter.toFile(record).close();
        var out = new StringWriter();

        int status =
                new CommandLine(new CheckCommand()).setOut(new PrintWriter(out)).execute(record.toString());

        assertThat(status).isEqualTo(1);
        assertThat(out.toString()).startsWith("There was nothing to check").doesNotContain("no violation");
    }
}
