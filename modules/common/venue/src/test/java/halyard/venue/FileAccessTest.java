package halyard.venue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command that rewrites a file leaves who may use it as it was. */
class FileAccessTest {
    private final Path root;
    private final TestVenue files;

    FileAccessTest(@TempDir Path root) {
        this.root = root;
        files = new TestVenue(root);
    }

    @Test
    void theVenueFileKeepsItsAcl() throws Exception {
        shell("chmod 400 venue.toml && setfacl -m u:65534:rw venue.toml");
        assertRenewalKeepsAccessTo("venue.toml");
    }

    @Test
    void theVenueFileGainsNothingFromItsFoldersDefaultAcl() throws Exception {
        shell("chmod 660 venue.toml && setfacl -d -m u:65534:rw .");
        assertRenewalKeepsAccessTo("venue.toml");
    }

    @Test
    void aNodeThatCouldReadItsCredentialsCanReadTheNewOnes() throws Exception {
        shell("setfacl -m u:65534:r,g::r credentials/gateway.pem");
        assertRenewalKeepsAccessTo("credentials/gateway.pem");
    }

    @Test
    void credentialsThatAnyoneCouldReadAreReplacedByPrivateOnes() throws Exception {
        Path leaked = files.folder.credentialsOf("gateway");
        Files.setPosixFilePermissions(leaked, PosixFilePermissions.fromString("rw-r--r--"));

        Authority.renew(files.file, List.of("gateway"));

        assertThat(Files.getPosixFilePermissions(leaked)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void aHardLinkToTheVenueFileGetsEveryChange() throws Exception {
        Path file = files.folder.venueFile();
        Path link = Files.createLink(root.resolve("link.toml"), file);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r--r--"));

        Authority.renew(files.file, List.of("gateway"));

        assertThat(link).hasSameTextualContentAs(file);
        assertThat(Files.isSameFile(link, file)).isTrue();
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("r--r--r--"));
    }

    private void assertRenewalKeepsAccessTo(String file) throws Exception {
        String access = shell("getfacl -n " + file);
        String text = Files.readString(root.resolve(file));

        Authority.renew(files.file, List.of("gateway"));

        assertThat(root.resolve(file)).content().isNotEqualTo(text);
        assertThat(shell("getfacl -n " + file)).isEqualTo(access);
    }

    private String shell(String command) throws Exception {
        Process process =
                new ProcessBuilder("sh", "-c", command).directory(root.toFile()).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assumeTrue(process.waitFor() == 0, "it needs the acl package, and a file system with ACLs");
        return output;
    }
}
