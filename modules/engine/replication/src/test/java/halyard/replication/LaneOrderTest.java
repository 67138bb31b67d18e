package halyard.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.orders.MalformedDataException;
import halyard.replication.sbe.EntriesEncoder;
import halyard.replication.sbe.MessageHeaderEncoder;
import halyard.replication.sbe.StatusEncoder;
import halyard.runtime.Link;
import halyard.runtime.Worker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each frame ends in a number, by which the test knows it. */
final class LaneOrderTest {
    private static final int FRAME_LENGTH = 256;
    private static final int STATUS = -1;

    private static final Worker AT_ONCE = (task, then) -> {
        task.run();
        then.run();
    };

    private final Parcels parcels = new Parcels(List.of(AT_ONCE), FRAME_LENGTH);
    private final ArrayDeque<Runnable> unpacking = new ArrayDeque<>();
    private final Worker later = (task, then) -> unpacking.add(() -> AT_ONCE.run(task, then));
    private long room = Long.MAX_VALUE;
    private final List<Wire> wires =
            Stream.generate(Wire::new).limit(Lanes.COUNT + 1).toList();
    private final Wire link = wires.get(LaneOrder.LINK);
    private final Lanes lanes = new Lanes();
    private final List<Integer> read = new ArrayList<>();
    private final LaneOrder order = new LaneOrder(
            new Parcels(List.of(later, later), FRAME_LENGTH),
            () -> room,
            Runnable::run,
            frame -> read.add(frame.getInt(FRAME_LENGTH - Integer.BYTES)));

    @BeforeEach
    void addLanes() {
        IntStream.rangeClosed(1, Lanes.COUNT).forEach(lane -> lanes.add(lane, wires.get(lane)));
    }

    @Test
    void batchesKeepTheirOrderHoweverTheConnectionsRace() {
        var random = new Random(1);
        for (int number = 0; number < 1000; number++) {
            send(number, random.nextInt(4) > 0);
        }

        while (wires.stream().anyMatch(wire -> !wire.frames.isEmpty())) {
            int lane = random.nextInt(wires.size());
            if (!wires.get(lane).frames.isEmpty()) {
                order.onFrame(lane, wires.get(lane).frames.remove(), 0);
            } else if (!unpacking.isEmpty()) {
                (random.nextBoolean() ? unpacking.removeFirst() : unpacking.removeLast()).run();
            }
        }
        finishUnpacking();

        assertThat(read).isEqualTo(IntStream.range(0, 1000).boxed().toList());
        assertThat(order.parcelsTaken()).isEqualTo(lanes.parcelsSent());
    }

    @Test
    void parcelsWaitForTheirAnnouncementButNotForLaterStatuses() {
        sendStatus();
        send(0, true);
        deliverLanes();
        assertThat(read).isEmpty();
        assertThat(order.stalledNs(5)).isEqualTo(5);
        deliver(LaneOrder.LINK);

        sendStatus();
        send(1, true);
        deliverLanes();

        assertThat(read).containsExactly(STATUS, 0, 1);
    }

    @Test
    void aStatusDoesNotWaitForParcels() {
        send(0, true);
        send(1, false);
        sendStatus();

        deliver(LaneOrder.LINK);

        assertThat(read).containsExactly(STATUS);
    }

    @Test
    void theOtherLanesCarryWhatAStalledOneHoldsAndEachParcelIsReadOnce() {
        IntStream.range(0, 20).forEach(number -> send(number, true));
        IntStream.rangeClosed(0, Lanes.COUNT).filter(lane -> lane != 3).forEach(this::deliver);
        lanes.watch(order.parcelsTaken(), parcels, 100, 150);
        lanes.watch(order.parcelsTaken(), parcels, 100, 250);
        IntStream.rangeClosed(0, Lanes.COUNT).filter(lane -> lane != 3).forEach(this::deliver);
        assertThat(read).containsExactly(0, 1);

        lanes.watch(order.parcelsTaken(), parcels, 100, 251);
        IntStream.rangeClosed(0, Lanes.COUNT).filter(lane -> lane != 3).forEach(this::deliver);
        assertThat(read).hasSize(20);

        deliver(3);
        assertThat(read).isEqualTo(IntStream.range(0, 20).boxed().toList());
    }

