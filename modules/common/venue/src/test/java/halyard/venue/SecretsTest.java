package halyard.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files of keys and credentials, and the commands' edits to the venue file. */
class SecretsTest {
    private final Path root;
    private final TestVenue files;

    SecretsTest(@TempDir Path root) {
        this.root = root;
        files = new TestVenue(root);
    }

    @Test
    void allButTheVenueFileAndTheAuthoritysCertificateArePrivate() throws IOException {
        try (Stream<Path> all = Files.walk(root)) {
            assertThat(all.filter(Files::isRegularFile))
                    .hasSize(10 + files.read().shardCount())
                    .allSatisfy(file -> {
                        boolean isPublic = file.equals(files.file) || file.equals(files.folder.authorityCertificate());
                        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                                .isEqualTo(isPublic ? "rw-r--r--" : "rw-------");
                    });
        }
        assertThat(files.folder.authorityCertificate()).content().doesNotContain("PRIVATE");
        String operatorKey = Files.readString(files.folder.operatorKey()).strip();
        assertThat(files.read().isOperatorKey(operatorKey)).isTrue();
        assertThat(files.read().isOperatorKey(Firm.digestOf(operatorKey))).isFalse();
    }

    @Test
    void aNodeSaysWhatIsWrongWithItsCredentials() throws IOException {
        Path north = files.folder.credentialsOf("north");
        Files.setPosixFilePermissions(north, PosixFilePermissions.fromString("rw-r--r--"));
        assertNorthFails("chmod 600");
        Files.move(files.folder.credentialsOf("south"), north, StandardCopyOption.REPLACE_EXISTING);
        assertNorthFails("is not the one that the venue file lists");
        Files.writeString(north, "half a file");
        assertNorthFails("must hold one private key");
        Files.delete(north);
        assertNorthFails("halyard credentials north");
    }

    @Test
    void credentialsThatPassedThroughWindowsStillWork() throws IOException {
        Path north = files.folder.credentialsOf("north");
        Files.writeString(north, "\uFEFF" + Files.readString(north).replace("\n", "\r\n"));

        assertThat(files.read().credentials().ofNode("north")).isNotNull();
    }

    @Test
    void editsKeepCommentsAndLineEnds() throws IOException {
        files.edit(
                text -> "\uFEFF" + text.replace("[[firm]]", "[[firm]] # signed").replace("\n", "\r\n"));
        String before = Files.readString(files.file);
        Path keyFile = root.resolve("new.key");

        String digest = AccessKeys.add(files.file, "firm-2", keyFile);
        assertThat(Firm.digestOf(Files.readString(keyFile).strip())).isEqualTo(digest);
        assertThat(files.read().firms().get(1).keyDigests()).hasSize(2).endsWith(digest);
        AccessKeys.revoke(files.file, "firm-2", digest.substring(0, 8));
        before = before.replace(
                "[credentials]", "revoked_keys = [\"" + digest.substring(0, 16) + "\"]\r\n\r\n[credentials]");
        assertThat(Files.readString(files.file)).isEqualTo(before);

        Authority.renew(files.file, List.of("operator-ann"));
        assertThat(Files.readString(files.file).replaceFirst("operator-ann = .*\r\n", ""))
                .isEqualTo(before);
        Files.delete(files.folder.credentialsOf("operator"));
        assertThat(files.read().credentials().ofOperator()).isNotNull();
    }

    @Test
    void theOperatorsKeyCanBeChanged() throws IOException {
        String oldKey = Files.readString(files.folder.operatorKey()).strip();
        Path keyFile = root.resolve("new.key");

        AccessKeys.add(files.file, "operator", keyFile);
        AccessKeys.revoke(files.file, "operator", Firm.digestOf(oldKey));

        assertThat(files.read().isOperatorKey(Files.readString(keyFile).strip()))
                .isTrue();
        assertThat(files.read().isOperatorKey(oldKey)).isFalse();
    }

    @Test
    void aVenueFileWithoutAnOperatorsKeyCanBeGivenOne() {
        files.edit(text -> text.replaceFirst("operator_key_digests.*\n", ""));

        String digest = AccessKeys.add(files.file, "operator", root.resolve("new.key"));

        assertThat(files.read().operatorKeyDigests()).containsExactly(digest);
    }

