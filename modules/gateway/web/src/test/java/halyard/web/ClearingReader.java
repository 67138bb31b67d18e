package halyard.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.Firm;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Reads a clearing stream or a firm's, and holds its lines to the description. */
final class ClearingReader implements AutoCloseable {
    static final String KEY = "clears";

    /** Of the last batch. */
    String cursor = "";

    private final java.util.stream.Stream<String> body;
    private final Iterator<String> lines;

    ClearingReader(Address address, String target, String key) {
        var request = HttpRequest.newBuilder(
                        URI.create("http://" + address + "/v1/clearing/").resolve(target))
                .header("Authorization", "Bearer " + key);
        var response = Caller.HTTP
                .sendAsync(request.build(), HttpResponse.BodyHandlers.ofLines())
                .join();
        assertThat(response.statusCode()).isEqualTo(200);
        body = response.body();
        lines = body.iterator();
    }

    /** Gives firm 3 the clearing keys {@link #KEY} and "spare". */
    static Caller addKey(TestVenue venue) throws IOException {
        String keys = "key_digests = [\"" + Firm.digestOf("key-3") + "\"]";
        venue.edit(
                keys,
                keys + "\nclearing_key_digests = ['%s', '%s']".formatted(Firm.digestOf(KEY), Firm.digestOf("spare")));
        for (Site site : List.of(Site.NORTH, Site.SOUTH)) {
            TestVenue.await(() ->
                    new Caller(venue.address(site), "spare").get("/v1/venue").status() == 200);
        }
        return new Caller(venue.address(Site.NORTH), KEY);
    }

    static List<JsonNode> readAll(Address address, String target) {
        try (var reader = new ClearingReader(address, target, KEY)) {
            return reader.catchUp();
        }
    }

    JsonNode nextLine() {
        JsonNode line = Description.parse(lines.next());
        // Checking thousands of like events would take seconds.
        if (line.path("events").size() < 100) {
            Description.check(line.has("events") ? "ClearingBatch" : "Close", line);
        }
        cursor = line.path("cursor").asText(cursor);
        return line;
    }

    /** All that was acked before the request. */
    List<JsonNode> catchUp() {
        List<JsonNode> events = new ArrayList<>();
        JsonNode batch;
        do {
            batch = nextLine();
            batch.required("events").forEach(events::add);
        } while (batch.get("more").asBoolean());
        return events;
    }

    /** Whole batches, until there are at least so many events. */
    List<JsonNode> take(int count) {
        List<JsonNode> events = new ArrayList<>();
        while (events.size() < count) {
            nextLine().required("events").forEach(events::add);
        }
        return events;
    }

    JsonNode awaitClose() {
        JsonNode line = nextLine();
        while (line.has("events")) {
            line = nextLine();
        }
        return line;
    }

    @Override
    public void close() {
        body.close();
    }
}
