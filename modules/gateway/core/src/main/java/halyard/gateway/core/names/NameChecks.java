package halyard.gateway.core.names;

import halyard.gateway.core.queries.Queries;
import halyard.gateway.core.queries.Query;
import halyard.gateway.core.uplink.ReplicaRequests;
import halyard.orders.ClientId;
import halyard.orders.RejectCause;
import halyard.runtime.Loop;
import halyard.shardprotocol.NameList;
import halyard.shardprotocol.Resolution;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * When a failed request names an unacked amendment or an unheard ID, this looks that ID up once, at a fresh position. A miss
 * proves that the request meant the note. The ID is then left out of its lists, so they stay short, and no later use of the
 * ID can touch them.
 *
 * <p>A check that fails is made again only for a list that is too long, or an ID that is to be stored. Without it a list is longer, and never wrong.
 */
public final class NameChecks {
    private static final int MAX_ASKED = 32;
    /** An overload fails more requests than a replica should be asked about. */
    private static final int MAX_UNDEMANDED = 1024;

    private static final int MAX_PENDING = 16_384;

    private final Loop loop;
    private final Queries queries;
    private final NameList.Dates dates;
    private final List<Check> awaitingRound = new ArrayList<>();
    private final ArrayDeque<Check> awaitingTurn = new ArrayDeque<>();
    private boolean isRoundUnderWay;
    private boolean isAsking;
    private int asked;
    private int pending;

    public NameChecks(Loop loop, Queries queries, NameList.Dates dates) {
        this.dates = dates;
        this.loop = loop;
        this.queries = queries;
    }

    /** A request is over. Unless its ack has been noted, it has failed. */
    public void onAnswered(RequestNote note) {
        if (!note.fail()) {
            return;
        }
        if (pending < MAX_UNDEMANDED && note.needsCheck(loop.recentNanoTime())) {
            add(note, note.own.account(), note.instrument);
            beginRound();
        } else {
            note.release();
        }
    }

    /** Lists the names of an amendment's order. The list stays empty if its reference is known to be the first ID. */
    public void list(RequestNote note, NameList names) {
        note.listNames(names, loop.recentNanoTime());
        names.date(dates);
    }

    /** The same. If there are too many, it returns false, and checks the failed requests among them. */
    public boolean listWhole(RequestNote note, NameList names) {
        list(note, names);
        if (names.isCut) {
            demand(note);
        }
        return !names.isCut;
    }

    /** Makes the checks that a failed request's chain still lacks. Returns whether its order may yet become known. */
    public boolean checkAgain(RequestNote failed, int instrument) {
        long nowNs = loop.recentNanoTime();
        boolean isOpen = false;
        for (RequestNote note = failed; note != null; note = note.next(nowNs)) {
            // Half of the room is left to first checks.
            if (note.isUnanswered(nowNs) || note.isBeingChecked(nowNs) || pending >= MAX_UNDEMANDED / 2) {
                isOpen = true;
                break;
            }
            if (note.needsCheck(nowNs)) {
                isOpen = true;
                add(note, failed.own.account(), instrument);
            }
        }
        beginRound();
        return isOpen;
    }

    private void demand(RequestNote waiting) {
        long nowNs = loop.recentNanoTime();
        for (RequestNote note = waiting.next(nowNs);
                note != null && !note.isBeingChecked(nowNs) && pending < MAX_PENDING;
                note = note.next(nowNs)) {
            if (note.needsCheck(nowNs)) {
                add(note, waiting.own.account(), waiting.instrument);
            }
        }
        beginRound();
    }

    private void add(RequestNote note, int account, int instrument) {
        note.onCheckBegun(loop.recentNanoTime());
        awaitingRound.add(new Check(note, account, instrument));
        pending++;
    }

    private void beginRound() {
        if (!isRoundUnderWay && !awaitingRound.isEmpty()) {
            isRoundUnderWay = true;
            var round = new Round(List.copyOf(awaitingRound));
            awaitingRound.clear();
            queries.start(round);
        }
    }

    /** A check may end while it is being started. */
    private void askMore() {
        if (!isAsking) {
            isAsking = true;
            while (asked < MAX_ASKED && !awaitingTurn.isEmpty()) {
                asked++;
                queries.start(awaitingTurn.remove());
            }
            isAsking = false;
        }
    }

    /** One fresh position serves all the checks that were waiting when it was asked for. */
    private final class Round extends Query {
        private final List<Check> checks;

        Round(List<Check> checks) {
            this.checks = checks;
        }

        @Override
        public boolean isPatient() {
            return false;
        }

        @Override
        public void ask(ReplicaRequests replica, long id) {
            replica.queryFresh(id);
        }

        @Override
        public void onFresh(long position) {
            checks.forEach(check -> check.awaitTurn(position));
            askMore();
            end();
        }

        @Override
        public void onFailed(RejectCause cause) {
            checks.forEach(check -> check.note.release());
            pending -= checks.size();
            end();
        }

        private void end() {
            finish();
            isRoundUnderWay = false;
            beginRound();
        }
    }

    private final class Check extends Query {
        private final RequestNote note;
        private final int account;
        private final int instrument;

        Check(RequestNote note, int account, int instrument) {
            this.note = note;
            this.account = account;
            this.instrument = instrument;
        }

        void awaitTurn(long position) {
            freshPosition = position;
            awaitingTurn.add(this);
        }

        @Override
        public boolean isPatient() {
            return false;
        }

        @Override
        public boolean needsIndex() {
            return true;
        }

        @Override
        public void ask(ReplicaRequests replica, long id) {
            var name = new NameList();
            name.add(note.named());
            replica.queryOrder(id, account, instrument, note.named(), null, name);
        }

        @Override
        public void onFirstId(Resolution resolution, ClientId firstId) {
            if (!resolution.hasFirstId()) {
                note.onChecked(note.named(), loop.recentNanoTime());
            } else {
                boolean isUnused = resolution == Resolution.UNUSED && firstId.equals(note.named());
                note.onChecked(isUnused ? null : firstId, loop.recentNanoTime());
            }
            end();
        }

        @Override
        public void onFailed(RejectCause cause) {
            note.release();
            end();
        }

        private void end() {
            finish();
            asked--;
            pending--;
            askMore();
        }
    }
}
