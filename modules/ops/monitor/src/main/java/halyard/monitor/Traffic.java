package halyard.monitor;

import halyard.gateway.base.Meters;
import halyard.orders.RejectCause;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What one interface of a gateway has answered since the process began.
 *
 * @param acks in each of the latency buckets of {@link Meters}
 * @param rejects by cause
 */
record Traffic(
        String name, long sessions, List<Long> acks, long latencySumMicros, Map<String, Long> rejects, long unknowns) {

    static List<Traffic> read(Map<String, Meters> byInterface) {
        return byInterface.entrySet().stream()
                .map(each -> read(each.getKey(), each.getValue()))
                .toList();
    }

    private static Traffic read(String name, Meters meters) {
        Map<String, Long> rejects = new LinkedHashMap<>();
        for (RejectCause cause : RejectCause.values()) {
            rejects.put(cause.name().toLowerCase(Locale.ROOT), meters.rejects(cause));
        }
        List<Long> acks = IntStream.rangeClosed(0, Meters.LATENCY_BOUNDS_MICROS.size())
                .mapToObj(meters::acks)
                .toList();
        return new Traffic(name, meters.sessions(), acks, meters.latencySumMicros(), rejects, meters.unknowns());
    }
}
