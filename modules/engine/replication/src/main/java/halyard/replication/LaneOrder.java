package halyard.replication;

import halyard.orders.MalformedDataException;
import halyard.replication.sbe.EntriesDecoder;
import halyard.replication.sbe.MessageHeaderDecoder;
import halyard.replication.sbe.ParcelDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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
    private static final long MAX_PARKED_BYTES = 64 << 20;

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
    private final Consumer<DirectBuffer> reader;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final Long2ObjectHashMap<Parked> parked = new Long2ObjectHashMap<>();
    private long taken;
    private long lastOnLink;
    private long parkedBytes;
    private long movedNs;

    LaneOrder(Parcels parcels, Consumer<DirectBuffer> reader) {
        this.parcels = parcels;
        this.reader = reader;
    }

    long parcelsTaken() {
        return taken;
    }

    /** How long the parcel that is due has kept later ones waiting. */
    long stalledNs(long nowNs) {
        return parked.isEmpty() ? 0 : nowNs - movedNs;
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
        movedNs = parked.isEmpty() ? nowNs : movedNs;
        lastOnLink = lane == LINK ? sequence : lastOnLink;
        parked.put(sequence, new Parked(count(Parcels.packedIn(frame), 1)));
        for (Parked due = parked.remove(taken + 1); due != null; due = parked.remove(taken + 1)) {
            taken++;
            movedNs = nowNs;
            if (count(due.packed, -1).length > 0) {
                reader.accept(parcels.unpack(due.packed));
            }
            for (byte[] follower : due.followers) {
                reader.accept(new UnsafeBuffer(count(follower, -1)));
            }
        }
        return true;
    }

    private byte[] count(byte[] bytes, long sign) {
        parkedBytes += sign * (bytes.length + BYTES_FOR_BOOKKEEPING);
        if (parkedBytes > MAX_PARKED_BYTES) {
            throw new MalformedDataException("its lanes ran too far ahead of each other");
        }
        return bytes;
    }
}
