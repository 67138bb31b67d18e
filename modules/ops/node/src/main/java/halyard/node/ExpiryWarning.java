package halyard.node;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.Timer;
import java.util.TimerTask;
import java.util.function.Consumer;

/** Tells the log, once a day, that clients will soon refuse a node's certificate. */
record ExpiryWarning(String node, Instant expiry) {
    private static final Duration NOTICE = Duration.ofDays(60);

    void start(Consumer<String> log) {
        var daily = new TimerTask() {
            @Override
            public void run() {
                at(Instant.now()).ifPresent(log);
            }
        };
        new Timer("certificate", true).schedule(daily, 0, Duration.ofDays(1).toMillis());
    }

    Optional<String> at(Instant now) {
        if (now.plus(NOTICE).isBefore(expiry)) {
            return Optional.empty();
        }
        return Optional.of("has a certificate that " + (now.isBefore(expiry) ? "expires" : "expired") + " at " + expiry
                + "; renew it with 'halyard credentials " + node + "'");
    }
}
