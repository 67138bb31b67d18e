package halyard.relay;

import halyard.orders.Site;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Role;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Answers {@link RelayControl}. A request and its reply are each one frame of ASCII words. */
final class ControlServer implements LinkHandler {
    static final int MAX_FRAME_LENGTH = 1024;
    static final String OK = "ok ";

    private static final int MAX_BACKLOG = 64 * 1024;

    private final RelaySettings settings;
    private final List<Route> routes;
    private final Consumer<LinkConditions> onChange;
    private LinkConditions conditions;

    ControlServer(
            RelaySettings settings, List<Route> routes, LinkConditions conditions, Consumer<LinkConditions> onChange) {
        this.settings = settings;
        this.routes = routes;
        this.conditions = conditions;
        this.onChange = onChange;
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int length) {
        if (!link.isFrom(Role.OPERATOR)) {
            link.close();
            return;
        }
        String reply;
        try {
            LinkConditions next =
                    after(frame.getStringWithoutLengthAscii(0, length).split(" ", -1));
            if (!next.equals(conditions)) {
                conditions = next;
                onChange.accept(next);
            }
            reply = OK + next.toWords();
        } catch (IllegalArgumentException | DateTimeParseException refusal) {
            reply = String.valueOf(refusal.getMessage());
        }
        link.commit(link.claim(reply.length()).putStringWithoutLengthAscii(0, reply));
        if (link.backlog() > MAX_BACKLOG) {
            link.close();
        }
    }

    @Override
    public void onClosed(Link link) {}

    private LinkConditions after(String[] words) {
        return switch (words[0] + "/" + (words.length - 1)) {
            case "conditions/0" -> conditions;
            case "block/0" -> conditions.alsoBlocking(settings.first(), settings.second());
            case "block/1" -> conditions.alsoBlocking(endNamed(words[1]));
            case "block-route/1" -> conditions.withRoute(entranceAt(words[1]), true);
            case "heal-route/1" -> conditions.withRoute(entranceAt(words[1]), false);
            case "heal/0" ->
                new LinkConditions(
                        conditions.roundTrip(), conditions.jitter(), conditions.bytesASecond(), Set.of(), Set.of());
            case "delay/2" ->
                new LinkConditions(
                        Duration.parse(words[1]),
                        Duration.parse(words[2]),
                        conditions.bytesASecond(),
                        conditions.blockedFrom(),
                        conditions.blockedPorts());
            case "bandwidth/1" ->
                new LinkConditions(
                        conditions.roundTrip(),
                        conditions.jitter(),
                        Long.parseLong(words[1]),
                        conditions.blockedFrom(),
                        conditions.blockedPorts());
            default ->
                throw new IllegalArgumentException(
                        "the commands are conditions, block [SITE], heal, block-route PORT, heal-route PORT, bandwidth BYTES-A-SECOND and delay ROUND-TRIP JITTER");
        };
    }

    private int entranceAt(String word) {
        int port = Integer.parseInt(word);
        if (routes.stream().noneMatch(route -> route.entrance().port() == port)) {
            throw new IllegalArgumentException("no route begins at port " + port);
        }
        return port;
    }

    private Site endNamed(String name) {
        Site site = Site.named(name);
        settings.requireEnd(site);
        return site;
    }
}
