package halyard.fuzz;

import halyard.client.BookSnapshot;
import halyard.client.ClientCore;
import halyard.client.ClientListener;
import halyard.client.ClientSettings;
import halyard.client.Cursors;
import halyard.client.Failure;
import halyard.client.FeedListener;
import halyard.client.FeedUpdate;
import halyard.client.GatewayAddress;
import halyard.client.Reply;
import halyard.client.Retries;
import halyard.client.Subscription;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.MarketControl;
import halyard.orders.MassCancel;
import halyard.orders.RiskChange;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.runtime.Loop;
import halyard.venue.GatewayNode;
import java.util.List;

/** Has the client library ask for one of everything, so that every kind of answer flows. */
final class BusyClient {
    private static final int SESSION = 2;

    private BusyClient() {}

    /** {@code round} keeps its new IDs apart from those of earlier clients. */
    static ClientCore start(Loop loop, GatewayNode gateway, long round) {
        var settings = ClientSettings.of(
                        List.of(new GatewayAddress(gateway.site(), gateway.address())),
                        gateway.site(),
                        FuzzedVenue.KEY,
                        SESSION)
                .withRetries(Retries.ALL)
                .withPatienceNs(30_000_000_000L)
                .withCursors(new Cursors(FuzzedVenue.VENUE.id(), List.of(new Cursors.Shard(0, 0, 0))));
        var core = new ClientCore(loop, settings, new ClientListener() {});
        core.subscribe(Subscription.WHOLE_VENUE, new FeedListener() {
            /** The snapshot may hold all the actions below, so these make sure of updates. The second cuts the first. */
            @Override
            public void onSnapshot(int shard, long position, List<BookSnapshot> books) {
                for (int bid = 1; bid <= 2; bid++) {
                    Action quote = Actions.order(6, "quote-" + bid + "-" + round, Side.BUY, TimeInForce.DAY, 1, 1);
                    quote.setQuote(bid, 1, 1000, 1);
                    core.resubmit(quote, 5L + bid);
                }
            }

            @Override
            public void onUpdate(FeedUpdate update) {}
        });
        core.orderStatus(3, 1, FuzzedVenue.resting(1).clientId, ignored());
        core.openOrders(3, 1, ignored());
        core.risk(3, 1, ignored());
        core.changeRisk(ClientId.of("risk-" + round), RiskChange.unfreeze(3, 1), ignored());
        core.resubmit(FuzzedVenue.resting(2), 1);
        core.submit(Actions.order(1, "maker-" + round, Side.SELL, TimeInForce.GTC, 2, 50), 2);
        core.submit(Actions.order(2, "taker-" + round, Side.BUY, TimeInForce.IOC, 2, 50), 3);
        core.submit(Actions.order(101, "not-ours", Side.BUY, TimeInForce.IOC, 1, 1), 4);
        core.submit(Actions.order(5, "swept-" + round, Side.BUY, TimeInForce.GTC, 1, 1), 5);
        core.massCancel(MassCancel.ofAccount(5, 0, ClientId.of("all-" + round)), ignored());
        return core;
    }

    /** Of a made-up trade between two of its orders. The books keep no trades, and take the operator's word. */
    static MarketControl.Bust bustAt(long position) {
        int session = SessionKey.of(1, SESSION);
        return new MarketControl.Bust(
                1,
                1,
                (int) position,
                position,
                0,
                50,
                2,
                Side.BUY,
                new MarketControl.Party(2, session, ClientId.of("buyer"), 1),
                new MarketControl.Party(1, session, ClientId.of("seller"), 2));
    }

    private static <T> Reply<T> ignored() {
        return new Reply<>() {
            @Override
            public void onAnswer(T answer) {}

            @Override
            public void onFailure(Failure failure) {}
        };
    }
}
