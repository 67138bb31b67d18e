package halyard.load.dialect;

import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.runtime.NettyLoop;
import halyard.runtime.Worker;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A client's view of its loop, in which a link to a gateway speaks a dialect on the wire. */
public record DialectLoop(NettyLoop loop, Venue venue, Dialect dialect) implements Loop {
    @Override
    public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
        GatewayNode gateway = venue.gateways().stream()
                .filter(node -> node.address().equals(address))
                .findAny()
                .orElseThrow();
        return new DialectLink(this, gateway, maxFrameLength, handler);
    }

    @Override
    public long nanoTime() {
        return loop.nanoTime();
    }

    @Override
    public long wallMicros() {
        return loop.wallMicros();
    }

    @Override
    public RandomGenerator random() {
        return loop.random();
    }

    @Override
    public void listen(Address address, int maxFrameLength, Function<Link, LinkHandler> acceptor) {
        loop.listen(address, maxFrameLength, acceptor);
    }

    @Override
    public Worker worker(String name) {
        return loop.worker(name);
    }

    @Override
    public void log(String line) {
        loop.log(line);
    }

    @Override
    public void wake() {
        loop.wake();
    }
}
