package halyard.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.clientprotocol.sbe.FeedUpdateDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordFileTest {
    @Test
    void manyThreadsWithNoMemoryToSpareFindWhatOneFindsInMemory(@TempDir Path folder) throws IOException {
        ScriptedVenue venue = run(150_000);
        venue.frames.remove(venue.frames(FeedUpdateDecoder.TEMPLATE_ID).get(90_000));
        Path record = write(venue, folder);

        CheckResult result = Checker.check(
                record, new CheckSettings(CheckSettings.ANSWER_LIMIT, true, MarketUse.NONE, Set.of(), 4, 0));

        assertThat(result.passed()).isFalse();
        assertThat(result.count(Verdict.VERIFIED)).isGreaterThan(50_000);
        assertThat(result).isEqualTo(venue.check(true));
        try (var files = Files.list(folder)) {
            assertThat(files).containsExactly(record);
        }
    }

    @Test
    void everyCutAndEveryChangedByteIsRefused(@TempDir Path folder) throws IOException {
        Path record = write(run(5), folder);
        byte[] whole = Files.readAllBytes(record);
        assertThat(Checker.check(record, CheckSettings.SIMULATION).passed()).isTrue();
        for (int i = 0; i < whole.length; i++) {
            assertRefused(record, Arrays.copyOf(whole, i));
            byte[] changed = whole.clone();
            changed[i] ^= (byte) (1 << (i % Byte.SIZE));
            assertRefused(record, changed);
        }
        assertRefused(record, Arrays.copyOf(whole, whole.length + 1));
    }

    @Test
    void aMissingBlockIsRefused(@TempDir Path folder) throws IOException {
        Path record = write(run(5), folder);
        byte[] whole = Files.readAllBytes(record);
        int start = RecordFormat.SIGNATURE.length();
        int length = RecordFormat.HEADER_LENGTH + ByteBuffer.wrap(whole).getInt(start + RecordFormat.PACKED_LENGTH);
        System.arraycopy(whole, start + length, whole, start, whole.length - start - length);
        assertRefused(record, Arrays.copyOf(whole, whole.length - length));
    }

    @Test
    void logonsAndHeartbeatsAreNoActivity() {
        var venue = new ScriptedVenue();
        venue.logon(1);
        venue.heartbeats();
        assertThat(venue.check(false).hasActivity()).isFalse();
    }

    @Test
    void aFeedAloneIsActivityAndSoAreOrdersAlone() {
        var watched = new ScriptedVenue();
        watched.subscribe(true);
        assertThat(watched.check(false).hasActivity()).isTrue();

        var traded = new ScriptedVenue();
        new RandomTrading(traded, 1).run(List.of(traded.logon(1), traded.logon(2)), List.of(), 5, false);
        assertThat(traded.check(false).hasActivity()).isTrue();
    }

    @Test
    void theFirmsKeyIsLeftOut() {
        var record = RecordWriter.inMemory();
        run(5).writeTo(record);
        var text = new StringBuilder();
        record.source().read(0, (block, length) -> text.append(block.getStringWithoutLengthAscii(0, length)));
        assertThat(text).isNotEmpty().doesNotContain(ScriptedVenue.KEY);
    }

    private static ScriptedVenue run(int steps) {
        var venue = new ScriptedVenue();
        List<ScriptedClient> subscribers = List.of(venue.subscribe(true), venue.subscribe(true));
        new RandomTrading(venue, 1).run(List.of(venue.logon(1), venue.logon(2)), subscribers, steps, false);
        return venue;
    }

    private static Path write(ScriptedVenue venue, Path folder) throws IOException {
        Path record = folder.resolve("record");
        venue.writeTo(RecordWriter.toFile(record));
        return record;
    }

    private static void assertRefused(Path record, byte[] content) throws IOException {
        Files.write(record, content);
        assertThatThrownBy(() -> Checker.check(record, CheckSettings.SIMULATION))
                .isInstanceOf(BadRecordException.class)
                .hasMessageContaining(record.toString());
    }
}
