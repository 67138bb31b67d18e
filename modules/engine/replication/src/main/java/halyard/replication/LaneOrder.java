package halyard.replication;

import halyard.orders.MalformedDataException;
import halyard.replication.sbe.EntriesDecoder;
import halyard.replication.sbe.MessageHeaderDecoder;
import halyard.replication.sbe.ParcelDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Hands on the frames of a link and its {@link Lanes}. Batches keep the order in which they were sent, and never pass
 * the status that announced their stream. Other statuses and batches may pass each other.
 */
final class LaneOrder {
    /** The lane number of the link itself. */
    static final int LINK = 0;

    /** More than a peer sends beyond what this replica has synced. */
    private static final long MAX_PARKED_BYTES = 128 << 20;

    private static final int BYTES_FOR_BOOKKEEPING = 128;

    /** A parcel. One from the link is followed by the batches that came behind it there. */
    private static final class Parked {
        final byte[] packed;
        final List<byte[]> followers = new ArrayList<>();

        Parked(byte[] packed) {
            this.packed = packed;
        }
    }

    private final Parcels parcels;
    private final LongSupplier room;
    private final Executor later;
    private final Consumer<DirectBuffer> reader;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final Long2ObjectHashMap<Parked> parked = new Long2ObjectHashMap<>();
    // Each counts parcels from the first, without a gap.
    private long arrived;
    private long begun;
    private long taken;

    private long lastOnLink;
    private long parkedBytes;
    private long movedNs;

    /**
     * @param room how many more bytes of batches the reader can take. Parcels stay packed until they fit.
     * @param later runs each step that no frame has caused, if the link lasts. Such a step may throw as a frame's does.
     */
    LaneOrder(Parcels parcels, LongSupplier room, Executor later, Consumer<DirectBuffer> reader) {
        this.parcels = parcels;
        this.room = room;
        this.later = later;
        this.reader = reader;
    }

    long parcelsArrived() {
        return arrived;
    }

    long parcelsTaken() {
        return taken;
    }

    /** How long the parcel that is due has kept later ones waiting. */
    long stalledNs(long nowNs) {
        return hasGap() ? nowNs - movedNs : 0;
    }

    /** Call it in each turn. */
    void work() {
        if (begun < arrived) {
            later.execute(this::beginDue);
        }
    }

    void excuse(long pauseNs) {
        movedNs += pauseNs;
    }

    /** Returns false for a parcel that has come before, or only keeps its lane in use. */
    boolean onFrame(int lane, DirectBuffer frame, long nowNs) {
        int template = frame.capacity() >= MessageHeaderDecoder.ENCODED_LENGTH
                ? header.wrap(frame, 0).templateId()
                : 0;
        if (template == ParcelDecoder.TEMPLATE_ID) {
            return onParcel(lane, frame, nowNs);
        }
        if (lane != LINK) {
            throw new MalformedDataException("a lane carried more than parcels");
        }
        Parked mark = lastOnLink > taken ? parked.get(lastOnLink) : null;
        if (template == EntriesDecoder.TEMPLATE_ID && mark != null) {
            byte[] copy = new byte[frame.capacity()];
            frame.getBytes(0, copy);
            mark.followers.add(count(copy, 1));
        } else {
            reader.accept(frame);
        }
        return true;
    }

    private boolean onParcel(int lane, DirectBuffer frame, long nowNs) {
        long sequence = Parcels.sequenceOf(frame);
        if (sequence <= taken || parked.containsKey(sequence)) {
            return false;
        }
        movedNs = hasGap() ? movedNs : nowNs;
        lastOnLink = lane == LINK ? sequence : lastOnLink;
        parked.put(sequence, new Parked(count(Parcels.packedIn(frame), 1)));
        while (parked.containsKey(arrived + 1)) {
            arrived++;
            movedNs = nowNs;
        }
        beginDue();
        return true;
    }

    private boolean hasGap() {
        return parked.size() > arrived - taken;
    }

    private void beginDue() {
        while (begun < arrived) {
            byte[] packed = Objects.requireNonNull(parked.get(begun + 1)).packed;
            if (packed.length == 0 && begun == taken) {
                begun++;
                finishNext();
            } else if (packed.length > 0
                    && parcels.isFree()
                    && room.getAsLong() >= (begun - taken + 1) * parcels.maxContents()) {
                begun++;
                parcels.unpack(packed, frame -> later.execute(() -> onUnpacked(frame)));
            } else {
                return;
            }
        }
    }

    private void onUnpacked(DirectBuffer frame) {
        if (frame.capacity() == 0) {
            throw new MalformedDataException("a parcel was damaged on its way");
        }
        reader.accept(frame);
        finishNext();
    }

    private void finishNext() {
        Parked done = Objects.requireNonNull(parked.remove(++taken));
        count(done.packed, -1);
        for (byte[] follower : done.followers) {
            reader.accept(new UnsafeBuffer(count(follower, -1)));
        }
    }

    private byte[] count(byte[] bytes, long sign) {
        parkedBytes += sign * (bytes.length + BYTES_FOR_BOOKKEEPING);
        if (parkedBytes > MAX_PARKED_BYTES) {
            throw new MalformedDataException("its lanes ran too far ahead of each other");
        }
        return bytes;
    }
}
