package halyard.web.viewers;

import halyard.gateway.core.feed.FeedHub;
import halyard.web.socket.Closing;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BooleanSupplier;

/** One connection's streams. While it doesn't read it is sent nothing, and its next messages then cover what it missed. */
public final class Viewer {
    private static final int MAX_BACKLOG = 16 << 10;
    private static final int HEARTBEAT_TICKS = 10;

    /** The connection. */
    public interface Output {
        void send(byte[] json);

        int backlog();

        void close(Closing cause, String reason);
    }

    final Output output;
    final BooleanSupplier isAllowed;

    private final FeedHub hub;
    private final Watch watch;
    private final InstrumentView[] views;
    private long dueTick;
    private long heartbeatTick;
    private int nextView;
    private boolean isClosed;

    Viewer(FeedHub hub, Watch watch, Output output, BooleanSupplier isAllowed, long tick) {
        this.hub = hub;
        this.watch = watch;
        this.output = output;
        this.isAllowed = isAllowed;
        heartbeatTick = tick + HEARTBEAT_TICKS;
        views = watch.instruments().stream()
                .map(instrument -> new InstrumentView(hub, instrument, watch))
                .toArray(InstrumentView[]::new);
        hub.countViewers(1);
        if (watch.needsTrades()) {
            hub.trades.want();
        }
    }

    /** It is sent nothing more. */
    public void close() {
        if (!isClosed) {
            isClosed = true;
            Arrays.stream(views).forEach(InstrumentView::close);
            hub.countViewers(-1);
        }
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Returns how many messages it sent. */
    int serve(long tick, BitSet currentShards) {
        if (output.backlog() > MAX_BACKLOG) {
            return 0;
        }
        int sent = tick >= dueTick ? sendNews(tick) : 0;
        if (tick >= heartbeatTick) {
            heartbeatTick = tick + HEARTBEAT_TICKS;
            boolean isCurrent = isCurrent(currentShards);
            if (sent == 0 || !isCurrent) {
                output.send(ViewerMessages.heartbeat(isCurrent));
            }
        }
        return sent;
    }

    private int sendNews(long tick) {
        int sent = 0;
        int left = views.length;
        boolean isAmidBurst = false;
        for (; left > 0 && output.backlog() <= MAX_BACKLOG; left--) {
            for (int i = 0; i < watch.channels().size(); i++) {
                byte[] message = views[nextView].next(watch.channels().get(i), watch.levels());
                if (message != null) {
                    output.send(message);
                    sent++;
                }
            }
            isAmidBurst |= views[nextView].isAmidBurst();
            nextView = (nextView + 1) % views.length;
        }
        if (left == 0 && sent > 0 && !isAmidBurst) {
            dueTick = (tick / watch.intervalTicks() + 1) * watch.intervalTicks();
        }
        return sent;
    }

    private boolean isCurrent(BitSet currentShards) {
        for (InstrumentView view : views) {
            for (Channel channel : watch.channels()) {
                if (!currentShards.get(view.shard) || !view.has(channel)) {
                    return false;
                }
            }
        }
        return true;
    }
}
