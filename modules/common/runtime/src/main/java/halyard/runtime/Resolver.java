package halyard.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Looks hosts up off the loop. Each name has one lookup at a time, so one that hangs holds up no other. */
final class Resolver {
    /** Those who dial a silent host give up long before they have made so many dials. */
    private static final int MAX_WAITING = 64;

    private static final Executor THREADS = Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

    private static final class Name {
        final ArrayDeque<Consumer<@Nullable InetAddress>> waiting = new ArrayDeque<>();

        @Nullable
        InetAddress last;

        boolean asked;
    }

    private final Executor loop;
    private final Function<String, @Nullable InetAddress> lookUp;
    private final Map<String, Name> names = new HashMap<>();

    /** {@code lookUp} may block. */
    Resolver(Executor loop, Function<String, @Nullable InetAddress> lookUp) {
        this.loop = loop;
        this.lookUp = lookUp;
    }

    static @Nullable InetAddress askSystem(String host) {
        return new InetSocketAddress(host, 0).getAddress();
    }

    /**
     * The user hears on the loop, after this call, and gets null if the host is unknown. While an earlier lookup of the
     * name is still under way, it gets the last known address.
     */
    void resolve(String host, Consumer<@Nullable InetAddress> user) {
        Name name = names.computeIfAbsent(host, absent -> new Name());
        if (name.asked && (name.last != null || name.waiting.size() >= MAX_WAITING)) {
            loop.execute(() -> user.accept(name.last));
            return;
        }
        name.waiting.add(user);
        if (!name.asked) {
            name.asked = true;
            THREADS.execute(() -> {
                CorePlan.joinShared();
                InetAddress found = lookUp.apply(host);
                loop.execute(() -> answer(name, found));
            });
        }
    }

    private static void answer(Name name, @Nullable InetAddress found) {
        name.asked = false;
        name.last = found == null ? name.last : found;
        for (int left = name.waiting.size(); left > 0; left--) {
            name.waiting.remove().accept(name.last);
        }
    }
}
