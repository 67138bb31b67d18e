package halyard.check;

import halyard.clientprotocol.sbe.CancelCauseCode;
import halyard.clientprotocol.sbe.FeedEventCode;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.BookChange;
import halyard.orders.Fill;
import halyard.orders.Result;
import halyard.orders.Setting;
import halyard.orders.Sharding;
import halyard.orders.Side;
import halyard.referencebook.ReferenceBooks;
import halyard.referencebook.RestingOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** An honest venue that a test drives by hand. It leaves a list of frames, in which the test can plant a violation. */
final class ScriptedVenue {
    static final int SHARDS = 2;
    static final String KEY = "the-firm's-secret";

    /** A sequenced action. */
    record Entry(Action action, Result result, List<Fill> fills, long position, int epoch, long timeMicros) {
        List<FeedEvent> events() {
            var events = new ArrayList<FeedEvent>();
            if (result.change == BookChange.REMOVED || result.change == BookChange.MOVED) {
                events.add(new FeedEvent(FeedEventCode.REMOVE, result.orderId, result.side, 0, 0));
            }
            fills.forEach(fill -> events.add(new FeedEvent(
                    FeedEventCode.TRADE, fill.makerOrderId, result.side.opposite(), fill.price, fill.quantity)));
            if (result.change == BookChange.RESIZED) {
                events.add(new FeedEvent(FeedEventCode.RESIZE, result.orderId, result.side, 0, result.openQuantity));
            } else if (result.change == BookChange.ADDED || result.change == BookChange.MOVED) {
                events.add(new FeedEvent(
                        FeedEventCode.ADD, result.orderId, result.side, action.price, result.openQuantity));
            }
            return events;
        }
    }

    record CallerNote(int frameIndex, long atMicros, Consumer<Recorder> write) {}

    final List<Frame> frames = new ArrayList<>();
    final Map<Integer, Long> sequences = new TreeMap<>();
    /** What the first client's caller notes, each before the frame with its index. */
    final List<CallerNote> callerNotes = new ArrayList<>();

    long nowMicros;
    int epoch = 1;

    /** Of the cancels that the venue makes from now on. */
    CancelCauseCode cancelCause = CancelCauseCode.MASS_CANCEL;

    private final ReferenceBooks books = new ReferenceBooks();
    private final Map<ScopedId, Entry> entries = new HashMap<>();
    private final Set<ScopedId> reserved = new HashSet<>();
    private final long[] positions = new long[SHARDS];
    private final Map<Integer, Long> reportNumbers = new HashMap<>();
    private final Map<Integer, ScriptedClient> sessions = new TreeMap<>();
    private final List<ScriptedClient> subscribers = new ArrayList<>();
    private int clientCount;
    private int connectionCount;

    static int shardOf(int instrument) {
        return Sharding.shardOf(instrument, SHARDS);
    }

    ScriptedClient logon(int session) {
        var client = new ScriptedClient(this, clientCount++, session);
        sessions.put(session, client);
        client.connect(false, false);
        return client;
    }

    ScriptedClient subscribe(boolean snapshot) {
        var client = new ScriptedClient(this, clientCount++, 0);
        subscribers.add(client);
        client.connect(false, snapshot);
        return client;
    }

    /** An attempt that is sequenced, or answered with a repeat if its ID is known. */
    void send(ScriptedClient client, Action action) {
        client.attempt(action);
        Entry first = entries.get(new ScopedId(action.account, action.instrument, action.clientId));
        if (first == null) {
            sequence(client.session, action);
            return;
        }
        client.ack(first, 0);
        for (int i = 0; i < first.fills.size(); i++) {
            client.fill(first, i, false, 0);
        }
    }

    boolean knows(Action action) {
        return entries.containsKey(new ScopedId(action.account, action.instrument, action.clientId));
    }

