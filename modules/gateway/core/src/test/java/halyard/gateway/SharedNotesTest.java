package halyard.gateway;

import static halyard.gateway.TestVenue.amend;
import static halyard.gateway.TestVenue.cancel;
import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.names.Notebook;
import halyard.gateway.core.names.SpelledId;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Site;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A flood of failed requests fills a port's notes. A cancel then names the first of 1,500 rejected replaces. */
class SharedNotesTest {
    private final TestVenue venue = new TestVenue(Site.NORTH);
    private final GatewayCore core = venue.startCore();
    private final TextClient client = new TextClient(core);
    private final Notebook rival = client.port.notebookOf(2);
    private final Action order = sell("order", 1, 100);

    @BeforeEach
    void restTheOrder() {
        venue.run(100);
        client.send(order);
        venue.run(100);
        assertThat(isOpen()).isTrue();
    }

    @Test
    void anotherFirmsRejectsEraseNoChain() {
        flood(id -> rival.note(core, id, null, null).onUnsent(core));
        shedReplaces();

        assertTheCancelWorks();
    }

    @Test
    void norDoItsInvalidRequests() {
        flood(id -> rival.noteForItself(core, id, null, null));
        shedReplaces();

        assertTheCancelWorks();
    }

    @Test
    void norDoTheFirmsOwnRejectedOrders() {
        shedReplaces();
        Notebook own = client.port.notebookOf(1);
        flood(id -> own.note(core, id, null, null).onUnsent(core));

        assertTheCancelWorks();
    }

    private static void flood(Consumer<SpelledId> fail) {
        for (int i = 0; i < 140_000; i++) {
            fail.accept(new SpelledId(2, "ANY", ClientId.of("n" + i)));
        }
    }

    private void shedReplaces() {
        for (int i = 0; i < 1500; i++) {
            client.shed(amend(ActionKind.REPLACE, "r" + i, order, 1, 100));
        }
    }

    private void assertTheCancelWorks() {
        venue.run(400);
        client.send(cancel("cancel", sell("r0", 1, 100)));
        venue.run(400);
        assertThat(isOpen()).isFalse();
    }

    private boolean isOpen() {
        return venue.shard.books.isOpen(order.account, order.instrument, order.clientId);
    }
}
