package halyard.admin;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.FeatureLevel;
import halyard.orders.MarketControl;
import halyard.orders.Notice;
import halyard.orders.Side;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an operator does to single orders, trades and instruments. Each is safe to repeat. Failures are {@link ClusterException}s. */
public record MarketDesk(VenueOperator operator) {
    /** The sequence number is the one that the bust took. */
    public record Busted(MarketControl.Bust trade, long sequence, boolean isRepeat) {}

    /** Cancels an order by the ID of its new or of any amendment, or a quote's two sides. Returns false if none was open. */
    public boolean cancel(int instrument, int account, ClientId name) {
        ShardHistory history = historyOf(instrument);
        ClientId id = history.shard().ask(link -> link.firstIdOf(account, instrument, name));
        boolean wasOpen = cancel(new MarketControl.Cancel(instrument, account, id, 0), history);
        // A side that a quote has kept goes by an earlier quote's ID.
        for (int sides = 0; sides < Side.values().length; sides++) {
            wasOpen |= history.shard()
                    .ask(link -> link.openSideOf(account, instrument, id))
                    .map(side ->
                            cancel(new MarketControl.Cancel(instrument, account, side.clientId, side.orderId), history))
                    .orElse(false);
        }
        return wasOpen;
    }

    private boolean cancel(MarketControl.Cancel cancel, ShardHistory history) {
        long before = history.end();
        operator.journal(List.of(cancel, cancel));
        return history.find(
                        before + 1,
                        history.end(),
                        event -> event.kind == EventKind.ACTION
                                        && event.cancelCause == CancelCause.OPERATOR
                                        && event.action.instrument == cancel.instrument()
                                        && event.action.account == cancel.account()
                                        && event.action.refId.equals(cancel.id())
                                ? cancel
                                : null)
                .isPresent();
    }

    /** The index counts the sequence number's fills from 0. */
    public Busted bust(int instrument, long sequence, int index) {
        ShardHistory history = historyOf(instrument);
        MarketControl.Bust trade = history.findTrade(instrument, sequence, index)
                .map(found -> found.forLevel(FeatureLevel.OLDEST_PEER))
                .orElseThrow(() -> new ClusterException("there is no such trade; 'halyard journal trades' lists them"));
        Busted busted = history.journalAndRead(trade, event -> outcomeOf(trade, event))
                .orElseThrow(() -> new ClusterException("the shard declined the bust"));
        new LastPrices(history).correctFor(trade);
        return busted;
    }

    /** Halts it for good. The cancels of its orders follow. */
    public void delist(int instrument) {
        operator.journal(List.of(new MarketControl.Delist(instrument)));
    }

    private static @Nullable Busted outcomeOf(MarketControl.Bust trade, EventReader event) {
        if (event.kind == EventKind.BUST) {
            return new Busted(trade, event.result.sequence, false);
        }
        return event.control instanceof Notice.RepeatedBust repeat ? new Busted(trade, repeat.first(), true) : null;
    }

    private ShardHistory historyOf(int instrument) {
        operator.rules(
                operator.shardOf(instrument)); // It throws if the venue file means another instrument by this ID.
        return new ShardHistory(operator.shard(operator.shardOf(instrument)));
    }
}
