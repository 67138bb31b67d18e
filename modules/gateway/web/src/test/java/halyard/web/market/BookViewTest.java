package halyard.web.market;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.queries.ViewPart;
import halyard.gateway.reports.UpdateBuilder;
import halyard.gateway.session.GatewayCore;
import halyard.orders.Site;
import halyard.venue.Instrument;
import halyard.web.SimulatedPort;
import org.junit.jupiter.api.Test;

class BookViewTest {
    @Test
    void theEndOfAnUpdateIsNotTheEndOfItsPosition() {
        var core = new GatewayCore(
                SimulatedPort.plan(), Site.NORTH, new FakeWorld(1).newLoop("gateway", 0), GatewaySettings.DEFAULT);
        var view = new BookView(
                core, new Instrument(1, "A"), 0, core.context.limits().shared.partOf("orders", 10), () -> {});
        var snapshot = new ViewPart();
        snapshot.position = 4;
        snapshot.first = true;
        snapshot.last = true;
        view.onSnapshot(snapshot);
        assertThat(view.isWhole()).isTrue();

        view.onFeedUpdate(new UpdateBuilder().finish(5, 1, 0, 1, 1, true));

        assertThat(view.isWhole()).isFalse();
        assertThat(view.position()).isEqualTo(4);
    }
}
