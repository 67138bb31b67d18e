package halyard.admin;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.DirectoryChange;
import halyard.orders.KeptPrice;
import halyard.orders.MarketControl;
import halyard.orders.MarketControl.CorrectPrice;
import halyard.orders.MarketStatus;
import halyard.orders.Notice;
import halyard.orders.Setting;
import halyard.orders.TradeId;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.agrona.collections.MutableInteger;

/** Puts a shard's prices right from its history, since the books keep no trades. Each method is safe to repeat. */
record LastPrices(ShardHistory history) {
    private static final long FIRST_REACH = 4096;

    /** Gives a last price to the books that last traded before release 0.3.0, which brought both those and the directory. */
    void restore() {
        List<Integer> listed = history.shard().read().definitions().listings().stream()
                .map(Setting::subject)
                .toList();
        Set<Integer> lacking = history.shard().markets(listed).stream()
                .filter(market -> market.lastPrice() == 0 && market.indicative().sequence() > 0)
                .map(MarketStatus::instrument)
                .collect(Collectors.toSet());
        var busted = new HashSet<TradeId>();
        Map<Integer, Long> traded = lacking.isEmpty() ? Map.of() : earlyPrices(lacking, busted);
        history.forEach(1, traded.isEmpty() ? 0 : history.end(), event -> {
            if (event.kind == EventKind.BUST && traded.containsKey(event.bust().instrument())) {
                busted.add(new TradeId(
                        event.bust().instrument(),
                        event.bust().sequence(),
                        event.bust().index()));
            }
        });
        // Each book gets its final price at once, since a later run would pass over one that has any.
        Map<Integer, Long> standing = busted.isEmpty() ? traded : earlyPrices(lacking, busted);
        history.shard()
                .journal(standing.entrySet().stream()
                        .map(last -> new CorrectPrice(last.getKey(), KeptPrice.LAST, 0, last.getValue()))
                        .toList());
    }

    private Map<Integer, Long> earlyPrices(Set<Integer> instruments, Set<TradeId> busted) {
        var prices = new TreeMap<Integer, Long>();
        var fillIndex = new MutableInteger();
        history.find(1, history.end(), event -> {
            int instrument = event.action.instrument;
            if (event.kind == EventKind.ACTION) {
                fillIndex.set(0);
            } else if (event.kind == EventKind.FILL
                    && instruments.contains(instrument)
                    && !busted.contains(new TradeId(instrument, event.result.sequence, fillIndex.getAndIncrement()))) {
                prices.put(instrument, event.fill.price);
            }
            return event.kind == EventKind.CONTROL && event.control instanceof DirectoryChange first ? first : null;
        });
        return prices;
    }

    /** Replaces the prices that only busted trades gave. Later trades leave a static reference or an official price in place. */
    void correctFor(MarketControl.Bust trade) {
        MarketStatus market =
                history.shard().markets(List.of(trade.instrument())).get(0);
        boolean mayOutlast = market.staticReference() == trade.price()
                || market.officialPrices().stream().anyMatch(official -> official.price() == trade.price());
        correctSince(trade.instrument(), mayOutlast ? trade.sequence() : Long.MAX_VALUE);
    }

    /** It looks again afterwards, since a trade at the busted price may come between. */
    private void correctSince(int instrument, long sequence) {
        for (var due = dueIn(instrument, sequence); !due.isEmpty(); due = dueIn(instrument, sequence)) {
            history.shard().journal(due);
        }
    }

    /** Old events may be in the archive, so it goes back only as far as it must. */
    private List<CorrectPrice> dueIn(int instrument, long sequence) {
        long end = history.end();
        var busted = new HashSet<TradeId>();
        for (long reach = FIRST_REACH; ; ) {
            int knownBusts = busted.size();
            var reading = new Reading(instrument, busted, reach >= end);
            history.forEach(Math.max(1, end - reach), end, reading::onEvent);
            if (busted.size() > knownBusts) {
                continue; // A bust follows its trade, which this reading took to stand.
            }
            if (reading.firstStandingSequence < sequence) {
                return reading.corrections();
            }
            reach *= 4;
        }
    }

    /** A price in the book, and what it would be without the busted trades. */
    private record Kept(long price, long right) {}

    /** Follows the prices that an instrument's book keeps, from the first that stands. */
    private static final class Reading {
        private final int instrument;
        private final Set<TradeId> busted;
        private final Map<KeptPrice, Kept> keptSince = new EnumMap<>(KeptPrice.class);
        private long firstStandingSequence = Long.MAX_VALUE;
        /** Of the last trade. Until there is one, it counts as later than any. */
        private long sequence = Long.MAX_VALUE - 1;
        /** Of the last correction, whose notice tells of no new auction. */
        private long correctedPosition;

        private long standingPrice;
        private int fillIndex;

        Reading(int instrument, Set<TradeId> busted, boolean isFromTheStart) {
            this.instrument = instrument;
            this.busted = busted;
            if (isFromTheStart) {
                firstStandingSequence = 0;
            }
        }

        List<CorrectPrice> corrections() {
            return keptSince.entrySet().stream()
                    .filter(kept -> kept.getValue().price != kept.getValue().right)
                    .map(kept ->
                            new CorrectPrice(instrument, kept.getKey(), kept.getValue().price, kept.getValue().right))
                    .toList();
        }

        void onEvent(EventReader event) {
            if (event.kind == EventKind.ACTION) {
                fillIndex = 0;
            } else if (event.kind == EventKind.FILL && event.action.instrument == instrument) {
                sequence = event.result.sequence;
                if (busted.contains(new TradeId(instrument, sequence, fillIndex++))) {
                    keep(KeptPrice.LAST, event.fill.price);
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
                correctedPosition = event.position;
                keptSince.computeIfPresent(
                        done.kept(),
                        (kind, kept) -> kept.price == done.wrong() ? new Kept(done.right(), kept.right) : kept);
            } else if (event.control instanceof Notice.OfficialPrice official
                    && official.instrument() == instrument
                    && event.position != correctedPosition) {
                if (official.price() == 0) {
                    keptSince.remove(KeptPrice.officialOf(official.kind())); // A missed close has withdrawn it.
                    return;
                }
                keep(KeptPrice.officialOf(official.kind()), official.price());
                if (official.volume() != 0) {
                    keep(KeptPrice.STATIC, official.price());
                }
            }
        }

        private void stand(long price) {
            if (firstStandingSequence == Long.MAX_VALUE) {
                firstStandingSequence = sequence;
                keptSince.clear();
            }
            standingPrice = price;
            keep(KeptPrice.LAST, price);
        }

        private void keep(KeptPrice kind, long price) {
            keptSince.put(kind, new Kept(price, standingPrice));
        }
    }
}
