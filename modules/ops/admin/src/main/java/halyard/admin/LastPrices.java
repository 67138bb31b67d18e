package halyard.admin;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.DirectoryChange;
import halyard.orders.KeptPrice;
import halyard.orders.MarketControl;
import halyard.orders.MarketControl.CorrectPrice;
import halyard.orders.Notice;
import halyard.orders.Setting;
import halyard.orders.TradeId;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Puts a shard's prices right from its history, since the books keep no trades. Each method is safe to repeat. */
record LastPrices(ShardHistory history) {
    private static final long FIRST_REACH = 4096;

    /** Gives a last price to the books that last traded before release 0.3.0, which brought both those and the directory. */
    void restore() {
        List<Integer> listed = history.shard().read().definitions().listings().stream()
                .map(Setting::subject)
                .toList();
        var lacking = new TreeMap<Integer, Long>();
        history.shard().markets(listed).stream()
                .filter(market -> market.lastPrice() == 0 && market.indicative().sequence() > 0)
                .forEach(market -> lacking.put(market.instrument(), 0L));
        if (lacking.isEmpty()) {
            return;
        }
        history.find(1, history.end(), event -> {
            if (event.kind == EventKind.FILL) {
                lacking.replace(event.action.instrument, event.fill.price);
            }
            return event.kind == EventKind.CONTROL && event.control instanceof DirectoryChange first ? first : null;
        });
        lacking.values().removeIf(price -> price == 0);
        history.shard()
                .journal(lacking.entrySet().stream()
                        .map(last -> new CorrectPrice(last.getKey(), KeptPrice.LAST, 0, last.getValue()))
                        .toList());
    }

    /** Replaces the prices that only busted trades gave. It looks again afterwards, since a trade at the busted price may come between. */
    void correctForBusts(int instrument) {
        for (var due = dueIn(instrument); !due.isEmpty(); due = dueIn(instrument)) {
            history.shard().journal(due);
        }
    }

    /** Old events may be in the archive, so it goes back only as far as it must. */
    private List<CorrectPrice> dueIn(int instrument) {
        long end = history.end();
        var busted = new HashSet<TradeId>();
        for (long reach = FIRST_REACH; ; ) {
            int knownBusts = busted.size();
            var reading = new Reading(instrument, busted);
            history.forEach(Math.max(1, end - reach), end, reading::onEvent);
            if (busted.size() > knownBusts) {
                continue; // A bust follows its trade, which this reading took to stand.
            }
            if (reading.hasStandingPrice || reach >= end) {
                return reading.corrections();
            }
            reach *= 4;
        }
    }

    /** Follows an instrument's last price that stands, and what its book has kept since. */
    private static final class Reading {
        private final int instrument;
        private final Set<TradeId> busted;
        private final Map<KeptPrice, Long> keptSince = new EnumMap<>(KeptPrice.class);
        private boolean hasStandingPrice;
        private long standingPrice;
        private int fillIndex;

        Reading(int instrument, Set<TradeId> busted) {
            this.instrument = instrument;
            this.busted = busted;
        }

        List<CorrectPrice> corrections() {
            return keptSince.entrySet().stream()
                    .filter(kept -> kept.getValue() != standingPrice)
                    .map(kept -> new CorrectPrice(instrument, kept.getKey(), kept.getValue(), standingPrice))
                    .toList();
        }

        void onEvent(EventReader event) {
            if (event.kind == EventKind.ACTION) {
                fillIndex = 0;
            } else if (event.kind == EventKind.FILL && event.action.instrument == instrument) {
                if (busted.contains(new TradeId(instrument, event.result.sequence, fillIndex++))) {
                    keptSince.put(KeptPrice.LAST, event.fill.price);
                } else {
                    stand(event.fill.price);
                }
            } else if (event.kind == EventKind.BUST && event.bust().instrument() == instrument) {
                busted.add(new TradeId(
                        instrument, event.bust().sequence(), event.bust().index()));
            } else if (event.kind == EventKind.CONTROL) {
                onControl(event);
            }
        }

        private void onControl(EventReader event) {
            if (event.control instanceof Setting.DayEnd && keptSince.containsKey(KeptPrice.LAST)) {
                keptSince.put(KeptPrice.STATIC, keptSince.get(KeptPrice.LAST));
            } else if (event.control instanceof MarketControl.SetLastPrice set && set.instrument() == instrument) {
                stand(set.price());
            } else if (event.control instanceof MarketControl.SetStaticReference set
                    && set.instrument() == instrument) {
                keptSince.remove(KeptPrice.STATIC);
            } else if (event.control instanceof CorrectPrice done && done.instrument() == instrument) {
                keptSince.replace(done.kept(), done.wrong(), done.right());
            } else if (event.control instanceof Notice.OfficialPrice official && official.instrument() == instrument) {
                keptSince.put(KeptPrice.officialOf(official.kind()), official.price());
                if (official.volume() != 0) {
                    keptSince.put(KeptPrice.STATIC, official.price());
                }
            }
        }

        private void stand(long price) {
            hasStandingPrice = true;
            standingPrice = price;
            keptSince.clear();
            keptSince.put(KeptPrice.LAST, price);
        }
    }
}
