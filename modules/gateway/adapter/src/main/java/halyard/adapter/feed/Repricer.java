package halyard.adapter.feed;

import halyard.gateway.base.EndCause;
import halyard.gateway.directory.Login;
import halyard.gateway.reports.Cursor;
import halyard.gateway.reports.FeedUpdate;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.QuietClient;
import halyard.gateway.session.Session;
import halyard.gateway.trades.Repricing;
import halyard.gateway.trades.ShardTrades;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a shard's past trades again for the candles whose prices a bust has taken, while the live ones go on. */
final class Repricer extends QuietClient {
    private final GatewayCore core;
    private final int shard;
    private final ShardTrades trades;
    private @Nullable Session session;
    private @Nullable Repricing underWay;

    Repricer(GatewayCore core, int shard, ShardTrades trades) {
        this.core = core;
        this.shard = shard;
        this.trades = trades;
    }

    /** Call it after the core's turn. */
    void work() {
        if (session != null
                && underWay != null
                && session.feed.position(shard) >= underWay.through()
                && trades.tryToFinish(underWay)) {
            abandon();
        }
        if (underWay != null) {
            return;
        }
        if (session != null) {
            session.close();
            session = null;
        }
        Repricing next = trades.nextRepricing();
        if (next != null) {
            underWay = next;
            Session open = core.open(Login.PUBLIC, 0, List.of(), this);
            session = open;
            open.feed.subscribeToTrades(new Cursor(shard, next.after(), 0, core.era(shard), next.after()));
            core.context.loop().wake();
        }
    }

    /** What is still owed begins again. */
    void abandon() {
        underWay = null;
    }

    @Override
    public void onTick() {}

    @Override
    public void onFeedUpdate(FeedUpdate update) {
        if (underWay != null) {
            underWay.onUpdate(update);
        }
    }

    @Override
    public void onInvalid(long request, String reason) {
        abandon();
    }

    @Override
    public void onEnded(EndCause cause, String reason) {
        core.context.loop().log("has yet to read shard " + shard + "'s trades again after a bust: " + reason);
        session = null;
        abandon();
    }
}
