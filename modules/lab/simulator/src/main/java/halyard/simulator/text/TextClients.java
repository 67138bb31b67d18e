package halyard.simulator.text;

import halyard.client.GatewayAddress;
import halyard.simulator.text.Findings.Promise;
import java.util.ArrayList;
import java.util.List;

/** The FIX, WebSocket and HTTP clients of one run, their trading, and the audits of what they hear. */
public final class TextClients {
    private final TextVenue venue;
    private final List<AuditedClient> clients = new ArrayList<>();
    private final RandomRequests requests;

    public TextClients(TextVenue venue, List<GatewayAddress> binaryPorts) {
        this.venue = venue;
        List<TextClient> traders = List.of(
                new FixClient(venue, "1", false),
                new FixClient(venue, venue.oneIn(2) ? "2" : "DESK", false),
                new WebSocketClient(venue, 11),
                new WebSocketClient(venue, 12),
                new HttpClient(venue, "http-12", 12),
                new HttpClient(venue, "http-13a", 13),
                new HttpClient(venue, "http-13b", 13));
        clients.addAll(traders);
        clients.addAll(
                List.of(new WebSocketClient(venue, 13), new FixClient(venue, "COPY", true), new FillPager(venue)));
        clients.add(new LibraryReader(venue, binaryPorts, 13));
        requests = new RandomRequests(venue, traders);
    }

    public void start(boolean sendsQuotes) {
        clients.forEach(AuditedClient::start);
        requests.start(sendsQuotes);
    }

    /** They send no more requests, and keep their connections. */
    public void stop() {
        requests.stop();
        clients.forEach(AuditedClient::calmDown);
    }

    public void replayElsewhere() {
        clients.forEach(AuditedClient::replayElsewhere);
    }

    /** Whether each is connected, and has all its answers. */
    public boolean areSettled() {
        return clients.stream().allMatch(AuditedClient::isSettled);
    }

    public boolean haveCaughtUp(TrueHistory history) {
        return clients.stream().allMatch(client -> client.hasCaughtUp(history));
    }

    /** Throws if any promise was broken. */
    public void audit(TrueHistory history) {
        for (AuditedClient client : clients) {
            venue.findings.require(
                    client.isSettled(), Promise.ONE_ANSWER_IN_TIME, () -> client + " still lacks a logon or an answer");
            client.audit(history);
        }
        AnswerAudit.check(venue, history);
        venue.sent
                .questions()
                .forEach(question ->
                        new FixReportAudit(venue, history, question.connection.toString(), 0).checkStatus(question));
        new ChainAudit(venue, history).check();
        venue.findings.throwIfAny();
    }
}
