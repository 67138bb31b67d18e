package halyard.fuzz;

import halyard.runtime.Address;
import halyard.runtime.Duty;
import halyard.runtime.ForwardingLoop;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Changes what a node hears on the links that it dials. The other end is real, so the frames answer real requests and
 * reach every state. An input is a run of edits, each of five bytes.
 */
final class GarblingLoop implements ForwardingLoop {
    private static final int EDIT_LENGTH = 5;
    private static final int MAX_EDITS = 16;
    // Both protocols number their answers from 20, and none is above 275.
    private static final int FIRST_ANSWER = 20;
    private static final int ANSWERS = 256;
    private static final int FRAMES_OF_EACH = 8;

    private enum Change {
        SET_BYTE,
        FILL_WORD,
        CUT,
        REPEAT,
        DROP
    }

    /** Changes the {@code ordinal}th frame that has the template. */
    private record Edit(int templateId, int ordinal, Change change, int offset, byte value) {}

    private final Loop loop;
    private final int schemaId;
    private final List<Edit> edits = new ArrayList<>();
    private final Int2IntCounterMap heardByTemplate = new Int2IntCounterMap(0);

    GarblingLoop(Loop loop, int schemaId, byte[] input) {
        this.loop = loop;
        this.schemaId = schemaId;
        for (int at = 0; at + EDIT_LENGTH <= input.length && edits.size() < MAX_EDITS; at += EDIT_LENGTH) {
            edits.add(new Edit(
                    FIRST_ANSWER + Math.floorMod(input[at], ANSWERS),
                    Math.floorMod(input[at + 1], FRAMES_OF_EACH),
                    Change.values()[Math.floorMod(input[at + 2], Change.values().length)],
                    input[at + 3] & 0xFF,
                    input[at + 4]));
        }
    }

    /** For the first frame of each of these kinds: cuts in its header and block, and large values in its fields. */
    static Stream<byte[]> seedsFor(int... templateIds) {
        return IntStream.of(templateIds)
                .boxed()
                .flatMap(id -> Stream.of(
                        edit(id, Change.CUT, 3),
                        edit(id, Change.CUT, 9),
                        edit(id, Change.FILL_WORD, 8),
                        edit(id, Change.FILL_WORD, 16),
                        edit(id, Change.FILL_WORD, 24),
                        edit(id, Change.REPEAT, 0)));
    }

    private static byte[] edit(int templateId, Change change, int offset) {
        return new byte[] {(byte) (templateId - FIRST_ANSWER), 0, (byte) change.ordinal(), (byte) offset, -1};
    }

    /** Whether a frame of this kind has come, changed or not. */
    boolean hasHeard(int templateId) {
        return heardByTemplate.get(templateId) > 0;
    }

    @Override
    public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
        return connectFrom(loop, address, maxFrameLength, handler);
    }

    /** A replica calls its peers from its second loop. */
    @Override
    public Loop spawn(String name, Function<Loop, Duty> dutyFactory) {
        return loop.spawn(
                name,
                second -> dutyFactory.apply(new ForwardingLoop() {
                    @Override
                    public Loop loop() {
                        return second;
                    }

                    @Override
                    public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
                        return connectFrom(second, address, maxFrameLength, handler);
                    }
                }));
    }

    private Link connectFrom(Loop dialler, Address address, int maxFrameLength, LinkHandler handler) {
        return dialler.connect(address, maxFrameLength, new LinkHandler() {
            @Override
            public void onOpen(Link link) {
                handler.onOpen(link);
            }

            @Override
            public void onFrame(Link link, DirectBuffer frame, int length) {
                for (byte[] garbled : garble(frame, length)) {
                    if (link.isOpen()) {
                        handler.onFrame(link, new UnsafeBuffer(garbled), garbled.length);
                    }
                }
            }

            @Override
            public void onClosed(Link link) {
                handler.onClosed(link);
            }
        });
    }

    private List<byte[]> garble(DirectBuffer frame, int length) {
        byte[] bytes = new byte[length];
        frame.getBytes(0, bytes);
        var header = new MessageHeaderDecoder().wrap(frame, 0);
        if (header.schemaId() != schemaId) {
            return List.of(bytes);
        }
        int ordinal = heardByTemplate.getAndIncrement(header.templateId());
        int copies = 1;
        for (Edit edit : edits) {
            if (edit.templateId == header.templateId() && edit.ordinal == ordinal && bytes.length > 0) {
                int at = edit.offset % bytes.length;
                switch (edit.change) {
                    case SET_BYTE -> bytes[at] = edit.value;
                    case FILL_WORD -> Arrays.fill(bytes, at, Math.min(bytes.length, at + Long.BYTES), edit.value);
                    case CUT -> bytes = Arrays.copyOf(bytes, at);
                    case REPEAT -> copies++;
                    case DROP -> copies = 0;
                }
            }
        }
        return Collections.nCopies(copies, bytes);
    }

    @Override
    public Loop loop() {
        return loop;
    }
}
