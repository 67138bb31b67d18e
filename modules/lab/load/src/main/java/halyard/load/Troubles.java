package halyard.load;

import halyard.client.Ack;
import halyard.client.ClientListener;
import halyard.client.Disconnect;
import halyard.client.GatewayAddress;
import halyard.orders.CancelCause;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** What goes wrong on any of the run's threads. */
final class Troubles {
    private static final int MAX_WARNINGS = 10;

    final AtomicLong disconnects = new AtomicLong();
    /** Orders that cancel-on-disconnect took. */
    final AtomicLong disconnectCancels = new AtomicLong();

    /** Connections that a client dropped for a gap or a malformed frame. */
    final AtomicLong faultyStreams = new AtomicLong();

    private final AtomicReference<LoadException> fatal = new AtomicReference<>();
    private final Consumer<String> warnings;

    Troubles(Consumer<String> warnings) {
        this.warnings = warnings;
    }

    void onCrash(Throwable cause) {
        fatal.compareAndSet(null, new LoadException("a thread of the load generator failed: " + cause, cause));
    }

    void throwIfFatal() {
        LoadException first = fatal.get();
        if (first != null) {
            throw first;
        }
    }

    /** Notes one client's troubles. */
    static class Listener implements ClientListener {
        private final Troubles troubles;

        Listener(Troubles troubles) {
            this.troubles = troubles;
        }

        @Override
        public void onDisconnected(GatewayAddress gateway, Disconnect disconnect) {
            troubles.disconnects.incrementAndGet();
            if (disconnect.cause() == Disconnect.Cause.FAULTY
                    && troubles.faultyStreams.incrementAndGet() <= MAX_WARNINGS) {
                troubles.warnings.accept("gateway " + gateway + " is faulty: " + disconnect.reason());
            }
        }

        @Override
        public void onReport(Ack ack) {
            if (ack.cancelCause == CancelCause.DISCONNECT) {
                troubles.disconnectCancels.incrementAndGet();
            }
        }

        @Override
        public void onRefused(String reason) {
            troubles.fatal.compareAndSet(null, new LoadException("the venue refused a session: " + reason, null));
        }
    }
}
