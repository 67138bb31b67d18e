package halyard.gateway;

import halyard.book.Books;
import halyard.events.EventBlock;
import halyard.events.EventReader;
import halyard.events.EventWriter;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.FeatureLevel;
import halyard.orders.Fill;
import halyard.orders.Result;
import halyard.orders.SessionKey;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.shardprotocol.Ranking;
import halyard.shardprotocol.TopicNotes;
import halyard.shardprotocol.sbe.Phase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** A shard without replication: real books and one history, which its three scripted replicas share. */
final class ScriptedShard {
    /** One action's events, for repeats. */
    record Group(long position, int epoch, long timeMicros, List<byte[]> parts) {}

    private record Key(int account, int instrument, ClientId id) {}

    Books books = new Books(1);
    final ExpandableArrayBuffer history = new ExpandableArrayBuffer();
    /** Only of actions and their fills, so other blocks are read. */
    final TopicNotes notes = new TopicNotes();

    final List<ScriptedReplica> replicas = new ArrayList<>();
    int length;
    long position;
    int epoch;
    long lastStampMicros;

    private final LongSupplier nowMicros;
    private final EventWriter writer = new EventWriter(this::append);
    private final Map<Key, Group> groups = new HashMap<>();
    private final Map<Integer, Long> reportNumbers = new HashMap<>();
    private final Map<Integer, Long> lastReportPositions = new HashMap<>();
    private final Map<Integer, SessionRecord.Stored> owners = new HashMap<>();
    private long lastRank;
    private boolean isSequencing;

    ScriptedShard(LongSupplier nowMicros) {
        this.nowMicros = nowMicros;
    }

    private long nextMicros() {
        lastStampMicros = nowMicros.getAsLong();
        return lastStampMicros;
    }

    ScriptedReplica in(Site site) {
        return replicas.get(site.ordinal());
    }

    /** Starts the site's next epoch. Replicas that are cut off from the shard don't learn of it. */
    void lead(Site site) {
        do {
            epoch++;
        } while (Site.owning(epoch) != site);
        writer.begin(++position, epoch, nextMicros());
        writer.epochStart();
        writer.flush();
        for (ScriptedReplica replica : replicas) {
            if (!replica.stalled) {
                replica.become(replica.site == site ? Phase.PRIMARY : Phase.BACKUP, epoch);
            }
        }
    }

    @Nullable
    Group find(Action action) {
        return groups.get(new Key(action.account, action.instrument, action.clientId));
    }

    void sequence(Action action) {
        var result = new Result();
        var fills = new ExpandableArrayBuffer();
        var out = new ByteWriter().wrap(fills, 0);
        books.apply(action, result, fill -> fill.write(out));
        int first = length;
        writer.begin(++position, epoch, nextMicros());
        isSequencing = true;
        notes.note(action, EventReader.NO_OWNER, writer.action(action, result, nextReport(action.session)));
        var fill = new Fill();
        for (var in = new ByteReader().wrap(fills, 0, out.offset()); in.hasMore(); ) {
            fill.read(in);
            writer.fill(fill, nextReport(action.session), nextReport(fill.makerSession));
            notes.note(fill);
        }
        writer.flush();
        isSequencing = false;
        var parts = new ArrayList<byte[]>();
        for (int block = first; block < length; block += EventBlock.length(history, block)) {
            var part = new byte[EventBlock.length(history, block) - EventBlock.HEADER_LENGTH];
            history.getBytes(block + EventBlock.HEADER_LENGTH, part);
            parts.add(part);
        }
        groups.put(
                new Key(action.account, action.instrument, action.clientId.copy()),
                new Group(position, epoch, lastStampMicros, parts));
        for (ScriptedReplica replica : replicas) {
            replica.wake();
        }
    }

    /** A block with a right checksum, whose event has no known tag. */
    void appendNonsense() {
        int block = length;
        set(new Setting.Guard(1, 1000));
        history.putByte(block + EventBlock.HEADER_LENGTH, (byte) 0xFF);
        var checksum = new CRC32C();
        checksum.update(history.byteArray(), block + Integer.BYTES, length - block - Integer.BYTES);
        history.putInt(block, (int) checksum.getValue());
    }

    void set(Setting setting) {
        writer.begin(++position, epoch, nextMicros());
        writer.control(setting);
        writer.flush();
        replicas.forEach(ScriptedReplica::wake);
    }

    void cancelAtEndOfDay(Action order, int session) {
        Action cancel = TestVenue.cancel("", order);
        cancel.session = session;
        var result = new Result();
        books.apply(cancel, result, fill -> {});
        writer.begin(++position, epoch, nextMicros());
        writer.venueCancel(CancelCause.END_OF_DAY, cancel, result, nextReport(session));
        writer.flush();
        replicas.forEach(ScriptedReplica::wake);
    }

    /** The first block of a position's group, or the end. */
    int offsetOf(long wanted) {
        int block = 0;
        while (block < length && EventBlock.position(history, block) < wanted) {
            block += EventBlock.length(history, block);
        }
        return block;
    }

    /** The end of the whole blocks from {@code first} that about fill {@code bytes}. */
    int endOfPage(int first, int bytes, int limit) {
        int end = first;
        while (end < limit && end - first < bytes) {
            end += EventBlock.length(history, end);
        }
        return end;
    }

    long reportCount(int session) {
        return reportNumbers.getOrDefault(session, 0L);
    }

    SessionRecord recordOf(int session) {
        return new SessionRecord(
                position,
                reportCount(session),
                lastReportPositions.getOrDefault(session, 0L),
                false,
                Stream.ofNullable(owners.get(session)).toList());
    }

    Ranking rank(Ranking least) {
        lastRank = Math.max(least.rank(), lastRank + 1);
        return new Ranking(least.session(), lastRank);
    }

    SessionRecord claim(SessionValue owner) {
        owners.putIfAbsent(owner.session(), new SessionRecord.Stored(owner, position, epoch, 0));
        return recordOf(owner.session());
    }

    private long nextReport(int session) {
        lastReportPositions.put(session, position);
        lastReportPositions.put(SessionKey.of(SessionKey.firm(session), 0), position);
        return reportNumbers.merge(session, 1L, Long::sum);
    }

    private void append(DirectBuffer block, int count) {
        if (!isSequencing) {
            notes.noteOtherEvent();
        }
        notes.onBlock(block, length, FeatureLevel.CURRENT);
        history.putBytes(length, block, 0, count);
        length += count;
    }
}
