package halyard.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OwnClassesTest {
    @Test
    void aNodeLoadsTheClassesOfItsOwnStageAndTheCommonOnes(@TempDir Path lib) throws IOException {
        String classPath = String.join(
                File.pathSeparator,
                jar(lib, "halyard-book-0.6.0.jar", "halyard/book/Match$Step.class", "META-INF/MANIFEST.MF"),
                jar(lib, "halyard-reference-book-0.6.0.jar", "halyard/reference/Book.class"),
                jar(lib, "halyard-gateway-0.6.0.jar", "halyard/gateway/Router.class"),
                jar(lib, "halyard-orders-0.6.0.jar", "halyard/orders/Action.class"),
                lib.toString());

        assertThat(OwnClasses.namesIn(classPath, NodeKind.ENGINE))
                .containsExactly("halyard.book.Match$Step", "halyard.orders.Action");
        assertThat(OwnClasses.namesIn(classPath, NodeKind.GATEWAY))
                .containsExactly("halyard.gateway.Router", "halyard.orders.Action");
    }

    private static String jar(Path folder, String name, String... entries) throws IOException {
        Path file = folder.resolve(name);
        try (var zip = new ZipOutputStream(Files.newOutputStream(file))) {
            for (String entry : entries) {
                zip.putNextEntry(new ZipEntry(entry));
            }
        }
        return file.toString();
    }
}
