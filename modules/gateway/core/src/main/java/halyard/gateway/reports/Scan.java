package halyard.gateway.reports;

import halyard.events.EventBlock;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.events.PublicEvents;
import halyard.gateway.base.Position;
import halyard.gateway.directory.ShardRules;
import halyard.gateway.uplink.GroupReader;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.FeedNotice;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.orders.StatusChange;
import halyard.orders.StepKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Walks blocks of history in order, and sends each reader in its audience what it lacks. The live stream and every
 * catch-up go through this same code.
 */
public final class Scan {
    /** Its events lie in the buffer from {@code start}. */
    public interface Observer {
        /** Hears each step, before its reports go. */
        default void beforeReports(EventReader event, DirectBuffer buffer, int start) {}

        /** Gives the sessions of up to so many acks that are likely to come next, and returns how many. */
        default int expect(int[] sessions, int most) {
            return 0;
        }

        /** The latest step has fills that it won't hear. */
        default void onFillsOmitted() {}

        /** Hears each event but an epoch's start, after its reports have gone. */
        void onEvent(EventReader event, DirectBuffer buffer, int start);
    }

    /** So few stay in the cache anyway. */
    private static final int FEW_SESSIONS = 64;

    private static final int BYTES_OF_A_SHORT_ACK = 32;

    private final Audience audience = new Audience();
    private final Lookahead lookahead = new Lookahead();
    private final int[] expected = new int[Lookahead.MOST_SESSIONS];
    private final GroupReader group = new GroupReader();
    private final EventReader event = group.event;
    private final Consumer<StreamListener> tellCut = client -> client.onCut(event);
    private final UpdateBuilder builder = new UpdateBuilder();
    private final ShardRules rules;
    private final AckListener acks;
    private final Observer observer;

    private final Consumer<Reader> onBackedUp;
    private final List<Reader> backedUp = new ArrayList<>();
    private long position = Position.NONE;
    private long offset = Place.NO_OFFSET;
    private boolean insideGroup;
    private boolean sentAck;

    private long updates;
    private @Nullable Place place;

    /** {@code onBackedUp} gets the readers that had to leave, with their places brought up to date. */
    Scan(ShardRules rules, AckListener acks, Observer observer, Consumer<Reader> onBackedUp) {
        this.acks = acks;

        this.rules = rules;
        this.observer = observer;

        this.onBackedUp = onBackedUp;
    }

    /** The last position whose group has been read to its end. */
    long position() {
        return position;
    }

    /** Of the block being read, or else of the next. */
    long offset() {
        return offset;
    }

    boolean isInsideGroup() {
        return insideGroup;
    }

    /** Whether the ack of the latest action went to any connection of its session. */
    boolean sentAck() {
        return sentAck;
    }

    /** The feed updates sent since the last call. */
    long takeUpdates() {
        long taken = updates;
        updates = 0;
        return taken;
    }

    List<Reader> wholeFeeds() {
        return audience.wholeFeeds();
    }

    /** Where the scan stands between blocks. */
    Place place() {
        if (place == null) {
            place = new Place(position, offset, insideGroup ? group.save() : null);
        }
        return place;
    }

    void seek(Place start) {
        place = start;
        position = start.position();
        offset = start.offset();
        insideGroup = start.group() != null;
        if (start.group() != null) {
            group.restore(start.group());
        }
    }

    void join(Reader reader) {
        reader.backedUp = false;

        audience.add(reader);
    }

    void leave(Reader reader) {
        audience.remove(reader);
        reader.lacksAll = false;
        reader.place = reader.place().advancedTo(place());
    }

