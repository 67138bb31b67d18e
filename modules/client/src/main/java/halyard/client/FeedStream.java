package halyard.client;

import halyard.clientprotocol.sbe.FeedHeartbeatDecoder;
import halyard.clientprotocol.sbe.FeedNoticeDecoder;
import halyard.clientprotocol.sbe.FeedUpdateDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.SnapshotPartDecoder;
import halyard.clientprotocol.sbe.SnapshotStatusesDecoder;
import halyard.clientprotocol.sbe.SubscribeEncoder;
import halyard.clientprotocol.sbe.SubscribedDecoder;
import halyard.orders.Era;
import halyard.orders.FeedNotice;
import halyard.orders.MalformedDataException;
import halyard.orders.Sharding;
import halyard.orders.StatusChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** One subscription to the public feed, carried across connections with no gap or repeat. */
final class FeedStream {
    private static final long NONE = -1;

    private final Subscription subscription;
    private final FeedListener listener;
    private final FeedUpdateDecoder updateDecoder = new FeedUpdateDecoder();
    private final FeedHeartbeatDecoder idleDecoder = new FeedHeartbeatDecoder();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private Shard[] shards = {};
    private long venueId;
    private long request;
    /** Until the gateway confirms, what arrives belongs to an earlier subscription. */
    private boolean confirmed;

    FeedStream(Subscription subscription, FeedListener listener) {
        this.subscription = subscription;
        this.listener = listener;
    }

    boolean suits(Listing listing) {
        return subscription.cursors().suit(listing);
    }

    boolean hasRequest(long request) {
        return this.request == request;
    }

    void refuse(String reason) {
        listener.onRefused(reason);
    }

    /** Asks for the feed from the cursors on. Unfinished groups and snapshots will come again. */
    void request(Connection connection, long request) {
        if (shards.length == 0) {
            layOut(connection.listing());
        }
        this.request = request;
        confirmed = false;
        for (Shard shard : shards) {
            shard.update.clear();
            shard.snapshot = null;
            shard.toSkip = shard.deliveredOfNext;
        }
        List<Cursors.Shard> cursors = cursors().shards();
        List<Integer> instruments = subscription.instruments();
        int groupsLength = SubscribeEncoder.InstrumentsEncoder.sbeBlockLength() * instruments.size()
                + SubscribeEncoder.CursorsEncoder.sbeBlockLength() * cursors.size();
        var out = new SubscribeEncoder()
                .wrapAndApplyHeader(connection.claim(groupsLength), 0, connection.header)
                .request(request)
                .snapshot(Wire.bool(subscription.snapshot()));
        var instrumentsOut = out.instrumentsCount(instruments.size());
        instruments.forEach(instrument -> instrumentsOut.next().instrument(instrument));
        var cursorsOut = out.cursorsCount(cursors.size());
        cursors.forEach(cursor -> cursorsOut
                .next()
                .shard(cursor.shard())
                .position(cursor.position())
                .era(cursor.era())
                .seen(cursor.seen()));
        connection.commit(out.limit());
    }

    /** Messages that this version doesn't know are ignored. */
    void onMessage(int templateId, DirectBuffer frame, Listing listing) {
        if (!confirmed) {
            confirmed = templateId == SubscribedDecoder.TEMPLATE_ID
                    && hasRequest(new SubscribedDecoder()
                            .wrapAndApplyHeader(frame, 0, header)
                            .request());
        } else if (templateId == FeedUpdateDecoder.TEMPLATE_ID) {
            onUpdate(frame);
        } else if (templateId == SnapshotPartDecoder.TEMPLATE_ID) {
            onSnapshotPart(frame);
        } else if (templateId == FeedHeartbeatDecoder.TEMPLATE_ID) {
            onIdle(frame);
        } else if (templateId == FeedNoticeDecoder.TEMPLATE_ID) {
            onNotice(FeedNotices.read(new FeedNoticeDecoder().wrapAndApplyHeader(frame, 0, header)));
        } else if (templateId == SnapshotStatusesDecoder.TEMPLATE_ID) {
            onSnapshotStatuses(frame);
        } else {
            onStatusChange(StatusChanges.read(templateId, frame, listing));
        }
    }

    private void onStatusChange(@Nullable StatusChange change) {
        if (change != null) {
            shardOf(change.instrument()).take(change);
            listener.onStatusChange(change);
        }
    }

    void onHeartbeat(int shardIndex, long position, int era) {
        if (confirmed && position != NONE) {
            Shard shard = Wire.ofShard(shards, shardIndex);
            if (shard.snapshot == null && (shard.position != NONE || !subscription.snapshot())) {
                shard.advanceTo(position);
                shard.era = Math.max(shard.era, era);
            }
        }
    }

    private void onSnapshotPart(DirectBuffer frame) {
        var part = new SnapshotPartDecoder().wrapAndApplyHeader(frame, 0, header);
        Shard shard = Wire.ofShard(shards, part.shard());
        SnapshotAssembler snapshot = part.firstRaw() != 0 ? new SnapshotAssembler() : shard.snapshot;
        if (snapshot == null) {
            throw new MalformedDataException("a snapshot has no first part");
        }
        snapshot.add(part);
        shard.snapshot = snapshot;
        if (part.lastRaw() != 0) {
            List<BookSnapshot> books = snapshot.finish();
            // Cursors that are saved with the statuses must not yet cover the books.
            listener.onSnapshotStatuses(part.shard(), part.position(), snapshot.statuses());
            shard.restartAt(part.position(), books);
            shard.era = part.era();
            listener.onSnapshot(part.shard(), part.position(), books);
        }
    }

