package halyard.gateway.core.session;

import halyard.events.EventReader;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.orders.Lookup;
import halyard.orders.Definitions;
import halyard.orders.RejectCause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds one of the {@link FormerNotes} that held for all shards. Its home was the first shard that was seeded with an
 * instrument. Release 0.1.0 moved on to any lower shard that got one, so those are searched too, and their word is the
 * later. The caller asks again whenever there is news, and now and then.
 */
public final class FormerNote {
    private static final long RETRY_NS = 20_000_000;
    private static final Comparator<Spot> BY_PRECEDENCE =
            Comparator.<Spot>comparingInt(spot -> -spot.shard).thenComparingLong(spot -> spot.position);

    private final GatewayCore core;
    private final Session session;
    private final String id;
    private final Runnable onNews;
    /** Empty until its home is known. */
    private final List<Spot> spots = new ArrayList<>();

    /** {@code onNews} is called from inside the core. */
    public FormerNote(GatewayCore core, Session session, String id, Runnable onNews) {
        this.core = core;
        this.session = session;
        this.id = id;
        this.onNews = onNews;
    }

    /** Returns whether {@link #text} is known. A note that is there is found without a primary. */
    public boolean find() {
        if (spots.isEmpty()) {
            findSpots();
        }
        for (Spot spot : spots) {
            if (!spot.answered && spot.beginsToAsk()) {
                session.lookUp(FormerNotes.probe(spot.account, spot.instrument, id), spot);
            }
        }
        return !spots.isEmpty() && spots.stream().allMatch(spot -> spot.answered);
    }

    /** Null if there is no such note. */
    public @Nullable String text() {
        return spots.stream()
                .filter(spot -> spot.text != null)
                .max(BY_PRECEDENCE)
                .map(spot -> spot.text)
                .orElse(null);
    }

    private void findSpots() {
        int home = homeShard();
        for (int shard = 0; shard <= home; shard++) {
            Definitions journal = core.definitionsOf(shard);
            if (journal.firstInstrument() != 0) {
                for (int account : FormerNotes.accounts(journal, session.firmId())) {
                    spots.add(new Spot(shard, account, journal.firstInstrument()));
                }
            }
        }
    }

    /** Negative until it is known. Venue files that disagree may seed every shard empty, and list on each just after. */
    private int homeShard() {
        for (int shard = 0; shard < core.shards.length; shard++) {
            if (!core.definitionsOf(shard).isSeeded()) {
                return -1;
            }
            if (core.definitionsOf(shard).wasSeededWithAnInstrument()) {
                return shard;
            }
        }
        return 0;
    }

    private final class Spot implements Lookup {
        private final int shard;
        private final int account;
        private final int instrument;
        private boolean asking;
        private boolean answered;
        private long retryNs = Long.MIN_VALUE;
        private long position;
        private @Nullable String text;

        Spot(int shard, int account, int instrument) {
            this.shard = shard;
            this.account = account;
            this.instrument = instrument;
        }

        boolean beginsToAsk() {
            boolean begins = !asking && core.awakeNs() >= retryNs;
            asking |= begins;
            return begins;
        }

        @Override
        public void onFound(EventReader event) {
            text = event.action.refId.toString();
            position = event.position;
            onAnswer();
        }

        @Override
        public void onMissing() {
            onAnswer();
        }

        @Override
        public void onFailed(RejectCause cause) {
            asking = false;
            retryNs = core.awakeNs() + RETRY_NS;
        }

        private void onAnswer() {
            asking = false;
            answered = true;
            onNews.run();
        }
    }
}
