package halyard.runtime;

import io.netty.channel.socket.SocketChannel;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A {@link Loop} that also serves streams of bytes, as Netty channels. The text protocols are written on it, so they too
 * run unchanged in the simulator. A subclass supplies the sockets and the clock, and takes the turns.
 */
public abstract class ChannelLoop implements Loop {
    /** Only a poll shows that a socket is empty, so two sleeps are the slack in each {@link InputClock}. */
    protected static final long MAX_SLEEP_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A longer turn than this was a pause. */
    private static final long MAX_TURN_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int MAX_COMMANDS_PER_TURN = 4096;

    /** Of a short turn. In a longer one they may take as long as the reading did, so that a full loop still takes them. */
    private static final long ARRIVALS_NS = TimeUnit.MICROSECONDS.toNanos(200);

    private final ReadTurns readTurns = new ReadTurns(this);
    private final Queue<Runnable> commands = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> arrivals = new ConcurrentLinkedQueue<>();
    private long polls;
    private long arrivalsLeftInPoll = -1;
    private long pollNs;
    private long previousPollNs;
    private long awakeAtPollNs;

    /** Accepts clients who send orders as text; {@code setUp} fills each pipeline. Throws if the address can't be had. */
    public abstract void listenForText(Address address, Consumer<SocketChannel> setUp);

    /** From now on connections to the address are refused. Those that it has accepted go on. */
    public abstract void stopListening(Address address);

    /** Stops the loop for good, as an exception from a callback does. Safe from any thread. */
    public abstract void fail(Throwable cause);

    /** Like {@link #spawn}, for a loop that serves clients as this one does. */
    public abstract void spawnAlike(String name, Function<ChannelLoop, Duty> dutyFactory);

    /** Asks for turns to come about this far apart, so that each carries more and no sender has to wake the loop. */
    public void spaceTurns(long gapNs) {}

    /** Says whether no ack waits for this loop, so that it may keep out of their way while it is idle. Those that it spawns inherit that. */
    public void setMayStepAside(boolean may) {}

    protected abstract boolean isRunning();

    /** Takes an accepted channel that a loop has let go of. The step runs afterwards, even if the channel has closed. */
    protected abstract void register(SocketChannel channel, Runnable then);

    /**
     * Runs a command on the loop's thread, in order, before the duty. Safe from any thread. The caller bounds how many
     * it queues. A loop that has stopped drops them.
     */
    public final void execute(Runnable command) {
        if (isRunning()) {
            commands.add(command);
            wake();
        }
    }

    /** A clock that leaves out all but the start of each pause of the loop's thread. */
    public final long awakeNs() {
        return awakeNsAt(nanoTime());
    }

    /** The loop is about to ask which sockets have news. */
    protected final void beginPoll(long nowNs) {
        polls++;
        awakeAtPollNs = awakeNsAt(nowNs);
        previousPollNs = pollNs;
        pollNs = nowNs;
    }

    /** Comes between a turn's reading and its duty. */
    protected final void runWaitingWork() {
        runCommands();
        takeArrivals();
        readTurns.serveDeferred();
    }

    /** Returns whether any socket still waits for its turn, or to be taken in. The loop must then not rest. */
    protected final boolean endTurn() {
        return readTurns.endTurn() || !arrivals.isEmpty();
    }

    /** Puts a clock and a gate before an accepted channel's input, of which none came before {@code emptyNs}. */
    protected final void watchInput(SocketChannel channel, long emptyNs) {
        var clock = new InputClock(this, emptyNs);
        channel.pipeline().addFirst(clock, new ReadGate(this, readTurns, channel, clock));
    }

    /** Queues the arrival of a channel from another loop, or a step of a handshake. A turn takes only a few. Safe from any thread. */
    final void admit(Runnable arrival) {
        arrivals.add(arrival);
        wake();
    }

    /** Brings {@link #recentNanoTime} up to date, if it is kept. */
    void noteTime() {}

    /** How often the loop has begun to ask which sockets have news. */
    final long polls() {
        return polls;
    }

    /** When the latest poll began. */
    final long pollNs() {
        return pollNs;
    }

    protected final long previousPollNs() {
        return previousPollNs;
    }

    private long awakeNsAt(long nowNs) {
        return awakeAtPollNs + Math.min(nowNs - pollNs, MAX_TURN_NS);
    }

    private void takeArrivals() {
        if (arrivals.isEmpty()) {
            return;
        }
        long nowNs = nanoTime();
        // Only a turn that had arrivals left over is known not to have slept in its poll.
        long endNs = nowNs + Math.max(ARRIVALS_NS, arrivalsLeftInPoll == polls - 1 ? nowNs - pollNs : 0);
        do {
            noteTime();
            arrivals.remove().run();
        } while (!arrivals.isEmpty() && nanoTime() < endNs && isRunning());
        if (!arrivals.isEmpty()) {
            arrivalsLeftInPoll = polls;
            wake();
        }
    }

    private void runCommands() {
        for (int i = 0; i < MAX_COMMANDS_PER_TURN; i++) {
            Runnable command = isRunning() ? commands.poll() : null;
            if (command == null) {
                return;
            }
            command.run();
        }
        wake();
    }
}
