package halyard.admin;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.CancelCause;
import halyard.orders.Control;
import halyard.orders.MarketControl;
import halyard.orders.MarketControl.AddToRecount;
import halyard.orders.MarketControl.Recount;
import halyard.orders.SessionKey;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.agrona.collections.MutableLong;

/** Gives a shard the day's trades that it did not count. It is safe to repeat: see {@link Recount}. */
record DayPositions(ShardHistory history) {
    private static final long FIRST_REACH = 4096;

    /** Sums are journaled in parts, to bound this command's memory and keep each within a long. */
    private static final int MAX_SUMS = 200_000;

    private static final long MAX_SUM = Long.MAX_VALUE - Action.MAX_QUANTITY;

    private record Holding(int firm, int account, int instrument) {}

    /** The firm may be {@link MarketControl#EVERY}, for the day of an upgrade. */
    void restore(int firm) {
        long id = new SecureRandom().nextLong(1, Long.MAX_VALUE);
        // The first step is only a question here. It spares a shard that knows its day the search for the start.
        if (positionOf(new MarketControl.BeginRecount(id, 0, firm)).isEmpty()) {
            return;
        }
        long dayStart = dayStart();
        OptionalLong begun = positionOf(new MarketControl.BeginRecount(id, dayStart, firm));
        if (begun.isPresent()) {
            var sums = new Sums(history.shard(), id, dayStart, firm);
            history.forEach(dayStart + 1, begun.getAsLong(), sums::onEvent);
            sums.journal();
            if (positionOf(new MarketControl.EndRecount(id)).isEmpty()) {
                throw new ClusterException("another command came between while the day's positions were counted");
            }
        }
    }

    /** Journals a step. Empty if the shard declined it. */
    private OptionalLong positionOf(Recount step) {
        return history.journalAndRead(
                        step, event -> event.endsGroup ? OptionalLong.of(event.position) : OptionalLong.empty())
                .orElseThrow(() ->
                        new ClusterException("the shard's history changed while the day's positions were counted"));
    }

    /** The position of the last end of a day, which names its sweep, or 0. */
    private long dayStart() {
        if (history.shard().awaitDayEnd(0).day() == 0) {
            return 0;
        }
        var start = new MutableLong();
        for (long last = history.end(), reach = FIRST_REACH; last > 0 && start.get() == 0; last -= reach, reach *= 2) {
            history.forEach(Math.max(1, last - reach + 1), last, event -> {
                if (event.kind == EventKind.CONTROL
                        && event.control instanceof Control.Swept swept
                        && swept.cause() == CancelCause.END_OF_DAY) {
                    start.set(swept.sweep());
                }
            });
        }
        return start.get();
    }

    private static final class Sums {
        private final ShardRules shard;
        private final long id;
        private final long dayStart;
        private final int firm;
        private final Map<Holding, Long> bought = new HashMap<>();

        Sums(ShardRules shard, long id, long dayStart, int firm) {
            this.shard = shard;
            this.id = id;
            this.dayStart = dayStart;
            this.firm = firm;
        }

        void onEvent(EventReader event) {
            if (event.kind == EventKind.FILL) {
                add(event.bustOfFill(0), event.fill.quantity);
            } else if (event.kind == EventKind.BUST && event.bust().position() >= dayStart) {
                add(event.bust(), -event.bust().quantity());
            }
        }

        void journal() {
            var parts = new ArrayList<AddToRecount>();
            bought.forEach((of, sum) -> parts.add(new AddToRecount(id, of.firm, of.account, of.instrument, sum)));
            bought.clear();
            shard.journal(parts);
        }

        private void add(MarketControl.Bust trade, long quantity) {
            add(trade.buyer(), trade.instrument(), quantity);
            add(trade.seller(), trade.instrument(), -quantity);
        }

        private void add(MarketControl.Party party, int instrument, long quantity) {
            var holding = new Holding(SessionKey.firm(party.session()), party.account(), instrument);
            if (firm != MarketControl.EVERY && holding.firm != firm) {
                return;
            }
            if (Math.abs(bought.merge(holding, quantity, Long::sum)) > MAX_SUM || bought.size() == MAX_SUMS) {
                journal();
            }
        }
    }
}
