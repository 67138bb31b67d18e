package halyard.fakeruntime;

import halyard.runtime.Address;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Duty;
import halyard.runtime.ForwardingLoop;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.ReadGate;
import io.netty.channel.socket.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ChannelLoop} on a {@link FakeLoop}. A client connects with an ordinary link, whose frames are pieces of the
 * stream, cut anywhere. An empty frame ends one side's output.
 */
public final class FakeChannelLoop extends ChannelLoop implements ForwardingLoop {
    private final FakeLoop loop;
    private final FakeEvents events;
    private final ArrayDeque<Runnable> unaccepted = new ArrayDeque<>();
    private final List<FakeChannel> channels = new ArrayList<>();
    private @Nullable Throwable failure;

    private FakeChannelLoop(FakeLoop loop) {
        this.loop = loop;
        events = new FakeEvents(loop);
    }

    /** Starts one as a further thread of a process, and returns the loop under it. */
    public static FakeLoop spawn(FakeLoop process, Function<ChannelLoop, Duty> factory) {
        return (FakeLoop) process.spawn(process.name(), spawned -> {
            var channelLoop = new FakeChannelLoop((FakeLoop) spawned);
            channelLoop.beginPoll(spawned.nanoTime());
            Duty duty = factory.apply(channelLoop);
            return nowNs -> channelLoop.takeTurn(duty, nowNs);
        });
    }

    @Override
    public FakeLoop loop() {
        return loop;
    }

    @Override
    public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
        return loop.connect(address, maxFrameLength, handler);
    }

    @Override
    public void listenForText(Address address, Consumer<SocketChannel> setUp) {
        loop.listen(address, Integer.MAX_VALUE, link -> {
            var channel = new FakeChannel((FakeLink) link);
            unaccepted.add(() -> accept(channel, setUp));
            return channel;
        });
    }

    @Override
    public void spawnAlike(String name, Function<ChannelLoop, Duty> dutyFactory) {
        spawn(loop, dutyFactory);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // On its own thread it is registered at once.
    protected void register(SocketChannel channel, Runnable then) {
        var moved = (FakeChannel) channel;
        ((FakeLink) moved.link).moveTo(loop);
        events.register(moved);
        channels.remove(moved);
        channels.add(moved);
        then.run();
    }

    @Override
    public void stopListening(Address address) {
        loop.world.network().stopListening(address);
    }

    /** Netty would swallow it if it were thrown here, so it is thrown at the end of the turn. */
    @Override
    public void fail(Throwable cause) {
        failure = failure == null ? cause : failure;
        wake();
    }

    @Override
    public void survive(String remedy, RuntimeException cause) {
        try {
            loop.survive(remedy, cause);
        } catch (RuntimeException unexpected) {
            fail(unexpected);
        }
    }

    @Override
    protected boolean isRunning() {
        return failure == null && loop.isAlive();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // On its own thread it is registered at once.
    private void accept(FakeChannel channel, Consumer<SocketChannel> setUp) {
        watchInput(channel, previousPollNs());
        ReadGate.of(channel).setNoOwner();
        setUp.accept(channel);
        events.register(channel);
        channels.add(channel);
    }

    private long takeTurn(Duty duty, long nowNs) {
        if (loop.hasReadLinks) {
            poll(nowNs);
        }
        runWaitingWork();
        long dueNs = isRunning() ? duty.work(nowNs) : nowNs;
        boolean ranTasks = events.runNow() > 0;
        if (failure != null) {
            throw new IllegalStateException(failure);
        }
        channels.removeIf(channel -> !channel.isOpen() || !channel.isRegistered());
        if (endTurn() || ranTasks || channels.stream().anyMatch(FakeChannel::isReadable)) {
            return nowNs;
        }
        return Math.min(Math.min(dueNs, events.dueNs()), nowNs + MAX_SLEEP_NS);
    }

    /** Begins at any of the channels, as a selector might. */
    private void poll(long nowNs) {
        beginPoll(nowNs);
        int first = channels.isEmpty() ? 0 : loop.dice.nextInt(channels.size());
        for (int i = 0; i < channels.size(); i++) {
            channels.get((first + i) % channels.size()).serve();
        }
        while (!unaccepted.isEmpty()) {
            unaccepted.remove().run();
        }
        events.runNow();
    }
}
