package halyard.shardprotocol;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.ClientId;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** At position 10, a request named "b", a failed replace of the order "a". "b" has been sequenced all the same. */
class NameResolverTest {
    private static final ClientId A = ClientId.of("a");
    private static final ClientId B = ClientId.of("b");
    private static final ClientId UNUSED = ClientId.of("link");

    @ParameterizedTest
    @CsvSource({"NEW_ORDER, 10, SEQUENCED, b", "NEW_ORDER, 11, AMBIGUOUS, ", "AMENDMENT, 11, SEQUENCED, a"})
    void aLaterUseCountsOnlyIfItLeadsToTheSameOrder(
            IdUses.Use useOfB, long positionOfB, Resolution resolution, @Nullable String order) {
        var names = new NameList();
        names.add(B, 10, NameList.UNDATED);
        names.add(A);
        var firstId = new ClientId();

        assertThat(new NameResolver().resolve(names, new Uses(useOfB, positionOfB), firstId))
                .isEqualTo(resolution);
        assertThat(resolution.hasFirstId() ? firstId.toString() : null).isEqualTo(order);
    }

    @ParameterizedTest
    @CsvSource({"link, SEQUENCED, a", "another, AMBIGUOUS, "})
    void aLaterUseThatMetNoOrderIsPassedOnlyIfItNamedALinkOfTheChain(
            String leftOut, Resolution resolution, @Nullable String order) {
        var names = new NameList();
        names.add(B, 10, NameList.UNDATED);
        names.leaveOut(ClientId.of(leftOut));
        names.add(A);
        var copy = new NameList();
        copy.set(names);
        var firstId = new ClientId();

        assertThat(new NameResolver().resolve(copy, new Uses(IdUses.Use.STRAY_AMENDMENT, 11), firstId))
                .isEqualTo(resolution);
        assertThat(resolution.hasFirstId() ? firstId.toString() : null).isEqualTo(order);
    }

    private record Uses(IdUses.Use ofB, long positionOfB) implements IdUses {
        @Override
        public Use of(ClientId id, ClientId named) {
            named.set(ofB == Use.STRAY_AMENDMENT ? UNUSED : A);
            if (id.equals(UNUSED)) {
                return Use.NONE;
            }
            return id.equals(B) ? ofB : Use.NEW_ORDER;
        }

        @Override
        public Place placeOf(ClientId id) {
            long position = id.equals(B) ? positionOfB : 1;
            return new Place(position, new Stamp(1, position));
        }
    }
}
