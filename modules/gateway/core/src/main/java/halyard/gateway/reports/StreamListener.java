package halyard.gateway.reports;

import halyard.events.EventReader;
import halyard.gateway.base.RequestListener;
import halyard.gateway.queries.Sequences;
import halyard.gateway.uplink.GroupReader;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.FeedNotice;
import halyard.orders.StatusChange;

/** Hears a session's reports and public feed, in the order of each shard's history. */
public interface StreamListener extends RequestListener {
    /**
     * The final answer to {@code event.action}, or a cancel or trigger that the venue made, which has no client ID. A repeat is
     * outside the session's stream of reports. A quote's offer always comes here, after its bid's ack and fills.
     */
    void onAck(EventReader event, boolean repeat);

    /** Reports will follow in a moment. It may load what they will need, and returns some of that so that the loads are kept. */
    default long warm() {
        return 0;
    }

    /** One party's side of {@code event.fill}. */
    void onFill(EventReader event, OwnFill own, boolean repeat);

    /** The report of {@code event.cut}, for the session of the order that was cut. It may lie among an ack's fills, and is in no repeat. */
    default void onCut(EventReader event) {}

    /** The report of {@code event.bust()}, for one party to the trade. */
    default void onBust(EventReader event, OwnFill own) {}

    /** After {@link SessionReports#copyVenue}: a step, fill, cut or bust of any firm. */
    default void onVenueEvent(int shard, GroupReader group) {}

    /**
     * A cursor of an earlier era has passed its check, and nothing has followed it yet. A client that keeps the cursor must hear
     * the present era now: the reports of a resume's kept end have the earlier one's epoch.
     */
    default void onCursorInLaterEra() {}

    void onFeedUpdate(FeedUpdate update);

    default void onFeedNotice(FeedNotice notice) {}

    /** A subscribed instrument's listing, or a change of its state or limits, in its place among the updates. */
    default void onStatusChange(StatusChange change) {}

    void onFeedHeartbeat(Sequences idle);
}
