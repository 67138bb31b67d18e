package halyard.costs.rig;

import halyard.costs.Part;
import halyard.runtime.Address;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Duty;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.runtime.Worker;
import io.netty.channel.socket.SocketChannel;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A loop of a {@link MemoryWorld}. It allocates nothing in a turn, and takes one only when a real loop would wake. */
final class MemoryLoop extends ChannelLoop {
    private static final long START_MICROS = 1_800_000_000_000_000L;

    /** Its steps are each task, and what follows it on the loop. */
    private record Helper(Part part, ArrayDeque<Runnable> steps) {}

    private final MemoryWorld world;
    private final Function<String, Part> partOfThread;
    private final Part part;
    private final RandomGenerator random;
    private final Runnable turn = this::takeTurn;
    private final ArrayDeque<MemoryLink> readable = new ArrayDeque<>();
    private final ArrayDeque<MemoryLink> unflushed = new ArrayDeque<>();
    private final ArrayDeque<Runnable> callbacks = new ArrayDeque<>();
    private final ArrayDeque<Helper> dueHelpers = new ArrayDeque<>();
    private Duty duty = nowNs -> Long.MAX_VALUE;
    private @Nullable MemorySockets sockets;
    private boolean isWoken = true;
    private long deadlineNs;

    /** @param partOfThread for the names of this loop, and of the loops and workers that it starts */
    MemoryLoop(MemoryWorld world, String name, Function<String, Part> partOfThread) {
        this.world = world;
        this.partOfThread = partOfThread;
        part = partOfThread.apply(name);
        random = world.random.split();
        beginPoll(world.nowNs);
        world.loops.add(this);
    }

    MemoryLoop start(Function<? super MemoryLoop, Duty> dutyFactory) {
        duty = dutyFactory.apply(this);
        return this;
    }

    boolean runIfDue() {
        for (int left = dueHelpers.size(); left > 0; left--) {
            Helper helper = dueHelpers.remove();
            world.runAs(helper.part, helper.steps.remove());
            callLater(helper.steps.remove());
        }
        if (!isWoken && world.nowNs < deadlineNs) {
            return false;
        }
        isWoken = false;
        world.runAs(part, turn);
        return true;
    }

    void callLater(Runnable callback) {
        callbacks.add(callback);
        wake();
    }

    void readLater(MemoryLink link) {
        readable.add(link);
        wake();
    }

    void flushLater(MemoryLink link) {
        unflushed.add(link);
    }

    void flushLinks() {
        while (!unflushed.isEmpty()) {
            unflushed.remove().flush();
        }
    }

    private void takeTurn() {
        beginPoll(world.nowNs);
        for (int left = callbacks.size(); left > 0; left--) {
            callbacks.remove().run();
        }
        for (int left = readable.size(); left > 0; left--) {
            readable.remove().deliver(this);
        }
        if (sockets != null) {
            sockets.read();
        }
        runWaitingWork();
        deadlineNs = Math.min(duty.work(world.nowNs), world.nowNs + MAX_SLEEP_NS);
        if (sockets != null) {
            deadlineNs = Math.min(deadlineNs, sockets.endTurn(world.nowNs));
            isWoken |= endTurn();
        }
        flushLinks();
    }

    @Override
    public long nanoTime() {
        return world.nowNs;
    }

    @Override
    public long wallMicros() {
        return START_MICROS + world.nowNs / 1000;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void listen(Address address, int maxFrameLength, Function<Link, LinkHandler> acceptor) {
        world.listeners.put(address, new MemoryWorld.Listener(this, acceptor));
    }

    @Override
    public void stopListening(Address address) {
        world.listeners.remove(address);
    }

    @Override
    public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
        return MemoryLink.dial(this, handler, world.listeners.get(address));
    }

    @Override
    public Worker worker(String name) {
        var own = new Helper(partOfThread.apply(name), new ArrayDeque<>());
        return (task, then) -> {
            own.steps.add(task);
            own.steps.add(then);
            dueHelpers.add(own);
        };
    }

    @Override
    public Loop spawn(String name, Function<Loop, Duty> dutyFactory) {
        return new MemoryLoop(world, name, partOfThread).start(dutyFactory);
    }

    @Override
    public void spawnAlike(String name, Function<ChannelLoop, Duty> dutyFactory) {
        new MemoryLoop(world, name, partOfThread).start(dutyFactory);
    }

    @Override
    public void log(String line) {}

    @Override
    public void wake() {
        isWoken = true;
    }

    @Override
    public void fail(Throwable cause) {
        throw new IllegalStateException(cause);
    }

    @Override
    protected boolean isRunning() {
        return true;
    }

    @Override
    public void listenForText(Address address, Consumer<SocketChannel> setUp) {
        MemorySockets own = sockets();
        listen(address, 0, link -> own.accept(link, channel -> watchInput(channel, world.nowNs), setUp));
    }

    @Override
    protected void register(SocketChannel channel, Runnable then) {
        sockets().adopt(channel);
        then.run();
    }

    private MemorySockets sockets() {
        if (sockets == null) {
            sockets = new MemorySockets(this);
        }
        return sockets;
    }
}
