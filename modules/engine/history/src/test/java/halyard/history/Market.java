package halyard.history;

import halyard.book.Books;
import halyard.events.EventBlock;
import halyard.events.EventReader;
import halyard.events.EventWriter;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;
import halyard.orders.Fill;
import halyard.orders.OrderStatus;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Makes a shard's history with the real matcher, and keeps what a {@link History} should say of it in plain maps. */
final class Market {
    record Ending(OrderStatus status, long orderId, long filledQuantity) {}

    record Group(long position, long timeMicros, DirectBuffer events) {}

    static final int EPOCH = 3;

    final MutableDirectBuffer log = new ExpandableArrayBuffer();
    final List<ScopedId> keys = new ArrayList<>();
    final List<Integer> blockOffsets = new ArrayList<>();
    int length;
    long position;
    long clockErrorMicros;

    private final RandomGenerator random;
    private final Books books = new Books(1);
    private final EventWriter writer = new EventWriter(this::onBlock);
    private final EventReader reader = new EventReader();
    private final Map<ScopedId, Group> groups = new HashMap<>();
    private final Map<ScopedId, Integer> firstOffsets = new HashMap<>();
    private final Set<ScopedId> sequenced = new HashSet<>();
    private final Set<ScopedId> reserved = new HashSet<>();
    private final Map<ScopedId, Ending> endings = new HashMap<>();
    private final ByteArrayOutputStream group = new ByteArrayOutputStream();
    private long counter;

    Market(long seed) {
        random = new SplittableRandom(seed);
        writer.begin(++position, EPOCH, 0);
        writer.epochStart();
        writer.flush();
    }

    static ScopedId key(int account, int instrument, String id) {
        return new ScopedId(account, instrument, ClientId.of(id));
    }

    IdState state(ScopedId key) {
        return sequenced.contains(key) ? IdState.SEQUENCED : reserved.contains(key) ? IdState.RESERVED : IdState.ABSENT;
    }

    /** That of the block in which an action first had or reserved it. */
    long firstOffset(ScopedId key) {
        return Objects.requireNonNull(firstOffsets.get(key));
    }

    Group group(ScopedId key) {
        return Objects.requireNonNull(groups.get(key));
    }

    Ending ending(ScopedId key) {
        OrderStatus status = state(key) == IdState.RESERVED ? OrderStatus.RESERVED : OrderStatus.UNKNOWN;
        return endings.getOrDefault(key, new Ending(status, 0, 0));
    }

    /** A counter, a UUID, or one of a few texts that many accounts and instruments share. */
    ScopedId freshKey() {
        String id = switch (random.nextInt(4)) {
            case 0 -> new UUID(random.nextLong(), random.nextLong()).toString();
            case 1 -> "same-" + (1 + random.nextInt(200));
            default -> "c" + ++counter;
        };
        ScopedId key = key(1 + random.nextInt(6), 1 + random.nextInt(3), id);
        return sequenced.contains(key) ? freshKey() : key;
    }

    /** Adds a mix of all kinds of action, in blocks of a few. */
    void trade(int count) {
        for (int left = count; left > 0; ) {
            writer.begin(position + 1, EPOCH, position * 7 + clockErrorMicros);
            for (int size = 1 + random.nextInt(12); size > 0 && left > 0; size--, left--) {
                apply(randomAction());
            }
            writer.flush();
        }
    }

    /** Adds a block or more with these actions. */
    void send(Action... actions) {
        writer.begin(position + 1, EPOCH, position * 7 + clockErrorMicros);
        for (Action action : actions) {
            apply(action);
        }
        writer.flush();
    }

    /** Adds one action with so many fills that its group runs through several blocks, and returns its key. */
    ScopedId sweep(int fills) {
        int instrument = 10 + (int) position;
        for (int i = 0; i < fills; i++) {
            send(order(key(2, instrument, "maker-" + (i + 1)), Side.SELL, 100, 1));
        }
        ScopedId taker = key(1, instrument, "taker");
        send(order(taker, Side.BUY, 100, fills), order(key(1, 1, "after-" + position), Side.BUY, 1, 1));
        return taker;
    }

