package halyard.orders;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.agrona.ExpandableArrayBuffer;

/** Reads and writes lists of anything that has a compact encoding. It makes garbage, so it is not for the order path. */
public final class EncodedLists {
    private EncodedLists() {}

    public static <T> byte[] encode(Collection<? extends T> items, BiConsumer<T, ByteWriter> writer) {
        var bytes = new ExpandableArrayBuffer();
        var out = new ByteWriter().wrap(bytes, 0);
        items.forEach(item -> writer.accept(item, out));
        return Arrays.copyOf(bytes.byteArray(), out.offset());
    }

    /** Reads up to the reader's limit. Throws {@link MalformedDataException} if that makes more than {@code most}. */
    public static <T> List<T> readAll(ByteReader in, int most, Function<ByteReader, T> reader) {
        var items = new ArrayList<T>();
        while (in.hasMore()) {
            if (items.size() == most) {
                throw new MalformedDataException("a list has more than " + most + " items");
            }
            items.add(reader.apply(in));
        }
        return items;
    }

    public static <T> void writeCounted(Collection<T> items, BiConsumer<T, ByteWriter> writer, ByteWriter out) {
        out.writeVarLong(items.size());
        items.forEach(item -> writer.accept(item, out));
    }

    public static <T> List<T> readCounted(ByteReader in, Function<ByteReader, T> reader) {
        var items = new ArrayList<T>();
        for (int left = in.readVarInt(); left > 0; left--) {
            items.add(reader.apply(in));
        }
        return items;
    }
}
