package halyard.fix;

import static halyard.fix.ChainsTest.cancel;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.orders.Site.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.KnownBug;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class FullDiskTest extends SharedVenue {
    private @Nullable Received answer;

    @BeforeAll
    void logOnAgainWhenEvenCancelsAreRejected() {
        var away = venue().trader(NORTH);
        away.logOut();
        try (var probe = venue().trader(NORTH)) {
            List<String> symbols = List.of(venue().newSymbol(), venue().newSymbol());
            symbols.forEach(symbol -> probe.ask(cancel("c", "none", symbol)).has("20007=RESERVED"));
            venue().leaveFreeOnEveryDisk(400 << 20);
            int tries = 0;
            for (String symbol : symbols) {
                do {
                    assertThat(++tries).isLessThan(600);
                    RawClient.pause(50);
                    probe.send(cancel("c" + tries, "none" + tries, symbol));
                } while (!probe.next().get(20020).equals("DISK_FULL"));
            }
        }
        try (var again = new RawClient(venue().address(NORTH), away.session)) {
            answer = again.logOn(ACME_KEY, "141=Y");
        }
    }

    @Test
    @KnownBug("full-disk-shuts-fix-out")
    void aSessionCanLogOn() {
        Objects.requireNonNull(answer).has("35=A");
    }

    @Test
    void aRefusedLogonIsToldWhy() {
        Objects.requireNonNull(answer).says("disks are full");
    }
}