    void read(DirectBuffer buffer, int block) {
        if (audience.sessionCount() > FEW_SESSIONS) {
            int most = Math.min(expected.length, EventBlock.length(buffer, block) / BYTES_OF_A_SHORT_ACK);
            lookahead.warm(audience, expected, observer.expect(expected, most));
        }
        event.wrapBlock(buffer, block);
        for (int start = nextStart(); group.next(); start = nextStart()) {
            if (PublicEvents.isSequenced(event)) {
                if (event.kind == EventKind.ACTION) {
                    observer.beforeReports(event, buffer, start);
                }
                report();
                if (audience.hasEventReaders()) {
                    copyEvent();
                }
                observer.onEvent(event, buffer, start);
                feed(event.offset() == block + EventBlock.length(buffer, block));
            } else if (event.kind == EventKind.CONTROL) {
                observer.onEvent(event, buffer, start);
            }
            publishNotice();
            publishStatus();
        }
        position = EventBlock.lastCompletePosition(buffer, block);
        offset += EventBlock.span(buffer, block);
        insideGroup = !event.endsGroup;
        place = null;
        for (int i = 0; i < backedUp.size(); i++) {
            leave(backedUp.get(i));
            onBackedUp.accept(backedUp.get(i));
        }
        backedUp.clear();
    }

    private int nextStart() {
        if (group.skipOmitted()) {
            observer.onFillsOmitted();
        }
        return event.offset();
    }

    private void report() {
        if (event.kind == EventKind.ACTION && event.stepKind == StepKind.UNCROSS) {
            sentAck = false;
        } else if (event.kind == EventKind.ACTION) {
            sentAck = false;
            for (Reader reader = audience.reportsOf(event.action.session); reader != null; reader = reader.sibling) {
                if (takes(reader, event.reportNumber)) {
                    sentAck = true;
                    reader.tellAck(event, acks);
                    checkBacklog(reader);
                }
            }
            copy(event.action.session, null);
        } else if (event.kind == EventKind.CUT) {
            reportRare(event.cut.order.session, event.reportNumber, tellCut);
        } else if (event.kind == EventKind.BUST) {
            reportBust(group.busted(Side.BUY));
            if (event.replacerReportNumber != EventReader.NO_REPORT) {
                OwnFill own = group.bustedForReplacer();
                sendRare(own.session, own.reportNumber, client -> client.onBust(event, own));
            }
            reportBust(group.busted(Side.SELL));
        } else if (event.owner != EventReader.NO_OWNER) {
            // A drop copy gets each side of a trade once, so not the replacer's.
            sendFill(group.taker());
            reportFill(group.owner());
            reportFill(group.maker());
        } else {
            // When both orders are one session's, its reports must still go in the order of their numbers.
            boolean takerFirst = event.reportNumber < event.makerReportNumber;
            reportFill(takerFirst ? group.taker() : group.maker());
            reportFill(takerFirst ? group.maker() : group.taker());
        }
    }

    private void reportBust(OwnFill own) {
        reportRare(own.session, own.reportNumber, client -> client.onBust(event, own));
    }

    private void sendRare(int session, long reportNumber, Consumer<StreamListener> report) {
        for (Reader reader = audience.reportsOf(session); reader != null; reader = reader.sibling) {
            if (takes(reader, reportNumber)) {
                report.accept(reader.client);
                checkBacklog(reader);
            }
        }
    }

    private void reportRare(int session, long reportNumber, Consumer<StreamListener> report) {
        sendRare(session, reportNumber, report);
        List<Reader> copies = audience.copiesOf(session);
        for (int i = 0; i < copies.size(); i++) {
            if (copies.get(i).lacks(event.position, offset)) {
                report.accept(copies.get(i).client);
                checkBacklog(copies.get(i));
            }
        }
    }

    private void reportFill(OwnFill own) {
        sendFill(own);
        copy(own.session, own);
    }

    private void sendFill(OwnFill own) {
        for (Reader reader = audience.reportsOf(own.session); reader != null; reader = reader.sibling) {
            if (takes(reader, own.reportNumber)) {
                reader.client.onFill(event, own, false);
                checkBacklog(reader);
            }
        }
    }

