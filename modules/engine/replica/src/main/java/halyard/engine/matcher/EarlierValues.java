package halyard.engine.matcher;

import halyard.book.memory.SessionBytes;
import halyard.book.memory.SessionRows;
import halyard.orders.ByteReader;
import halyard.orders.EncodedLists;
import halyard.orders.SessionKey;
import halyard.orders.SessionRecord.Stored;
import halyard.orders.SessionValue;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.concurrent.UnsafeBuffer;

/** What each session's {@link SessionValue.Slot#FAILED_IDS} held before. It lies apart from the record, which is read far more often. */
final class EarlierValues {
    /** Past this, a session's new value takes the place of its own oldest. */
    private static final int MAX_BYTES_OF_A_FIRM = 32 << 20;

    private final SessionBytes encoded;
    private final Int2IntCounterMap bytesByFirm = new Int2IntCounterMap(0);
    private long hash;

    EarlierValues(SessionRows records) {
        encoded = new SessionBytes(records.newInTheSamePages());
    }

    long hash() {
        return hash;
    }

    /** Oldest first. */
    List<Stored> of(int session) {
        return EncodedLists.readAll(readerOf(encoded.get(session)), SessionValue.MAX_KEPT, Stored::read);
    }

    void add(Stored replaced) {
        int session = replaced.value().session();
        int firm = SessionKey.firm(session);
        byte[] before = encoded.get(session);
        byte[] added = EncodedLists.encode(List.of(replaced), Stored::write);
        byte[] all = Arrays.copyOf(before, before.length + added.length);
        System.arraycopy(added, 0, all, before.length, added.length);

        int excess = bytesByFirm.get(firm) + added.length - MAX_BYTES_OF_A_FIRM;
        long lastDropped = replaced.value().version() + 1 - SessionValue.MAX_KEPT;
        ByteReader in = readerOf(all);
        int start = 0;
        while (in.hasMore() && (Stored.read(in).value().version() <= lastDropped || start < excess)) {
            start = in.offset();
        }
        byte[] kept = Arrays.copyOfRange(all, start, all.length);
        encoded.set(session, kept);
        bytesByFirm.addAndGet(firm, kept.length - before.length);
        hash += checksumOf(kept) - checksumOf(before);
    }

    static long checksumOf(byte[] bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes);
        return checksum.getValue();
    }

    private static ByteReader readerOf(byte[] bytes) {
        return new ByteReader().wrap(new UnsafeBuffer(bytes), 0, bytes.length);
    }
}
