package halyard.dialects;

import halyard.load.dialect.Answers;
import halyard.load.dialect.Dialect;
import halyard.runtime.Address;
import halyard.runtime.Loop;
import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * The client library wants a heartbeat every 100 ms, and FIX and HTTP give one only when asked. One answer serves all of a
 * thread's sessions at that gateway, or a crowd's questions would be a load of their own.
 */
public final class GatewayHealth {
    private static final long PERIOD_NS = 100_000_000;

    private static final ThreadLocal<Map<Address, GatewayHealth>> BY_GATEWAY = ThreadLocal.withInitial(HashMap::new);

    private final Loop loop;
    private IntPredicate reachable = shard -> false;
    private long staleAtNs = Long.MIN_VALUE;

    private GatewayHealth(Loop loop) {
        this.loop = loop;
    }

    public static GatewayHealth of(Dialect.Logon logon) {
        return BY_GATEWAY.get().computeIfAbsent(logon.address(), absent -> new GatewayHealth(logon.loop()));
    }

    /** Until the channel closes, it gives a session its heartbeats, or has it ask. */
    public void watch(Channel channel, Answers session, Runnable ask) {
        Runnable beat = () -> {
            if (loop.nanoTime() < staleAtNs) {
                session.heartbeat(reachable);
            } else {
                ask.run();
            }
        };
        Future<?> beats = channel.eventLoop().scheduleWithFixedDelay(beat, PERIOD_NS, PERIOD_NS, TimeUnit.NANOSECONDS);
        channel.closeFuture().addListener(done -> beats.cancel(false));
    }

    public void onAnswer(Answers asker, IntPredicate reachableShards) {
        reachable = reachableShards;
        staleAtNs = loop.nanoTime() + PERIOD_NS / 2;
        asker.heartbeat(reachable);
    }
}
