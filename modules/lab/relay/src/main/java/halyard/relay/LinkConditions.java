package halyard.relay;

import halyard.orders.Site;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a link does to traffic just now.
 *
 * @param bytesASecond what each direction carries, over all its connections
 * @param blockedFrom the sites from which nothing gets across
 * @param blockedPorts the entrances of the routes on which nothing gets across, either way
 */
public record LinkConditions(
        Duration roundTrip, Duration jitter, long bytesASecond, Set<Site> blockedFrom, Set<Integer> blockedPorts) {
    public static final long UNLIMITED = Long.MAX_VALUE;

    private static final Duration MAX_DELAY = Duration.ofMinutes(1);

    public LinkConditions {
        checkDelay(roundTrip, jitter);
        if (bytesASecond < 1) {
            throw new IllegalArgumentException("a link must carry at least 1 byte a second");
        }
        blockedFrom = Set.copyOf(blockedFrom);
        blockedPorts = Set.copyOf(blockedPorts);
    }

    public LinkConditions(Duration roundTrip, Duration jitter, Set<Site> blockedFrom) {
        this(roundTrip, jitter, UNLIMITED, blockedFrom, Set.of());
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
        return new LinkConditions(roundTrip, jitter, bytesASecond, blocked, blockedPorts);
    }

    LinkConditions withRoute(int port, boolean blocked) {
        Set<Integer> ports = new HashSet<>(blockedPorts);
        if (blocked) {
            ports.add(port);
        } else {
            ports.remove(port);
        }
        return new LinkConditions(roundTrip, jitter, bytesASecond, blockedFrom, ports);
    }

    boolean blocks(Route route, Site from) {
        return blockedFrom.contains(from)
                || blockedPorts.contains(route.entrance().port());
    }

    @Override
    public String toString() {
        String blocks = blockedFrom.stream()
                .sorted()
                .map(site -> ", blocked from " + site)
                .collect(Collectors.joining());
        return "round trip " + roundTrip.toNanos() / 1e6 + " ms, jitter " + jitter.toNanos() / 1e6 + " ms"
                + (bytesASecond == UNLIMITED ? "" : ", " + bytesASecond + " bytes a second") + blocks
                + (blockedPorts.isEmpty() ? "" : ", blocked at ports " + blockedPorts);
    }

    /** The words of the control protocol: the round trip, the jitter, the bandwidth, each blocked site and each blocked port. */
    String toWords() {
        return roundTrip + " " + jitter + " " + bytesASecond
                + Stream.concat(
                                blockedFrom.stream().sorted(),
                                blockedPorts.stream().sorted())
                        .map(block -> " " + block)
                        .collect(Collectors.joining());
    }

    static LinkConditions fromWords(String text) {
        List<String> words = List.of(text.split(" ", -1));
        Set<Site> sites = new HashSet<>();
        Set<Integer> ports = new HashSet<>();
        for (String block : words.subList(3, words.size())) {
            if (Character.isDigit(block.charAt(0))) {
                ports.add(Integer.parseInt(block));
            } else {
                sites.add(Site.named(block));
            }
        }
        return new LinkConditions(
                Duration.parse(words.get(0)), Duration.parse(words.get(1)), Long.parseLong(words.get(2)), sites, ports);
    }
}
