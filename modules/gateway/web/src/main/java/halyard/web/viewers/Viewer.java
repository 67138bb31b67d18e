package halyard.web.viewers;

import halyard.gateway.feed.FeedHub;
import halyard.web.net.Closing;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;

/** One connection's streams. While it doesn't read it is sent nothing, and its next messages then cover what it missed. */
public final class Viewer {
    private static final int MAX_BACKLOG = 16 << 10;
    private static final int HEARTBEAT_TICKS = 10;

    private static final List<Channel> ONLY_TRADES = List.of(Channel.TRADES);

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
    /** How many, from the next on, have yet to take this interval's turn. */
    private int dueViews;

    private boolean isToldStale;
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
        int sent = isBackedUp() ? 0 : sendDue(tick, currentShards);
        boolean isBehind = isBackedUp();
        for (InstrumentView view : views) {
            if (isBehind || view.isAmidBurst()) {
                view.keepPlace();
            }
        }
        return sent;
    }

    private boolean isBackedUp() {
        return output.backlog() > MAX_BACKLOG;
    }

    private int sendDue(long tick, BitSet currentShards) {
        int sent = sendNews(tick, currentShards);
        if (tick >= heartbeatTick) {
            heartbeatTick = tick + HEARTBEAT_TICKS;
            boolean isCurrent = isCurrent(currentShards);
            if (sent == 0 || !isCurrent || isToldStale) {
                sendHeartbeat(isCurrent);
            }
        }
        return sent;
    }

    private void sendHeartbeat(boolean isCurrent) {
        isToldStale = !isCurrent;
        output.send(ViewerMessages.heartbeat(isCurrent));
    }

    private int sendNews(long tick, BitSet currentShards) {
        if (tick >= dueTick) {
            dueViews = views.length;
        }
        int sent = 0;
        for (int left = views.length; left > 0 && (sent == 0 || !isBackedUp()); left--) {
            InstrumentView view = views[nextView];
            nextView = (nextView + 1) % views.length;
            if (dueViews > 0) {
                dueViews--;
                sent += send(view, watch.channels(), currentShards);
            } else if (view.isAmidBurst()) {
                sent += send(view, ONLY_TRADES, currentShards);
            } else if (!view.unopened.isEmpty()) {
                sent += send(view, List.copyOf(view.unopened), currentShards);
            }
        }
        if (sent > 0) {
            dueTick = (tick / watch.intervalTicks() + 1) * watch.intervalTicks();
        }
        return sent;
    }

    private int send(InstrumentView view, List<Channel> channels, BitSet currentShards) {
        int sent = 0;
        for (int i = 0; i < channels.size(); i++) {
            byte[] message = view.next(channels.get(i), watch.levels());
            if (message != null) {
                // A cut-off node's books may be of any age, which a new viewer can't tell.
                if (view.unopened.remove(channels.get(i)) && !currentShards.get(view.shard) && !isToldStale) {
                    sendHeartbeat(false);
                }
                output.send(message);
                sent++;
            }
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