    /** Sends a fill, or else the ack, to the drop copies of the session's firm. */
    private void copy(int session, @Nullable OwnFill own) {
        List<Reader> copies = audience.copiesOf(session);
        for (int i = 0; i < copies.size(); i++) {
            Reader reader = copies.get(i);
            if (!reader.lacks(event.position, offset)) {
                continue;
            }
            if (own == null) {
                reader.client.onAck(event, false);
            } else {
                reader.client.onFill(event, own, false);
            }
            checkBacklog(reader);
        }
    }

    private void copyEvent() {
        copyEventFor(Audience.ALL_FIRMS);
        int session = event.kind == EventKind.CUT ? event.cut.order.session : event.action.session;
        int counterpart = event.kind == EventKind.FILL ? event.fill.makerSession : session;
        if (event.kind == EventKind.BUST) {
            session = event.bust().buyer().session();
            counterpart = event.bust().seller().session();
        }
        copyEventFor(SessionKey.firm(session));
        if (SessionKey.firm(counterpart) != SessionKey.firm(session)) {
            copyEventFor(SessionKey.firm(counterpart));
        }
    }

    private void copyEventFor(int firm) {
        List<Reader> copies = audience.eventReadersOf(firm);
        for (int i = 0; i < copies.size(); i++) {
            Reader reader = copies.get(i);
            if (reader.lacks(event.position, offset)) {
                reader.tellVenueEvent(group);
                checkBacklog(reader);
            }
        }
    }

    private boolean takes(Reader reader, long reportNumber) {
        if (reportNumber == EventReader.NO_REPORT || !reader.lacks(event.position, offset)) {
            return false;
        }
        if (reportNumber <= reader.reportNumber) {
            if (reader.claim != null) {
                reader.claim.onSkipped(event.position, reportNumber);
            }
            return false;
        }
        reader.claim = null;
        reader.reportNumber = reportNumber;
        return true;
    }

    /** An update ends with its block, so that a reader can stop there. */
    private void feed(boolean endsBlock) {
        List<Reader> filtered = audience.feedsOf(event.action.instrument);
        if (filtered.isEmpty() && audience.wholeFeeds().isEmpty()) {
            return;
        }
        builder.setFillIndex(group.fillIndex());
        PublicEvents.apply(event, builder);
        if (event.endsStep || endsBlock) {
            FeedUpdate update = builder.finish(
                    event.position,
                    event.epoch,
                    event.timeMicros,
                    event.action.instrument,
                    event.result.sequence,
                    event.endsStep);
            publish(update, audience.wholeFeeds());
            publish(update, filtered);
        }
    }

    private void publishNotice() {
        FeedNotice notice = PublicEvents.noticeOf(event);
        if (notice == null) {
            return;
        }
        for (List<Reader> readers : List.of(audience.wholeFeeds(), audience.feedsOf(notice.instrument()))) {
            for (Reader reader : readers) {
                if (reader.lacks(event.position, offset)) {
                    reader.client.onFeedNotice(notice);
                    checkBacklog(reader);
                }
            }
        }
    }

    private void publish(FeedUpdate update, List<Reader> readers) {
        for (int i = 0; i < readers.size(); i++) {
            Reader reader = readers.get(i);
            if (reader.lacks(event.position, offset)) {
                reader.client.onFeedUpdate(update);
                updates++;
                checkBacklog(reader);
            }
        }
    }

    private void publishStatus() {
        StatusChange change = group.statusChange();
        if (change == null || !rules.isNews(change.setting())) {
            return;
        }
        for (Reader reader : audience.statusReadersOf(change.instrument())) {
            if (reader.lacks(event.position, offset)) {
                reader.tell(change);
                checkBacklog(reader);
            }
        }
    }

    private void checkBacklog(Reader reader) {
        if (!reader.backedUp && reader.isBackedUp()) {
            reader.backedUp = true;
            backedUp.add(reader);
        }
    }
}
