package halyard.relay;

import halyard.orders.Site;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a link does to traffic just now.
 *
 * @param blockedFrom the sites from which nothing gets across
 */
public record LinkConditions(Duration roundTrip, Duration jitter, Set<Site> blockedFrom) {
    private static final Duration MAX_DELAY = Duration.ofMinutes(1);

    public LinkConditions {
        checkDelay(roundTrip, jitter);
        blockedFrom = Set.copyOf(blockedFrom);
    }

    static void checkDelay(Duration roundTrip, Duration jitter) {
        for (Duration delay : List.of(roundTrip, jitter)) {
            if (delay.isNegative() || delay.compareTo(MAX_DELAY) > 0) {
                throw new IllegalArgumentException("a round trip and its jitter must each be from 0 to 60 seconds");
            }
        }
    }

    LinkConditions alsoBlocking(Site... sites) {
        Set<Site> blocked =
                Stream.concat(blockedFrom.stream(), Stream.of(sites)).collect(Collectors.toSet());
        return new LinkConditions(roundTrip, jitter, blocked);
    }

    @Override
    public String toString() {
        String blocks = blockedFrom.stream()
                .sorted()
                .map(site -> ", blocked from " + site)
                .collect(Collectors.joining());
        return "round trip " + roundTrip.toNanos() / 1e6 + " ms, jitter " + jitter.toNanos() / 1e6 + " ms" + blocks;
    }

    /** The words of the control protocol: the round trip, the jitter, and each blocked site. */
    String toWords() {
        return roundTrip + " " + jitter
                + blockedFrom.stream().sorted().map(site -> " " + site).collect(Collectors.joining());
    }

    static LinkConditions fromWords(String text) {
        List<String> words = List.of(text.split(" ", -1));
        Set<Site> blocked = words.stream().skip(2).map(Site::named).collect(Collectors.toSet());
        return new LinkConditions(Duration.parse(words.get(0)), Duration.parse(words.get(1)), blocked);
    }
}
