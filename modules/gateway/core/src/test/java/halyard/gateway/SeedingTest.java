package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.book.Books;
import halyard.gateway.core.GatewayCore;
import halyard.orders.Era;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.venue.Firm;
import halyard.venue.Instrument;
import halyard.venue.InvalidVenueException;
import halyard.venue.Venue;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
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

    @Test
    void aChangeOfAccountsThatAResumeLostIsJournaledAgain() {
        GatewayCore core = venue.startCore();
        List<Setting> before = venue.shard.books.rules().forGateways(0);
        core.update(venue.withFirms(new Firm(1, "first", 1, 50, List.of())));
        venue.run(500);
        List<Setting> after = venue.shard.books.rules().forGateways(0);
        assertThat(after).hasAtLeastOneElementOfType(Setting.Access.class);

        resumeWithOnly(before);

        assertThat(venue.shard.books.rules().forGateways(0)).isEqualTo(after);
    }

    @Test
    void aListingThatAResumeLostIsForgotten() {
        List<Setting> before = venue.shard.books.rules().forGateways(0);
        venue.shard.books.rules().apply(new Instrument(5, "LOST").toListing());
        GatewayCore core = venue.startCore();
        assertThat(core.instruments().bySymbol("LOST")).isNotNull();

        var other = new Instrument(5, "OTHER");
        resumeWithOnly(
                Stream.concat(before.stream(), Stream.of(other.toListing())).toList());

        assertThat(core.instruments().bySymbol("LOST")).isNull();
        assertThat(core.instruments().byId(5)).isEqualTo(other);
    }

    /** The names that adapters keep by era outlive a core, and are found by their instrument. */
    @Test
    void aNewCoreKnowsNoInstrumentBeforeItsShardsEra() {
        resumeWithOnly(venue.shard.books.rules().forGateways(0));
        var seen = new LinkedHashSet<String>();

        venue.world.newLoop("second", Site.NORTH.ordinal()).start(loop -> {
            var core = new GatewayCore(sound, Site.NORTH, loop, GatewaySettings.TINY);
            return nowNs -> {
                seen.add("era " + core.era(0) + (core.instruments().byId(1) == null ? "" : ", listed"));
                return core.work(nowNs);
            };
        });
        venue.run(500);

        assertThat(seen).contains("era 0", "era 1, listed").doesNotContain("era 0, listed");
    }

    private void resumeWithOnly(List<Setting> kept) {
        venue.shard.books = new Books(1);
        kept.forEach(venue.shard.books.rules()::apply);
        venue.shard.epoch = Era.firstEpochAfter(venue.shard.epoch);
        venue.shard.lead(Site.NORTH);
        venue.run(1000);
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
