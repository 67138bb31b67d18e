package halyard.history;

import halyard.events.EventBlock;
import halyard.events.EventReader;
import org.agrona.DirectBuffer;

/** Reads the events that index entries point to. */
final class PlaceReader {
    private final BlockSource source;
    private final EventReader events = new EventReader();

    PlaceReader(BlockSource source) {
        this.source = source;
    }

    /** The event at a place, valid until the next call. Its position is not known. */
    EventReader event(long place) {
        int block = source.load(Place.blockOffset(place));
        int start = Place.startInBlock(place);
        int length = EventBlock.length(source.buffer(), block) - start;
        events.wrapEvents(source.buffer(), block + start, length, 0).next();
        return events;
    }

    /** Checks an entry whose hash matches against the whole ID. */
    void confirm(IdKey key, long place, Findings findings) {
        if (findings.lacks(Place.kind(place))) {
            findings.examine(key, place, event(place));
        }
    }

    /** Copies the action at a place with its fills and cuts, but no other step of its group. Returns false if that runs on past {@code limit}. */
    boolean readGroup(long place, long limit, StoredAction out) {
        return readGroup(place, Landmarks.NONE, limit, out);
    }

    /** The same, counting its position from a landmark if there is one. */
    boolean readGroup(long place, long landmark, long limit, StoredAction out) {
        long offset = Place.blockOffset(place);
        int block = source.load(offset);
        int start = block + Place.startInBlock(place);
        events.wrapBlock(source.buffer(), block);
        if (landmark != Landmarks.NONE) {
            int from = (int) (Landmarks.offsetOf(landmark) - offset);
            int length = EventBlock.length(source.buffer(), block) - from;
            events.wrapEvents(
                    source.buffer(), block + from, length, events.position + Landmarks.groupsBefore(landmark));
        }
        while (events.offset() <= start && (events.skim() || events.next())) {
            out.position = events.position;
        }
        out.epoch = events.epoch;
        out.timeMicros = events.timeMicros;
        out.length = 0;
        out.nextOffset = offset;
        return copyToEndOfAnswer(block, start, out) || readRestOfGroup(limit, out);
    }

    /** Goes on with a group whose reading met its limit or threw. */
    boolean readRestOfGroup(long limit, StoredAction out) {
        while (out.nextOffset < limit) {
            int block = source.load(out.nextOffset);
            events.wrapBlock(source.buffer(), block);
            if (copyToEndOfAnswer(block, block + EventBlock.HEADER_LENGTH, out)) {
                return true;
            }
        }
        return false;
    }

    private boolean copyToEndOfAnswer(int block, int start, StoredAction out) {
        DirectBuffer buffer = source.buffer();
        boolean more = true;
        while (!events.endsAnswer && more) {
            more = events.next();
        }
        out.add(buffer, start, (events.endsAnswer ? events.endOfEvent() : events.offset()) - start);
        out.nextOffset += EventBlock.length(buffer, block);
        return events.endsAnswer;
    }
}
