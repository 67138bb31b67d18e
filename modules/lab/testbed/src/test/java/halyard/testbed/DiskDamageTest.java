package halyard.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskDamageTest {
    @Test
    void oneBitFlipsAndNeverInSpaceThatWasOnlyPreWritten(@TempDir Path folder) throws IOException {
        byte[] used = new byte[20_000];
        Arrays.fill(used, 0, 5_000, (byte) 0xFF);
        Path spare = Files.write(folder.resolve("spare"), new byte[20_000]);
        for (int seed = 0; seed < 20; seed++) {
            Path journal = Files.write(folder.resolve("journal"), used);

            DiskDamage.flipBit(folder, new SplittableRandom(seed));

            byte[] damaged = Files.readAllBytes(journal);
            assertThat(BitSet.valueOf(damaged).cardinality()).isEqualTo(5_000 * Byte.SIZE - 1);
            assertThat(spare).hasBinaryContent(new byte[20_000]);
        }
    }
}
