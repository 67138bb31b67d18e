package halyard.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VenueEditTest {
    private final TestVenue files;
    private final Path key;

    VenueEditTest(@TempDir Path root) {
        files = new TestVenue(root);
        key = root.resolve("new.key");
    }

    @Test
    void commentsInAListOfKeysStay() throws IOException {
        String ann = files.read().firms().get(0).keyDigests().get(0);
        String bob = Firm.digestOf("bob's");
        files.edit(text -> text.replace(
                "[\"" + ann + "\"]", "[ # desks\n  \"" + ann + "\", # Ann [London], \"ab\"\n  '" + bob + "' # Bob\n]"));

        String added = AccessKeys.add(files.file, "firm-1", key);
        assertThat(files.read().firms().get(0).keyDigests()).containsExactly(ann, bob, added);
        for (String digest : List.of(bob, added, ann)) {
            AccessKeys.revoke(files.file, "firm-1", digest);
        }

        assertThat(files.read().firms().get(0).keyDigests()).isEmpty();
        assertThat(Files.readString(files.file)).contains("# desks\n", "# Ann [London], \"ab\"\n", "# Bob\n");
    }

    @Test
    void anEditThroughALinkNeedsTheFilesOwnLock() throws IOException {
        Path link = Files.createSymbolicLink(files.file.resolveSibling("link.toml"), files.file);
        Path lock = files.file.resolveSibling(".venue.toml.lock");

        try (FileChannel other = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            other.lock();
            // Within one process, this stands for the wait.
            assertThatThrownBy(() -> AccessKeys.add(link, "firm-1", key))
                    .isInstanceOf(OverlappingFileLockException.class);
        }
    }

    @Test
    @SuppressWarnings("LockOnNonEnclosingClassLiteral") // It plays the other command.
    void aKeyThatAnotherCommandWroteMeanwhileIsKept() throws IOException {
        var adding = new FutureTask<>(() -> AccessKeys.add(files.file, "firm-1", key));
        var thread = new Thread(adding);
        synchronized (VenueEdit.class) {
            thread.start();
            while (thread.getState() != Thread.State.BLOCKED && thread.isAlive()) {
                Thread.onSpinWait();
            }
            Files.writeString(key, "another's");
        }

        assertThatThrownBy(adding::get).hasMessageContaining("may hold a key that is in use");
        assertThat(key).hasContent("another's");
    }

    @Test
    void aMemberWithCapitalsInItsNameFindsItsCredentials() throws IOException {
        files.edit(text -> text.replace("name = \"gateway\"", "name = \"Gateway\""));
        Authority.renew(files.file, List.of("Gateway"));
        for (String other : files.read().credentials().digests().keySet()) {
            Files.delete(files.folder.credentialsOf(other));
        }

        Credentials credentials = files.read().credentials();
        assertThat(credentials.ofAnyMember()).isSameAs(credentials.ofNode("Gateway"));
    }

    @Test
    void tabsMayStandAroundTheEqualsSign() {
        files.edit(text -> text.replace("key_digests = ", "key_digests\t=\t"));

        AccessKeys.revoke(
                files.file, "firm-1", files.read().firms().get(0).keyDigests().get(0));
        AccessKeys.revoke(
                files.file, "operator", files.read().operatorKeyDigests().get(0));

        assertThat(files.read().firms().get(0).keyDigests()).isEmpty();
        assertThat(files.read().operatorKeyDigests()).isEmpty();
    }

    @Test
    void credentialsThatCannotBeListedReplaceNone() throws IOException {
        Path own = files.folder.credentialsOf("operator");
        String before = Files.readString(own);
        files.edit(text -> text.replace("[credentials]", "[\"credentials\"]"));

        assertThatThrownBy(() -> Authority.renew(files.file, List.of("operator", "operator-ann")))
                .isInstanceOf(InvalidVenueException.class);

        assertThat(own).hasContent(before);
    }

    @Test
    void aFileThatRootChangesKeepsItsOwner() throws IOException {
        assumeTrue(Files.getAttribute(files.file, "unix:uid").equals(0), "only root can give a file away");
        Files.setAttribute(files.file, "unix:uid", 1234);
        Files.setAttribute(files.file, "unix:gid", 1235);

        AccessKeys.add(files.file, "firm-1", key);

        assertThat(Files.readAttributes(files.file, "unix:uid,gid"))
                .containsEntry("uid", 1234)
                .containsEntry("gid", 1235);
    }
}
