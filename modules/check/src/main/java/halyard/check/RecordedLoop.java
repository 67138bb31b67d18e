package halyard.check;

import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.runtime.Worker;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** One client's view of its loop. It differs only in that the links it opens are recorded. */
record RecordedLoop(Loop loop, Recorder recorder, int client) implements Loop {
    @Override
    public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
        return new RecordedLink(recorder, client, handler, tap -> loop.connect(address, maxFrameLength, tap));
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
