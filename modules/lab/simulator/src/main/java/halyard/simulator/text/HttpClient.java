package halyard.simulator.text;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;

/** A program that sends actions over HTTP, as a session whose reports a WebSocket reads. */
final class HttpClient extends TextClient {
    private final int session;
    private final List<JsonNode> acks = new ArrayList<>();

    HttpClient(TextVenue venue, String name, int session) {
        super(venue, name);
        this.session = session;
    }

    @Override
    Connection dial(boolean mayStartAfresh) {
        return new HttpPipeline(venue, name, session, ack -> {
            venue.onHeard(ack.path("shard").asInt(), ack.path("position").asLong());
            acks.add(ack);
        });
    }

    @Override
    public boolean hasCaughtUp(TrueHistory history) {
        return true;
    }

    @Override
    public void audit(TrueHistory history) {
        acks.forEach(new JsonReportAudit(venue, history, name)::check);
    }
}
