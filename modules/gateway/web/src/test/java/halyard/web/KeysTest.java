package halyard.web;

import static halyard.web.Caller.assertHas;
import static halyard.web.Caller.order;
import static halyard.web.RawSocket.get;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.admin.VenueOperator;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.Firm;
import halyard.venue.Venue;
import halyard.venue.VenueFile;
import halyard.web.net.Peers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What a change of the directory does to connections that are open. */
class KeysTest extends VenueTest {
    private static final int LIMIT = 4;

    @Override
    Peers.Limits limits() {
        return new Peers.Limits(100, LIMIT);
    }

    @BeforeAll
    void watchTheFile() {
        venue.watch.start(line -> {});
    }

    @Test
    void connectionsOfARevokedKeyAreStrangersAndLeaveTheNewKeyItsPlaces() throws IOException {
        Address west = venue.address(Site.WEST);
        List<RawSocket> sockets = new ArrayList<>();
        for (int i = 0; i < LIMIT; i++) {
            sockets.add(new RawSocket(west));
            assertThat(sockets.get(i).write(get("/v1/venue")).response()).startsWith("HTTP/1.1 200");
        }

        venue.edit(Firm.digestOf("key-1"), Firm.digestOf("new-1"));

        TestVenue.await(() -> new Caller(west, "new-1").get("/v1/venue").status() != 401);

        // The port's thread frees the places a moment after the new key is known.
        for (int tries = 1; !isServedOnANewConnection(west, "new-1"); tries++) {
            assertThat(tries).isLessThan(50);
            LockSupport.parkNanos(20_000_000);
        }
        assertThat(sockets.get(0).write(get("/v1/instruments")).response()).startsWith("HTTP/1.1 401");
        for (RawSocket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void aFirmNeitherListsNorCancelsOnAccountsThatItLostAndItsClientsMayComeBack() throws IOException {
        rival.place(201, "I3", "kept", "buy", "5", "1");
        rival.place(290, "I3", "lost", "buy", "5", "2");
        venue.caller(Site.NORTH, 3).place(301, "I3", "taker", "sell", "1", "2");
        var outdated = new Caller(venue.newServerOnThisFile(Site.SOUTH), "key-2");
        try (Stream stream = rival.session(1)) {
            venue.edit("last_account = 299", "last_account = 250");

            assertHas(stream.next(), "{'type':'close','cause':'unavailable'}");
        }

        assertThat(outdated.get("/v1/orders").ok().get("orders")).hasSize(1);
        assertThat(outdated.get("/v1/fills").ok().get("fills")).hasSize(1);
        assertHas(
                outdated.post("/v1/orders/mass_cancel", "{'client_id':'m','scope':'firm'}")
                        .ok(),
                "{'cancelled':'1'}");
        assertHas(rival.get("/v1/depth?instrument=I3").ok().at("/bids/0"), "{'price':'2','quantity':'4'}");
    }

    @Test
    void norOnAccountsThatItWasGivenAndThatWereTakenBack() throws IOException {
        Caller third = venue.caller(Site.NORTH, 3);
        venue.edit("last_account = 399", "last_account = 450");
        TestVenue.await(() -> third.post("/v1/orders", order(420, "I3", "lost", "sell", "5", "900"))
                        .status()
                == 200);
        venue.edit("last_account = 450", "last_account = 399");
        TestVenue.await(() -> third.get("/v1/orders?account=420").status() == 400);

        third.post("/v1/orders/mass_cancel", "{'client_id':'m','scope':'firm'}").ok();

        assertThat(third.get("/v1/depth?instrument=I3").ok().get("asks")).hasSize(1);
    }

    @Test
    void anApplyThatReadTheFileBeforeAKeyWasAddedDoesNotRemoveIt() throws IOException {
        Venue earlier = VenueFile.read(venue.watch.file());
        venue.edit(Firm.digestOf("key-3"), Firm.digestOf("key-3") + "\", \"" + Firm.digestOf("added"));

        assertThatThrownBy(() ->
                        new VenueOperator(earlier).directory().apply(false, () -> VenueFile.read(venue.watch.file())))
                .hasMessageContaining("has just changed");

        TestVenue.await(() ->
                new Caller(venue.address(Site.NORTH), "added").get("/v1/venue").status() == 200);
    }

    @Test
    void aRoleBoundsWhatItsKeyMayDo() throws IOException {
        String keys = "key_digests = [\"" + Firm.digestOf("key-2") + "\"]";
        venue.edit(
                keys,
                keys
                        + "\nread_only_key_digests = ['%s']\nmarket_data_key_digests = ['%s']"
                                .formatted(Firm.digestOf("reads"), Firm.digestOf("watches")));
        var reader = new Caller(venue.address(Site.NORTH), "reads");
        var watcher = new Caller(venue.address(Site.NORTH), "watches");
        TestVenue.await(() -> watcher.get("/v1/venue").status() == 200);

        reader.get("/v1/orders").ok();
        reader.post("/v1/orders", order(201, "I4", "a", "buy", "1", "1")).refuses(403, "read-only");
        reader.post("/v1/orders/mass_cancel", "{'client_id':'r','scope':'firm'}")
                .refuses(403, "read-only");
        watcher.get("/v1/depth?instrument=I4").ok();
        watcher.get("/v1/fills").refuses(403, "market-data");
        watcher.get("/v1/orders").refuses(403, "market-data");
        assertHas(watcher.get("/v1/venue").ok(), "{'role':'market_data'}");
        assertHas(reader.get("/v1/venue").ok().at("/accounts/0"), "{'first':200}");
        try (var stream = new Stream(reader.address())) {
            stream.send("{'type':'logon','key':'reads','session':1}");
            assertHas(stream.next(), "{'type':'close','cause':'bad_key'}");
        }
    }

    private static boolean isServedOnANewConnection(Address gateway, String key) {
        try (var fresh = new RawSocket(gateway)) {
            return fresh.write(get("/v1/venue").replace("key-1", key))
                    .response()
                    .startsWith("HTTP/1.1 200");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
