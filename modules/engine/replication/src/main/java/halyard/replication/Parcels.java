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
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Packs frames for the {@link Lanes} and unpacks them, on a worker. Results come in the order of the calls. */
final class Parcels {
    /** Within 5% of the other level's size on a journal, and much faster. */
    static final int QUICK = -1;

    static final int THOROUGH = 1;

    /** Enough that the worker never waits for the loop. */
    private static final int JOBS = 4;

    private static final int BODY = MessageHeaderDecoder.ENCODED_LENGTH;
    private static final int HEADER_LENGTH = BODY + ParcelEncoder.BLOCK_LENGTH + ParcelEncoder.zstdHeaderLength();

    private static final class Job {
        final byte[] plain;
        byte[] packed = {};
        int length;

        Job(int maxContents) {
            plain = new byte[maxContents];
        }
    }

    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final ParcelEncoder parcel = new ParcelEncoder();
    private final ArrayDeque<Job> spare = new ArrayDeque<>();
    private final Worker worker;
    private final int maxContents;
    /** The worker's own. */
    private final byte[] scratch;

    /** Loads the native library too, which must not wait for a takeover. */
    Parcels(Worker worker, int maxContents) {
        this.worker = worker;
        this.maxContents = maxContents;
        scratch = new byte[(int) Zstd.compressBound(maxContents)];
        while (spare.size() < JOBS) {
            spare.add(new Job(maxContents));
        }
    }

    int maxContents() {
        return maxContents;
    }

    int maxLength() {
        return HEADER_LENGTH + (int) Zstd.compressBound(Shipper.HEADER_LENGTH) + scratch.length;
    }

    /** Whether it can take another job now. */
    boolean isFree() {
        return !spare.isEmpty();
    }

    /** Where to write what {@link #pack} takes. */
    MutableDirectBuffer contents() {
        return new UnsafeBuffer(spare.element().plain);
    }

    void pack(int from, int to, int level, Consumer<byte[]> then) {
        Job job = spare.remove();
        worker.run(
                () -> job.packed = Arrays.copyOf(scratch, (int)
                        Zstd.compressByteArray(scratch, 0, scratch.length, job.plain, from, to - from, level)),
                () -> {
                    spare.add(job);
                    then.accept(job.packed);
                });
    }

    /** For a frame's few first bytes, which are known only when it is sent. Two zstd frames in a row unpack as one. */
    static byte[] packHead(byte[] head) {
        return Zstd.compress(head, QUICK);
    }

    /** The result is valid only in the call, and is empty if the bytes were damaged. */
    void unpack(byte[] bytes, Consumer<DirectBuffer> then) {
        Job job = spare.remove();
        worker.run(() -> job.length = unpackInto(job.plain, bytes), () -> {
            then.accept(new UnsafeBuffer(job.plain, 0, job.length));
            spare.add(job);
        });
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

    private static int unpackInto(byte[] plain, byte[] bytes) {
        try {
            return (int) Zstd.decompressByteArray(plain, 0, plain.length, bytes, 0, bytes.length);
        } catch (ZstdException e) {
            return 0;
        }
    }
}
