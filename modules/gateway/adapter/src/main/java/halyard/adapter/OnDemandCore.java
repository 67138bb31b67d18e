package halyard.adapter;

import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.Meters;
import halyard.gateway.core.directory.Login;
import halyard.gateway.core.directory.Logins;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Duty;
import halyard.venue.Venue;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An adapter's own gateway core, on its own loop, so that parsing text never delays a binary client.
 * It is made at its first use. Use it only on the loop's thread.
 */
public final class OnDemandCore implements Duty {
    /** With the core's own 1.5 s for an answer, it must stay under the promised 2. */
    private static final long CONNECT_LIMIT_NS = TimeUnit.MILLISECONDS.toNanos(350);

    /** The handshakes with all replicas can take longer than that on busy cores. */
    private static final long PATIENT_LIMIT_NS = TimeUnit.SECONDS.toNanos(1);

    private final Host host;
    private final ChannelLoop loop;
    private final Meters meters;
    private final Lobby hurried = new Lobby(CONNECT_LIMIT_NS);
    private final Lobby patient = new Lobby(PATIENT_LIMIT_NS);
    private final Logins logins;
    private @Nullable GatewayCore core;

    public OnDemandCore(Host host, Meters meters, ChannelLoop loop) {
        this.host = host;
        this.loop = loop;
        this.meters = meters;
        logins = host.logins();
        host.venue().listen(changed -> loop.execute(() -> update(changed)));
    }

    /** Checks a key without building the core, so that strangers cost the replicas nothing. */
    public @Nullable Login authenticate(String key) {
        return logins.find(key);
    }

    /** See {@link Logins#isSurelyBad}. */
    public boolean isSurelyBad(String key) {
        return logins.isSurelyBad(key);
    }

    /** See {@link Logins#renew}. */
    public @Nullable Login renew(Login earlier) {
        return logins.renew(earlier);
    }

    /** See {@link GatewayCore#recoverFrom}. */
    public void recoverFrom(RuntimeException failure) {
        if (core == null) {
            loop.survive("closes a connection", failure);
        } else {
            core.recoverFrom(failure);
        }
    }

    /** Runs a task in a later turn, outside any core. Its failure doesn't stop the loop. */
    public void later(Runnable task) {
        loop.execute(() -> {
            try {
                task.run();
            } catch (RuntimeException failure) {
                recoverFrom(failure);
            }
        });
    }

    /**
     * Gives the core to a user: at once, or when a new one has found the primaries, which may take 350 ms. The
     * user may keep it for as long as it has a session open. The caller bounds how many wait.
     */
    public void use(Consumer<GatewayCore> user) {
        hurried.enter(demand(), user);
    }

    /** Like {@link #use}, for what is no action and so can give a new core a second. */
    public void usePatiently(Consumer<GatewayCore> user) {
        patient.enter(demand(), user);
    }

    /** Runs a task at once, unless the gateway has only just started. It then gives that a second to learn the keys. */
    public void awaitKeys(Runnable task) {
        if (logins.areKnown()) {
            task.run();
        } else {
            usePatiently(started -> task.run());
        }
    }

    /** The core, which may be so new that it knows nothing yet. */
    GatewayCore demand() {
        if (core == null) {
            core = host.newCore(loop, meters);
        }
        return core;
    }

    @Override
    public long work(long nowNs) {
        GatewayCore live = core;
        if (live == null) {
            return Long.MAX_VALUE;
        }
        long dueNs = live.work(nowNs);
        boolean letIn = hurried.letIn(live);
        letIn |= patient.letIn(live);
        if (letIn) {
            dueNs = nowNs;
        }
        return dueNs;
    }

    private void update(Venue venue) {
        if (core != null) {
            core.update(venue);
        }
    }

    /** Users who wait, in order, until a new core has found the primaries or their limit has passed. */
    private static final class Lobby {
        private final long limitNs;
        private final Queue<Consumer<GatewayCore>> waiting = new ArrayDeque<>();
        private boolean open;

        Lobby(long limitNs) {
            this.limitNs = limitNs;
        }

        void enter(GatewayCore core, Consumer<GatewayCore> user) {
            if (open && waiting.isEmpty()) {
                user.accept(core);
            } else {
                waiting.add(user);
            }
        }

        /** Returns whether anyone had waited. */
        boolean letIn(GatewayCore core) {
            // By the core's clock, since a pause of this thread says nothing about the replicas.
            open = open || core.awakeNs() > limitNs || core.knowsAllListings();
            boolean anyone = open && !waiting.isEmpty();
            while (open && !waiting.isEmpty()) {
                waiting.remove().accept(core);
            }
            return anyone;
        }
    }
}
