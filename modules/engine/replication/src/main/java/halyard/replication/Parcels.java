package halyard.replication;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import halyard.orders.MalformedDataException;
import halyard.replication.sbe.MessageHeaderDecoder;
import halyard.replication.sbe.MessageHeaderEncoder;
import halyard.replication.sbe.ParcelDecoder;
import halyard.replication.sbe.ParcelEncoder;
import halyard.runtime.Link;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Packs frames for the {@link Lanes}, and unpacks them. */
final class Parcels {
    /** Within 5% of the default level's size on a journal, at nearly three times its speed. */
    private static final int LEVEL = -1;

    private static final int BODY = MessageHeaderDecoder.ENCODED_LENGTH;
    private static final int HEADER_LENGTH = BODY + ParcelEncoder.BLOCK_LENGTH + ParcelEncoder.zstdHeaderLength();

    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final ParcelEncoder parcel = new ParcelEncoder();
    private final byte[] plain;
    private final byte[] packed;
    private final UnsafeBuffer contents;
    private final UnsafeBuffer unpacked = new UnsafeBuffer();

    /** Loads the native library too, which must not wait for a takeover. */
    Parcels(int maxContents) {
        plain = new byte[maxContents];
        packed = new byte[(int) Zstd.compressBound(maxContents)];
        contents = new UnsafeBuffer(plain);
    }

    int maxLength() {
        return HEADER_LENGTH + packed.length;
    }

    /** Where to write what {@link #pack} takes. */
    MutableDirectBuffer contents() {
        return contents;
    }

    byte[] pack(int contentsLength) {
        long length = Zstd.compressByteArray(packed, 0, packed.length, plain, 0, contentsLength, LEVEL);
        return Arrays.copyOf(packed, (int) length);
    }

    void send(Link on, long sequence, byte[] bytes) {
        on.commit(parcel.wrapAndApplyHeader(on.claim(HEADER_LENGTH + bytes.length), 0, header)
                .sequence(sequence)
                .putZstd(bytes, 0, bytes.length)
                .limit());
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

    /** The result is valid until the next call. */
    DirectBuffer unpack(byte[] bytes) {
        try {
            unpacked.wrap(plain, 0, (int) Zstd.decompressByteArray(plain, 0, plain.length, bytes, 0, bytes.length));
            return unpacked;
        } catch (ZstdException e) {
            throw new MalformedDataException("a parcel was damaged on its way");
        }
    }
}
