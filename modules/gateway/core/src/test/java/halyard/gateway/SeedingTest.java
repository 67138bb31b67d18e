package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.gateway.core.GatewayCore;
import halyard.orders.Site;
import halyard.venue.Firm;
import halyard.venue.InvalidVenueException;
import halyard.venue.Venue;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class SeedingTest {
    private final TestVenue venue = new TestVenue(Site.NORTH);
    private final Venue sound = venue.withFirms(new Firm(1, "first", 1, 100, List.of()));
    private final Venue wrong = venue.withFirms(new Firm(1, "renamed", 1, 100, List.of()));

    @Test
    void aChangeThatCameBeforeAShardWasHeardDoesNotStopTheGateway() {
        heardAfterChanging(sound, wrong).requireSoundFile();

        assertThat(venue.world.logs()).anyMatch(line -> line.text().contains("takes no instrument or firm"));
    }

    @Test
    void aGatewayThatStartsOnAFileThatAShardContradictsStops() {
        assertThatThrownBy(heardAfterChanging(wrong, wrong)::requireSoundFile)
                .isInstanceOf(InvalidVenueException.class);
    }

    private GatewayCore heardAfterChanging(Venue atStart, Venue changed) {
        var made = new AtomicReference<GatewayCore>();
        venue.world.newLoop("second", Site.NORTH.ordinal()).start(loop -> {
            var core = new GatewayCore(atStart, Site.NORTH, loop, GatewaySettings.TINY);
            core.update(changed);
            made.set(core);
            return core;
        });
        venue.run(500);
        return Objects.requireNonNull(made.get());
    }
}