    /** Sequences an action whether or not its ID is new. A session that hasn't logged on is outside the record. */
    Entry sequence(int session, Action sent) {
        var action = new Action();
        action.set(sent);
        action.session = session;
        var id = new ScopedId(action.account, action.instrument, action.clientId);
        var ref = new ScopedId(action.account, action.instrument, action.refId);
        action.reservation = action.kind == ActionKind.NEW
                ? reserved.contains(id)
                : action.kind == ActionKind.CANCEL && !ref.equals(id) && !entries.containsKey(ref);
        if (action.reservation && action.hasRef()) {
            reserved.add(ref);
        }
        nowMicros += 3;
        var entry = new Entry(
                action, new Result(), new ArrayList<>(), ++positions[shardOf(action.instrument)], epoch, nowMicros);
        books.apply(action, entry.result, entry.fills::add);
        entries.put(id, entry);
        sequences.put(action.instrument, entry.result.sequence);
        report(session, entry, (client, number) -> client.ack(entry, number));
        for (int i = 0; i < entry.fills.size(); i++) {
            int index = i;
            report(session, entry, (client, number) -> client.fill(entry, index, false, number));
            int owner = action.hasRef() ? Objects.requireNonNull(entries.get(ref)).action.session : session;
            if (owner != session) {
                report(owner, entry, (client, number) -> client.fill(entry, index, false, number));
            }
            report(entry.fills.get(i).makerSession, entry, (client, number) -> client.fill(entry, index, true, number));
        }
        subscribers.forEach(subscriber -> subscriber.update(entry));
        return entry;
    }

    /** Takes a position of shard 0 for an entry that has no sequence number. */
    long control() {
        return ++positions[0];
    }

    void set(Setting setting) {
        books.set(setting);
    }

    /** The first client's caller submits an action with a new ID. */
    void submitted(Action action) {
        callerNotes.add(new CallerNote(frames.size(), nowMicros, recorder -> recorder.onSubmitted(0, action, true, 0)));
    }

    void answered(Action action, boolean unknown) {
        callerNotes.add(new CallerNote(
                frames.size(),
                nowMicros,
                recorder -> recorder.onAnswered(0, action.account, action.instrument, action.clientId, unknown)));
    }

    void heartbeats() {
        sessions.values().stream().filter(ScriptedClient::isConnected).forEach(ScriptedClient::heartbeat);
        subscribers.stream().filter(ScriptedClient::isConnected).forEach(ScriptedClient::heartbeat);
    }

    /** As if that report of shard 0 had never been made, so that no number shows a gap. */
    void retractLastReport(ScriptedClient client, Frame report) {
        frames.remove(report);
        reportNumbers.merge(client.session * SHARDS, -1L, Long::sum);
    }

    /** The frames of one kind, in order. */
    List<Frame> frames(int template) {
        return frames.stream().filter(frame -> frame.is(template)).toList();
    }

    CheckResult check(boolean wholeHistory) {
        return check(CheckSettings.SIMULATION.withWholeHistory(wholeHistory).withMarketUse(MarketUse.NONE));
    }

    CheckResult check(CheckSettings settings) {
        var record = RecordWriter.inMemory();
        writeTo(record);
        return Checker.check(record, settings);
    }

    /** Records the frames, with the clients spread over two lanes, and closes the record. */
    void writeTo(RecordWriter record) {
        var world = new FakeWorld(1);
        List<Recorder> lanes =
                List.of(record.recorderFor(world.newLoop("even", 0)), record.recorderFor(world.newLoop("odd", 0)));
        var numbers = new HashMap<Integer, Integer>();
        var notes = new ArrayDeque<>(callerNotes);
        for (int i = 0; i < frames.size(); i++) {
            while (!notes.isEmpty() && notes.getFirst().frameIndex == i) {
                world.runFor(Math.max(0, notes.getFirst().atMicros * 1000 - world.nowNs()));
                notes.remove().write.accept(lanes.get(0));
            }
            Frame frame = frames.get(i);
            world.runFor(Math.max(0, frame.atMicros * 1000 - world.nowNs()));
            Recorder recorder = lanes.get(frame.client % lanes.size());
            int connection = numbers.computeIfAbsent(frame.connection, unused -> recorder.onConnecting(frame.client));
            if (frame.bytes.capacity() == 0) {
                recorder.onClosed(connection);
            } else {
                recorder.onFrame(connection, frame.bytes, frame.bytes.capacity());
            }
        }
        record.close();
    }

    List<RestingOrder> orders(int instrument) {
        var orders = new ArrayList<>(books.orders(instrument, Side.BUY));
        orders.addAll(books.orders(instrument, Side.SELL));
        return orders;
    }

    long position(int shard) {
        return positions[shard];
    }

    long lastReport(int session, int shard) {
        return reportNumbers.getOrDefault(session * SHARDS + shard, 0L);
    }

    int nextConnection() {
        return connectionCount++;
    }

    private void report(int session, Entry entry, ObjLongConsumer<ScriptedClient> delivery) {
        long number = reportNumbers.merge(session * SHARDS + shardOf(entry.action.instrument), 1L, Long::sum);
        ScriptedClient client = sessions.get(session);
        if (client != null) {
            delivery.accept(client, number);
        }
    }
}
