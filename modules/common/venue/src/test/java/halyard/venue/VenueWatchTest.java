package halyard.venue;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VenueWatchTest {
    private final TestVenue files;
    private final VenueWatch watch;
    private final List<Venue> heard = new ArrayList<>();

    VenueWatchTest(@TempDir Path root) {
        files = new TestVenue(root);
        watch = new VenueWatch(files.file);
        watch.listen(heard::add);
        files.show(watch);
    }

    @Test
    void listenersHearEachRealChangeOnce() {
        files.edit(text -> text + "# a comment\n");
        files.show(watch);
        assertThat(heard).hasSize(1);

        files.edit(text -> text.replace("firm-8", "acme"));
        files.show(watch, watch);

        assertThat(heard).hasSize(2).last().isEqualTo(files.read()).isEqualTo(watch.current());
        assertThat(files.log).singleElement().asString().startsWith("has read a change");
    }

    @Test
    void aFileThatIsStillBeingWrittenRevokesNothing() throws IOException {
        String whole = Files.readString(files.file);

        Files.writeString(files.file, whole.substring(0, whole.lastIndexOf("[[firm]]")));
        watch.look(files.log::add);
        Files.writeString(files.file, whole);
        files.show(watch);

        assertThat(heard).hasSize(1);
    }

    @Test
    void aFileThatCannotBeUsedIsReportedOnceAndChangesNothing() throws IOException {
        String whole = Files.readString(files.file);
        for (String wrong : List.of(
                whole + "oops",
                whole.replaceFirst("id = \".*\"", "id = \"0000000000000001\""),
                whole.replaceFirst("(?s)\\[credentials].*?\n\n", ""))) {
            files.edit(text -> wrong);
            files.show(watch, watch);
        }
        Files.delete(files.file);
        files.show(watch, watch);

        assertThat(heard).hasSize(1);
        assertThat(files.log).hasSize(4).allMatch(line -> line.startsWith("ignores a change"));
    }

    @Test
    void anEngineMovesOnlyTogetherWithNewCredentials() {
        String address = watch.current().engines().get(0).address().toString();

        files.edit(text -> text.replace(address, "elsewhere.test:7000"));
        files.show(watch);
        assertThat(heard).hasSize(1);
        assertThat(files.log).singleElement().asString().contains("halyard credentials north");

        Authority.renew(files.file, List.of("north"));
        files.show(watch);
        assertThat(watch.current().engines().get(0).address().host()).isEqualTo("elsewhere.test");
    }

    @Test
    void aTenancyRisesOnlyWithNewCredentialsAndNeverFalls() throws IOException {
        String stale = Files.readString(files.file);

        files.edit(text -> text.replaceFirst("\\[\\[engine]]", "$0\ntenancy = 1"));
        files.show(watch);
        assertThat(files.log).singleElement().asString().contains("halyard credentials north");

        Authority.renew(files.file, List.of("north"));
        files.show(watch);
        files.edit(text -> stale);
        files.show(watch);

        assertThat(files.log).last().asString().contains("ignores a change", "it is old");
        assertThat(watch.current().engines().get(0).tenancy()).isEqualTo(1);
    }

    @Test
    void aListenerThatFailsKeepsTheChangeFromNoOther() {
        watch.listen(venue -> {
            if (heard.size() > 1) {
                throw new IllegalStateException("broken");
            }
        });
        List<Venue> later = new ArrayList<>();
        watch.listen(later::add);

        files.edit(text -> text.replace("firm-8", "acme"));
        files.show(watch);

        assertThat(later).last().isEqualTo(files.read());
        assertThat(files.log).anyMatch(line -> line.contains("broken"));
    }

    @Test
    void aChangeThatMetAPassingFaultIsTriedAgainAndReportedOnce() {
        files.edit(text -> text.replace("firm-8", "acme"));
        for (int looks = 0; looks < 4; looks++) {
            watch.look(
                    file -> {
                        throw new UncheckedIOException("can't read it", new IOException("Permission denied"));
                    },
                    files.log::add);
        }
        assertThat(files.log).singleElement().asString().startsWith("ignores a change");

        files.show(watch);

        assertThat(watch.current()).isEqualTo(files.read());
    }
}
