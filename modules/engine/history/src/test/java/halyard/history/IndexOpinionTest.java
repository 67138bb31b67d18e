package halyard.history;

import static halyard.history.Replica.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.history.IndexExchange.Claim;
import halyard.history.IndexExchange.Opinion;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica judges files that were cut at other offsets than its own are now, up to their very ends. */
class IndexOpinionTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aRightFileIsBorneOutButNotIfItLacksWhatLiesAtItsEdges(long seed) {
        var replica = new Replica(seed);
        List<Claim> claims = new ArrayList<>();
        for (int round = 0; round < 6; round++) {
            replica.trade(1500);
            replica.market.sweep(1000);
            replica.trade(200);
            replica.sync();
            replica.world.runFor(30 * SECOND);
            replica.files(Run.PREFIX).stream()
                    .filter(name -> name.contains(Run.SLICE_INFIX) || name.contains("-table"))
                    .forEach(name -> claims.add(claimOf(replica, name)));
        }

        assertThat(claims).filteredOn(claim -> !claim.edges().isEmpty()).hasSizeGreaterThan(6);
        for (Claim claim : claims) {
            Opinion opinion =
                    await(replica, then -> replica.history.indexExchange().findDigest(claim.question(), then));
            var withoutEdges = new Claim(claim.question(), claim.digest(), Set.of());
            assertThat(claim.isRefutedBy(opinion)).as("%s", claim.question()).isFalse();
            assertThat(withoutEdges.isRefutedBy(opinion))
                    .as("%s", claim.question())
                    .isEqualTo(!claim.edges().isEmpty());
            assertThat(opinion.edges()).containsAll(claim.edges());
        }
    }

    private static Claim claimOf(Replica replica, String name) {
        try (DiskFile file = replica.disk.open(name);
                DiskFile draft = replica.disk.open(IndexExchange.DRAFT)) {
            var bytes = ByteBuffer.allocate((int) file.size());
            file.read(0, bytes);
            draft.truncate(0);
            draft.write(0, bytes.flip());
            Run run = Objects.requireNonNull(Run.in(file, name));
            var wish = new IndexWish(
                    run.kind == Run.Kind.TABLE ? IndexWish.Kind.TABLE : IndexWish.Kind.SLICE,
                    IndexWish.layoutOf(run.hasher, run.pageBytes),
                    run.hashes.first(),
                    run.start,
                    run.end);
            return await(replica, then -> replica.history.indexExchange().readDraft(wish, then));
        }
    }

    private static <T> T await(Replica replica, Consumer<Consumer<Optional<T>>> question) {
        List<Optional<T>> answers = new ArrayList<>();
        question.accept(answers::add);
        replica.await(() -> !answers.isEmpty());
        return answers.get(0).orElseThrow();
    }
}
