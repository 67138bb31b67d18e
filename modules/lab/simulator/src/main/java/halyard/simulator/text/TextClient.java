package halyard.simulator.text;

import static halyard.simulator.text.TextVenue.MS;

import halyard.venue.Service;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A program that keeps one connection, breaks it at random, and dials any gateway for the next. */
abstract class TextClient implements AuditedClient {
    private static final long TICK_NS = 10 * MS;
    private static final int TICKS_A_POLL = 30;

    final TextVenue venue;
    final String name;

    private final int meanTicksToLive;
    private @Nullable Connection connection;
    private @Nullable Port avoided;
    private boolean restless = true;
    private long redialNs;
    private int ticks;

    TextClient(TextVenue venue, String name) {
        this.venue = venue;
        this.name = name;
        meanTicksToLive = venue.pick(List.of(15, 60, 200, 1000));
    }

    /** While it is restless it may also start its reports afresh. */
    abstract Connection dial(boolean mayStartAfresh);

    /** Comes a few times a second while it is connected. */
    void poll(Connection open) {}

    @Override
    public final void start() {
        venue.world.after(venue.random.nextLong(venue.oneIn(3) ? 3000 * MS : TICK_NS), this::tick);
    }

    @Override
    public final void calmDown() {
        restless = false;
        if (connection != null) {
            connection.breakAfter(Integer.MAX_VALUE);
        }
    }

    final void moveToAnotherGateway() {
        if (connection != null) {
            avoided = connection.port;
            connection.close();
        }
    }

    final Port nextPort(Service service) {
        return venue.anyPortBut(service, avoided);
    }

    final @Nullable Connection readyConnection() {
        return connection != null && connection.isReady() ? connection : null;
    }

    @Override
    public final boolean isSettled() {
        return connection != null && connection.isReady() && !connection.awaitsAnswers();
    }

    @Override
    public final String toString() {
        return name;
    }

    private void tick() {
        venue.world.after(TICK_NS, this::tick);
        if (connection != null && !connection.isClosed()) {
            tend(connection);
            redialNs = venue.world.nowNs() + (venue.oneIn(6) ? venue.random.nextLong(1500 * MS) : 0);
        } else if (venue.world.nowNs() >= redialNs) {
            connection = dial(restless);
            if (restless && venue.oneIn(4)) {
                connection.breakAfter(venue.random.nextInt(1, 2 << venue.random.nextInt(6)));
            }
        }
    }

    private void tend(Connection open) {
        open.requireAnswersInTime();
        if (open.hasDialledInVain() || (!open.port.thread().isAlive() && venue.oneIn(10))) {
            open.close();
        } else if (restless && venue.oneIn(meanTicksToLive)) {
            if (open.isReady() && venue.oneIn(3)) {
                open.leave();
            } else {
                open.close();
            }
        } else if (++ticks % TICKS_A_POLL == 0 && open.isReady()) {
            poll(open);
        }
    }
}