    private void onSnapshotStatuses(DirectBuffer frame) {
        var statuses = new SnapshotStatusesDecoder().wrapAndApplyHeader(frame, 0, header);
        SnapshotAssembler snapshot = Wire.ofShard(shards, statuses.shard()).snapshot;
        if (snapshot == null) {
            throw new MalformedDataException("a snapshot has no first part");
        }
        snapshot.add(statuses);
    }

    private void onUpdate(DirectBuffer frame) {
        updateDecoder.wrapAndApplyHeader(frame, 0, header);
        Shard shard = shardOf(updateDecoder.instrument());
        shard.update.addPart(updateDecoder);
        if (updateDecoder.lastRaw() != 0) {
            if (shard.takeUpdate()) {
                listener.onUpdate(shard.update);
            }
            shard.update.clear();
        }
    }

    private void onNotice(FeedNotice notice) {
        if (shardOf(notice.instrument()).takeNotice(notice)) {
            listener.onNotice(notice);
        }
    }

    private void onIdle(DirectBuffer frame) {
        for (var idle : idleDecoder.wrapAndApplyHeader(frame, 0, header).instruments()) {
            long last = shardOf(idle.instrument()).lastSequence(idle.instrument());
            if (last != NONE && idle.sequence() > last) {
                throw gap(idle.instrument(), last, idle.sequence());
            }
            // A gateway that is behind the last one may know less than has been delivered.
            if (idle.sequence() >= last) {
                listener.onIdle(idle.instrument(), idle.sequence());
            }
        }
    }

    long position(int shard) {
        return shard < shards.length ? shards[shard].position : NONE;
    }

    Cursors cursors() {
        if (shards.length == 0) {
            return subscription.cursors();
        }
        var cursors = new ArrayList<Cursors.Shard>();
        for (int i = 0; i < shards.length; i++) {
            Shard shard = shards[i];
            if (shard.position != NONE) {
                long seen = shard.position + (shard.deliveredOfNext > 0 ? 1 : 0);
                cursors.add(new Cursors.Shard(i, shard.position, shard.deliveredOfNext, shard.era, seen));
            }
        }
        return new Cursors(venueId, cursors);
    }

    private void layOut(Listing listing) {
        venueId = listing.venueId();
        shards = new Shard[listing.shardCount()];
        Arrays.setAll(shards, unused -> new Shard());
        for (Cursors.Shard cursor : subscription.cursors().shards()) {
            shards[cursor.shard()].position = cursor.position();
            shards[cursor.shard()].deliveredOfNext = cursor.number();
            shards[cursor.shard()].era = cursor.era();
        }
    }

    private Shard shardOf(int instrument) {
        return Wire.ofShard(shards, Sharding.shardOf(instrument, shards.length));
    }

    private static MalformedDataException gap(int instrument, long last, long next) {
        return new MalformedDataException(
                "the feed of instrument " + instrument + " went from " + last + " to " + next);
    }

    private static final class Shard {
        final FeedUpdate update = new FeedUpdate();
        final Long2LongHashMap sequences = new Long2LongHashMap(NONE);

        @Nullable
        SnapshotAssembler snapshot;
        /** After a snapshot, an instrument that was never mentioned is at 0. */
        boolean knowsEverySequence;

        long position = NONE;
        /** One position may update many instruments, so an update doesn't show that its position is complete. */
        long deliveredOfNext;

        long toSkip;
        int era;

        long lastSequence(int instrument) {
            long last = sequences.get(instrument);
            return last == NONE && knowsEverySequence ? 0 : last;
        }

        void advanceTo(long complete) {
            if (complete > position) {
                position = complete;
                deliveredOfNext = 0;
                toSkip = 0;
            }
        }

        void restartAt(long snapshotPosition, List<BookSnapshot> books) {
            snapshot = null;
            position = NONE;
            advanceTo(snapshotPosition);
            knowsEverySequence = true;
            sequences.clear();
            books.forEach(book -> sequences.put(book.instrument(), book.sequence()));
        }

        /** A change is all that its position has. */
        void take(StatusChange change) {
            if (change.position() <= position) {
                throw new MalformedDataException("a change of status is from position " + change.position()
                        + ", and the feed has passed " + position);
            }
            advanceTo(change.position());
            era = Math.max(era, Era.of(change.epoch()));
        }

        /** Moves the cursor past the update. Returns false if it was delivered before. */
        boolean takeUpdate() {
            if (skips(update.position)) {
                return false;
            }
            long last = lastSequence(update.instrument);
            if (update.position <= position || (last != NONE && update.sequence != last + 1)) {
                throw gap(update.instrument, last, update.sequence);
            }
            sequences.put(update.instrument, update.sequence);
            count(update.position, update.epoch);
            return true;
        }

        /** The same for a notice. */
        boolean takeNotice(FeedNotice notice) {
            if (notice.position() <= position || skips(notice.position())) {
                return false;
            }
            count(notice.position(), notice.epoch());
            return true;
        }

        private boolean skips(long itsPosition) {
            boolean wasDelivered = itsPosition == position + 1 && toSkip > 0;
            toSkip -= wasDelivered ? 1 : 0;
            return wasDelivered;
        }

        private void count(long itsPosition, int epoch) {
            advanceTo(itsPosition - 1);
            deliveredOfNext++;
            era = Math.max(era, Era.of(epoch));
        }
    }
}