    static Action order(ScopedId key, Side side, long price, long quantity) {
        var action = new Action();
        action.account = key.account();
        action.instrument = key.instrument();
        action.clientId.set(key.id());
        action.side = side;
        action.price = price;
        action.quantity = quantity;
        return action;
    }

    static Action cancel(ScopedId order, String id) {
        Action action = order(key(order.account(), order.instrument(), id), Side.BUY, 1, 1);
        action.kind = ActionKind.CANCEL;
        action.refId.set(order.id());
        return action;
    }

    boolean isOpen(ScopedId key) {
        return books.isOpen(key.account(), key.instrument(), key.id());
    }

    private Action randomAction() {
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        ScopedId old = keys.isEmpty() ? freshKey() : keys.get(Math.max(0, keys.size() - 1 - random.nextInt(60)));
        ScopedId key = state(old) == IdState.RESERVED && random.nextBoolean() ? old : freshKey();
        Action action = order(key, side, 98 + random.nextInt(5), 1 + random.nextInt(9));
        if (random.nextBoolean()) {
            action.timeInForce = TimeInForce.values()[random.nextInt(3) == 0 ? random.nextInt(4) : 0];
            return action;
        }
        ScopedId target = random.nextInt(8) == 0 ? freshKey() : old;
        action.kind = ActionKind.values()[1 + random.nextInt(3)];
        action.account = target.account();
        action.instrument = target.instrument();
        action.clientId.setText("x" + ++counter);
        action.refId.set(target.id());
        return action;
    }

    private void apply(Action action) {
        var key = new ScopedId(action.account, action.instrument, action.clientId.copy());
        ScopedId subject = action.hasRef() ? new ScopedId(action.account, action.instrument, action.refId.copy()) : key;
        sequenced.add(key);
        keys.add(key);
        action.reservation = action.hasRef()
                ? action.kind == ActionKind.CANCEL && !sequenced.contains(subject)
                : reserved.contains(key);
        var result = new Result();
        List<Fill> fills = new ArrayList<>();
        books.apply(action, result, fill -> fills.add(copy(fill)));
        position++;
        writer.action(action, result, position);
        firstOffsets.putIfAbsent(key, length);
        for (Fill fill : fills) {
            writer.fill(fill, position, position);
            var maker = new ScopedId(fill.makerAccount, action.instrument, fill.makerId);
            endings.put(maker, new Ending(OrderStatus.FILLED, fill.makerOrderId, fill.makerFilledQuantity));
        }
        if (result.outcome == Outcome.RESERVED) {
            reserved.add(subject);
            firstOffsets.putIfAbsent(subject, length);
            keys.add(subject);
        } else if (result.orderId != 0) {
            OrderStatus status = switch (result.outcome) {
                case TRADED -> OrderStatus.FILLED;
                case REFUSED_WOULD_CROSS -> OrderStatus.REFUSED;
                default -> OrderStatus.CANCELLED;
            };
            endings.put(subject, new Ending(status, result.orderId, result.filledQuantity));
        }
    }

    private static Fill copy(Fill fill) {
        var bytes = new UnsafeBuffer(new byte[Fill.MAX_ENCODED_LENGTH + 64]);
        fill.write(new ByteWriter().wrap(bytes, 0));
        var copy = new Fill();
        copy.read(new ByteReader().wrap(bytes, 0, bytes.capacity()));
        return copy;
    }

    private void onBlock(DirectBuffer block, int blockLength) {
        blockOffsets.add(length);
        log.putBytes(length, block, 0, blockLength);
        length += blockLength;
        reader.wrapBlock(block, 0);
        for (int start = reader.offset(); reader.next(); start = reader.offset()) {
            group.writeBytes(bytes(block, start, reader.offset() - start));
            if (reader.endsGroup) {
                var key = new ScopedId(reader.action.account, reader.action.instrument, reader.action.clientId.copy());
                groups.put(key, new Group(reader.position, reader.timeMicros, new UnsafeBuffer(group.toByteArray())));
                group.reset();
            }
        }
    }

    static byte[] bytes(DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        return bytes;
    }

    long digestBefore(long offset) {
        long digest = 0;
        for (int block : blockOffsets) {
            digest = block < offset ? EventDigest.after(digest, EventBlock.checksum(log, block)) : digest;
        }
        return digest;
    }
}
