package halyard.replication;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import halyard.orders.MalformedDataException;
import halyard.replication.sbe.MessageHeaderDecoder;
import halyard.replication.sbe.MessageHeaderEncoder;
import halyard.replication.sbe.ParcelDecoder;
import halyard.replication.sbe.ParcelEncoder;
import halyard.runtime.Link;
import halyard.runtime.Worker;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Packs frames for the {@link Lanes} and unpacks them, on workers. Results come in the order of the calls. */
final class Parcels {
    /** Within 5% of the default level's size on a journal, at nearly three times its speed. */
    private static final int LEVEL = -1;

    /** Enough that a worker never waits for the loop. */
    private static final int JOBS_A_WORKER = 4;

    private static final int BODY = MessageHeaderDecoder.ENCODED_LENGTH;
    private static final int HEADER_LENGTH = BODY + ParcelEncoder.BLOCK_LENGTH + ParcelEncoder.zstdHeaderLength();

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Hand(Worker worker, byte[] scratch) {}

    private static final class Job {
        final Hand hand;
        final byte[] plain;
        byte[] packed = {};
        int length;
        boolean isDone;
        Runnable then = () -> {};

        Job(Hand hand, int maxContents) {
            this.hand = hand;
            plain = new byte[maxContents];
        }
    }

    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final ParcelEncoder parcel = new ParcelEncoder();
    private final ArrayDeque<Job> spare = new ArrayDeque<>();
    private final ArrayDeque<Job> underWay = new ArrayDeque<>();
    private final int maxContents;
    private final int maxPacked;

    /** Loads the native library too, which must not wait for a takeover. */
    Parcels(List<Worker> workers, int maxContents) {
        this.maxContents = maxContents;
        maxPacked = (int) Zstd.compressBound(maxContents);
        List<Hand> hands = workers.stream()
                .map(worker -> new Hand(worker, new byte[maxPacked]))
                .toList();
        for (int round = 0; round < JOBS_A_WORKER; round++) {
            hands.forEach(hand -> spare.add(new Job(hand, maxContents)));
        }
    }

    int maxContents() {
        return maxContents;
    }

    int maxLength() {
        return HEADER_LENGTH + (int) Zstd.compressBound(Shipper.HEADER_LENGTH) + maxPacked;
    }

    /** Whether it can take another job now. */
    boolean isFree() {
        return !spare.isEmpty();
    }

    /** Where to write what {@link #pack} takes. */
    MutableDirectBuffer contents() {
        return new UnsafeBuffer(spare.element().plain);
    }

    void pack(int from, int to, Consumer<byte[]> then) {
        Job job = spare.remove();
        byte[] scratch = job.hand.scratch;
        Runnable task = () -> {
            long length = Zstd.compressByteArray(scratch, 0, scratch.length, job.plain, from, to - from, LEVEL);
            job.packed = Arrays.copyOf(scratch, (int) length);
        };
        begin(job, task, () -> then.accept(job.packed));
    }

    /** For a frame's few first bytes, which are known only when it is sent. Two zstd frames in a row unpack as one. */
    static byte[] packHead(byte[] head) {
        return Zstd.compress(head, LEVEL);
    }

    /** The result is valid only in the call, and is empty if the bytes were damaged. */
    void unpack(byte[] bytes, Consumer<DirectBuffer> then) {
        Job job = spare.remove();
        begin(
                job,
                () -> job.length = unpackInto(job.plain, bytes),
                () -> then.accept(new UnsafeBuffer(job.plain, 0, job.length)));
    }

    void send(Link on, long sequence, byte[] head, byte[] rest) {
        int length = HEADER_LENGTH + head.length + rest.length;
        MutableDirectBuffer frame = on.claim(length);
        parcel.wrapAndApplyHeader(frame, 0, header).sequence(sequence);
        frame.putInt(HEADER_LENGTH - Integer.BYTES, length - HEADER_LENGTH);
        frame.putBytes(HEADER_LENGTH, head);
        frame.putBytes(HEADER_LENGTH + head.length, rest);
        on.commit(length);
    }

    static long sequenceOf(DirectBuffer parcel) {
        if (parcel.capacity() < HEADER_LENGTH) {
            throw new MalformedDataException("a parcel is cut short");
        }
        return parcel.getLong(BODY + ParcelDecoder.sequenceEncodingOffset());
    }

    static byte[] packedIn(DirectBuffer parcel) {
        byte[] bytes = new byte[parcel.capacity() - HEADER_LENGTH];
        parcel.getBytes(HEADER_LENGTH, bytes);
        return bytes;
    }

    private void begin(Job job, Runnable task, Runnable then) {
        job.isDone = false;
        job.then = then;
        underWay.add(job);
        job.hand.worker.run(task, () -> {
            job.isDone = true;
            while (!underWay.isEmpty() && underWay.element().isDone) {
                Job oldest = underWay.remove();
                oldest.then.run();
                spare.add(oldest);
            }
        });
    }

    private static int unpackInto(byte[] plain, byte[] bytes) {
        try {
            return (int) Zstd.decompressByteArray(plain, 0, plain.length, bytes, 0, bytes.length);
        } catch (ZstdException e) {
            return 0;
        }
    }
}
