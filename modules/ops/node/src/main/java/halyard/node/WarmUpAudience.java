package halyard.node;

import halyard.client.AttemptObserver;
import halyard.client.ClientCore;
import halyard.client.ClientListener;
import halyard.client.ClientSettings;
import halyard.client.Cursors;
import halyard.client.GatewayAddress;
import halyard.client.Subscription;
import halyard.runtime.NettyLoop;
import halyard.venue.GatewayNode;
import halyard.venue.Instrument;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Subscribers and viewers of a {@link ScratchVenue}, for one round of a feed node's warm-up. */
final class WarmUpAudience {
    /** Of each kind: binary, WebSocket and viewer. */
    private static final int EACH = 16;

    private static final long SILENCE_NS = TimeUnit.SECONDS.toNanos(5);

    private WarmUpAudience() {}

    /** They read while the round is played. */
    static void watch(ScratchVenue scratch, Runnable round) {
        try (var loop = new NettyLoop(
                "warm-up", 0, failure -> System.out.println("the warm-up's audience failed: " + failure))) {
            loop.mute();
            loop.start(started -> {
                List<ClientCore> clients = IntStream.range(0, EACH)
                        .mapToObj(number -> join(scratch, loop, number))
                        .toList();
                return nowNs -> clients.stream()
                        .mapToLong(client -> client.work(nowNs))
                        .min()
                        .orElseThrow();
            });
            round.run();
        }
    }

    private static ClientCore join(ScratchVenue scratch, NettyLoop loop, int number) {
        List<Instrument> own = scratch.venue().instruments().stream()
                .filter(instrument -> instrument.id() % EACH == number)
                .toList();
        scratch.dialAudience(loop, own.stream().map(Instrument::symbol).toList());
        GatewayNode node = scratch.venue().gateways().get(0);
        ClientSettings settings = ClientSettings.of(
                        List.of(new GatewayAddress(node.site(), node.address())), node.site(), ScratchVenue.KEY, 0)
                .withSilenceNs(SILENCE_NS);
        var client = new ClientCore(loop, settings, new ClientListener() {}, AttemptObserver.NONE);
        client.subscribe(
                number == 0
                        ? Subscription.WHOLE_VENUE
                        : new Subscription(own.stream().map(Instrument::id).toList(), number % 2 == 0, Cursors.NONE),
                update -> {});
        return client;
    }
}