    @Test
    void noFirmCanBeMistakenForTheOperators() {
        files.edit(text -> text.replace("firm-1", "operator"));

        assertThatThrownBy(files::read).hasMessageContaining("is kept for operators");
    }

    @Test
    void aRefusedEditChangesNothing() throws IOException {
        String before = Files.readString(files.file);
        String othersDigest = files.read().firms().get(0).keyDigests().get(0);
        Path keyFile = root.resolve("new.key");

        assertThatThrownBy(() -> AccessKeys.add(files.file, "nobody", keyFile)).hasMessageContaining("no firm named");
        assertThatThrownBy(() -> AccessKeys.add(files.file, "firm-1", files.folder.operatorKey()))
                .hasMessageContaining("exists");
        assertThatThrownBy(() -> AccessKeys.revoke(files.file, "firm-2", othersDigest))
                .hasMessageContaining("firm-2's digests");
        assertThatThrownBy(() -> AccessKeys.revoke(files.file, "firm-2", "")).hasMessageContaining("8 or more");
        assertThatThrownBy(() -> Authority.renew(files.file, List.of("north", "../elsewhere")))
                .hasMessageContaining("no node named");
        assertThatThrownBy(() -> new TestVenue(root)).hasMessageContaining("already holds a venue");

        assertThat(keyFile).doesNotExist();
        assertThat(Files.readString(files.file)).isEqualTo(before);
        assertThat(files.read().credentials().ofNode("north")).isNotNull();
    }

    @Test
    void credentialsThatCannotAllBeWrittenReplaceNone() throws IOException {
        List<String> members = List.of("north", "south", "west", "gateway");
        for (String unwritable : members) {
            Path file = files.folder.credentialsOf(unwritable);
            Path aside = Files.move(file, root.resolve("aside"));
            Files.createDirectory(file);

            assertThatThrownBy(() -> Authority.renew(files.file, members)).hasMessageContaining("can't write");

            Files.delete(file);
            Files.move(aside, file);
            assertThat(members)
                    .allSatisfy(member -> assertThat(files.read().credentials().ofNode(member))
                            .isNotNull());
        }
    }

    @Test
    void aVenueFileWithoutCredentialsCanBeGivenThem() throws IOException {
        files.edit(text -> text.replaceFirst("(?s)\\[credentials].*?\n\n", ""));
        Files.delete(files.folder.authorityKey());
        assertThat(Authority.lacking(files.read())).containsExactly("north", "south", "west", "gateway", "operator");

        Authority.renew(files.file, Authority.lacking(files.read()));

        assertThat(Authority.lacking(files.read())).isEmpty();
        assertThat(files.read().credentials().ofNode("gateway")).isNotNull();
    }

    @Test
    void theVenueFileRefusesWhatWouldOpenADoor() {
        Venue venue = files.read();
        String operator = venue.operatorKeyDigests().get(0);
        String north = venue.engines().get(0).address().toString();
        String text = VenueFile.text(files.file);

        assertInvalid(text.replace(operator, Firm.digestOf("")), "an empty key");
        assertInvalid(text.replace(operator, venue.firms().get(0).keyDigests().get(0)), "already given");
        assertInvalid(text.replace("\ngateway = ", "\nretired = "), "'retired' is neither a node");
        assertInvalid(text.replace("name = \"gateway\"", "name = \"operator\""), "kept for operators");
        assertInvalid(text + "[routes.west]\n\"" + north + "\" = \"far.test:1\"\n", "has no TLS");
        assertInvalid(text.replace(north, "0.0.0.0:7000"), "others dial this address");
        assertInvalid(text.replace(north, "http://host:7000"), "neither a host name");
    }

    private void assertInvalid(String text, String message) {
        assertThatThrownBy(() -> VenueFile.parse(text, files.file)).hasMessageContaining(message);
    }

    private void assertNorthFails(String message) {
        assertThatThrownBy(() -> files.read().credentials().ofNode("north")).hasMessageContaining(message);
    }
}
