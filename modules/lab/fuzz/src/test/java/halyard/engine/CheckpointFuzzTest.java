package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import halyard.book.Books;
import halyard.book.memory.BookMemory;
import halyard.book.resting.OrderFilter;
import halyard.engine.checkpoint.CheckpointFile;
import halyard.engine.matcher.MatchedState;
import halyard.engine.matcher.Sweep;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.ByteWriter;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.Result;
import halyard.orders.Setting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.params.provider.MethodSource;

/** Records behind a right checksum, which random damage to a file would never reach. */
class CheckpointFuzzTest {
    static Stream<byte[]> seeds() {
        MatchedState state = MatchedState.empty(1, BookMemory.UNBOUNDED);
        var action = new Action();
        action.account = 1;
        action.instrument = 1;
        action.quantity = 5;
        for (action.price = 1; action.price <= 3; action.price++) {
            action.clientId.setText("order-" + action.price);
            state.books.apply(action, new Result(), fill -> {});
            state.sessions.nextReportNumber(action.session, state.position);
        }
        var records = new ExpandableArrayBuffer();
        var out = new ByteWriter().wrap(records, 0);
        state.books.rules().apply(new Setting.Listing(2, "B", "0.5", "1"));
        state.books.rules().apply(new Setting.Limits(1, 100, 5, 500));
        state.sweeps.add(Sweep.start(
                3, CancelCause.MASS_CANCEL, 1, MassCancel.ofAccount(1, 0, ClientId.of("all")), state.books));
        CheckpointFile.writeStart(state, out);
        state.sessions.forEach(state.position, (session, record) -> CheckpointFile.writeSession(session, record, out));
        state.books
                .view(OrderFilter.ALL, order -> CheckpointFile.writeOrder(order, out))
                .advance(Integer.MAX_VALUE);
        CheckpointFile.writeEnd(state.books.stateHash() + state.controlsHash(), out);
        return Stream.of(Arrays.copyOf(records.byteArray(), out.offset()));
    }

    @MethodSource("seeds")
    @FuzzTest(maxDuration = "1m")
    void recordsAreLoadedOrTheCheckpointIsIgnored(byte[] records) {
        byte[] chunk = new byte[CheckpointFile.CHUNK_HEADER_LENGTH + records.length];
        System.arraycopy(records, 0, chunk, CheckpointFile.CHUNK_HEADER_LENGTH, records.length);
        var world = new FakeWorld(1);
        FakeDisk disk = world.newDisk();
        disk.open(CheckpointFile.NAME).write(0, CheckpointFile.sealChunk(chunk, chunk.length, 0));

        Books books = CheckpointFile.readLatest(disk, 1, BookMemory.UNBOUNDED, world.newLoop("reader", 0)).books;

        List<Long> orderIds = new ArrayList<>();
        books.view(OrderFilter.ALL, order -> orderIds.add(order.orderId)).advance(Integer.MAX_VALUE);
        assertThat(orderIds).hasSize((int) books.openOrderCount());
    }
}
