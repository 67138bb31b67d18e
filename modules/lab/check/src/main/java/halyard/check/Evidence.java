package halyard.check;

import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** What each pass of a check leaves for the later ones. */
final class Evidence {
    private static final long RECORD_BYTES_PER_PILE = 2 << 20;
    private static final int MAX_GROUPS = 1024;

    final CheckSettings settings;
    final Findings findings = new Findings();
    /** Attempts, acks and references, by client ID. */
    final Piles byId;
    /** All that concerns a sequence number, by group of instruments and range of numbers. */
    final Piles bySequence;

    final int idPileCount;
    final int groupCount;
    final EpochAudit epochs = new EpochAudit();
    final MassCancels massCancels = new MassCancels(findings);
    final Map<SeenStatus.Place, SeenStatus> statusChanges = new ConcurrentHashMap<>();
    final Coverage coverage = new Coverage();
    final Queue<Watermark> watermarks = new ConcurrentLinkedQueue<>();
    final AtomicInteger snapshotCount = new AtomicInteger();
    /** By instrument, how many IDs may have been sequenced without an ack. */
    final Map<Integer, Long> inDoubt = new ConcurrentHashMap<>();

    /** Whether the record shows any call or order with terms. Only then does the venue get the benefit of what those could hide. */
    volatile boolean hasMarket;

    private volatile boolean hasBust;

    private final Map<Integer, MarketNews> news = new ConcurrentHashMap<>();

    Evidence(CheckSettings settings, Scratch scratch, long recordLength) {
        this.settings = settings;
        byId = new Piles(scratch);
        bySequence = new Piles(scratch);
        idPileCount = (int) (1 + recordLength / RECORD_BYTES_PER_PILE);
        groupCount = Math.min(idPileCount, MAX_GROUPS);
    }

    /** It is settled once the first pass is over. */
    boolean isPlainFlow() {
        return settings.marketUse() == MarketUse.NONE
                || (settings.marketUse() == MarketUse.AS_RECORDED && !hasMarket && !hasBust);
    }

    /** Whether an order that is known only from the feed may have terms. It is settled once the first pass is over. */
    boolean mayHideOrdersOn(int instrument) {
        return settings.marketUse() == MarketUse.ANY
                || (settings.marketUse() == MarketUse.AS_RECORDED && newsOf(instrument).hasMarket);
    }

    /** The record shows a call, or an order with terms. */
    void onMarketUse(int instrument) {
        MarketNews ofInstrument = newsOf(instrument);
        if (!ofInstrument.hasMarket) {
            ofInstrument.hasMarket = true;
            hasMarket = true;
        }
    }

    MarketNews newsOf(int instrument) {
        return news.computeIfAbsent(instrument, first -> new MarketNews());
    }

    void onStatus(int instrument, long position, MarketNews.Status status) {
        if (settings.marketUse() == MarketUse.NONE) {
            return; // A call that the feed claims excuses nothing.
        }
        newsOf(instrument).statusesByPosition.put(position, status);
        if (status.phase().isCall()) {
            onMarketUse(instrument);
        }
    }

    void onBust(int instrument, SeenBust bust, long now) {
        hasBust = true;
        SeenBust first = newsOf(instrument).bustsBySequence.putIfAbsent(bust.sequence(), bust);
        if (first != null && !first.equals(bust)) {
            findings.report(Promise.ORDERED, now, "instrument " + instrument + "'s " + bust + " differs from " + first);
        }
    }
}
