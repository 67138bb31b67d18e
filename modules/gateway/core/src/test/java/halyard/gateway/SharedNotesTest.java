package halyard.gateway;

import static halyard.gateway.TestVenue.amend;
import static halyard.gateway.TestVenue.cancel;
import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.names.Notebook;
import halyard.gateway.core.names.RequestNote;
import halyard.gateway.core.names.SpelledId;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Site;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cancel names a failed replace, after others' failures have filled the port's notes or have had the same ID. */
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

    @Test
    void norDoesAnotherClientsReplaceWithThatIdWhichTurnsOutInvalid() {
        client.shed(amend(ActionKind.REPLACE, "r0", order, 1, 100));
        Notebook other = client.port.notebookOf(1);

        other.keepToItself(core, noteAReplace(other, "other"));

        assertTheCancelWorks();
    }

    @Test
    void aClientKeepsItsOwnInvalidReplaceThoughAnothersWithThatIdWasReadMeanwhile() {
        Notebook other = client.port.notebookOf(1);
        RequestNote own = noteAReplace(client.notebook, "order");
        RequestNote anothers = noteAReplace(other, "other");

        client.notebook.keepToItself(core, own);
        other.keepToItself(core, anothers);

        assertTheCancelWorks();
    }

    @Test
    void butNotInPlaceOfItsOwnLaterOne() {
        RequestNote invalid = noteAReplace(client.notebook, "other");
        noteAReplace(client.notebook, "order").onUnsent(core);

        client.notebook.keepToItself(core, invalid);

        assertTheCancelWorks();
    }

    private RequestNote noteAReplace(Notebook notebook, String named) {
        String symbol = Objects.requireNonNull(core.instruments().byId(order.instrument))
                .symbol();
        return notebook.note(core, new SpelledId(order.account, symbol, ClientId.of("r0")), ClientId.of(named), null);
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