    @Test
    void parcelsWaitForRoomInTheJournalAndNoLaneIsBlamed() {
        room = 0;
        send(0, true);
        send(1, false);
        deliver(LaneOrder.LINK);
        deliverLanes();
        assertThat(read).isEmpty();
        assertThat(order.parcelsArrived()).isEqualTo(lanes.parcelsSent());
        assertThat(order.stalledNs(5)).isZero();

        room = FRAME_LENGTH;
        finishUnpacking();

        assertThat(read).containsExactly(0, 1);
    }

    @Test
    void aDamagedParcelIsMalformed() {
        send(0, true);
        deliver(LaneOrder.LINK);
        UnsafeBuffer parcel = wires.get(1).frames.remove();
        DirectBuffer cutShort = new UnsafeBuffer(parcel, 0, parcel.capacity() - 1);

        order.onFrame(1, cutShort, 0);

        assertThatThrownBy(this::finishUnpacking).isInstanceOf(MalformedDataException.class);
        assertThat(read).isEmpty();
    }

    private void send(int number, boolean byLane) {
        lanes.use(byLane, link, parcels);
        MutableDirectBuffer frame = byLane ? parcels.contents() : link.claim(FRAME_LENGTH);
        new EntriesEncoder().wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder());
        frame.putInt(FRAME_LENGTH - Integer.BYTES, number);
        if (byLane) {
            assertThat(lanes.findFree()).isTrue();
            parcels.pack(0, FRAME_LENGTH, packed -> lanes.send(parcels, new byte[0], packed, 0));
        } else {
            link.commit(FRAME_LENGTH);
        }
    }

    private void sendStatus() {
        MutableDirectBuffer frame = link.claim(FRAME_LENGTH);
        new StatusEncoder().wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder());
        frame.putInt(FRAME_LENGTH - Integer.BYTES, STATUS);
        link.commit(FRAME_LENGTH);
    }

    private void deliverLanes() {
        IntStream.rangeClosed(1, Lanes.COUNT).forEach(this::deliver);
    }

    private void deliver(int lane) {
        while (!wires.get(lane).frames.isEmpty()) {
            order.onFrame(lane, wires.get(lane).frames.remove(), 0);
        }
        finishUnpacking();
    }

    private void finishUnpacking() {
        for (order.work(); !unpacking.isEmpty(); order.work()) {
            unpacking.remove().run();
        }
    }

    @Test
    void lanesThatCarryNothingCountAsStalled() {
        var lanes = new Lanes();
        assertThat(lanes.isAnyOpen()).isFalse();
        lanes.add(1, new Wire());
        assertThat(lanes.findFree()).isTrue();

        lanes.send(parcels, new byte[0], new byte[10], 1000);
        lanes.watch(0, parcels, 100, 5000);
        assertThat(lanes.stalledNs(5000)).isEqualTo(4000);

        lanes.watch(1, parcels, 100, 6000);
        assertThat(lanes.stalledNs(6000)).isZero();
    }

    private static final class Wire implements Link {
        final ArrayDeque<UnsafeBuffer> frames = new ArrayDeque<>();
        private final byte[] claimed = new byte[2 * FRAME_LENGTH];

        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public MutableDirectBuffer claim(int maxLength) {
            return new UnsafeBuffer(claimed, 0, maxLength);
        }

        @Override
        public void commit(int length) {
            frames.add(new UnsafeBuffer(Arrays.copyOf(claimed, length)));
        }

        @Override
        public void flush() {}

        @Override
        public int backlog() {
            return 0;
        }

        @Override
        public void close() {}
    }
}
