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
        events.predatesLevel7 = !EventBlock.indexesUntradedEndings(source.buffer(), block);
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
        int block = source.load(Place.blockOffset(place));
        int start = block + Place.startInBlock(place);
        events.wrapBlock(source.buffer(), block);
        while (events.offset() <= start && (events.skim() || events.next())) {
            out.position = events.position;
        }
        return copyFromStart(place, block, out) || readRestOfGroup(limit, out);
    }

    /** Confirms and copies in one pass. Returns false unless the place has a landmark and the key's action, whose answer ends in that block. */
    boolean readAnswerIfOf(IdKey key, long place, Landmarks landmarks, StoredAction out) {
        int block = source.load(Place.blockOffset(place));
        DirectBuffer buffer = source.buffer();
        int start = Place.startInBlock(place);
        out.position = landmarks.positionOf(place, EventBlock.position(buffer, block));
        events.wrapEvents(buffer, block + start, EventBlock.length(buffer, block) - start, out.position);
        return out.position != Landmarks.NONE
                && events.next()
                && key.is(events.action.account, events.action.instrument, events.action.clientId)
                && copyFromStart(place, block, out);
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

    /** The place's own event must have been read. */
    private boolean copyFromStart(long place, int block, StoredAction out) {
        out.epoch = EventBlock.epoch(source.buffer(), block);
        out.timeMicros = EventBlock.timeMicros(source.buffer(), block);
        out.length = 0;
        out.nextOffset = Place.blockOffset(place);
        return copyToEndOfAnswer(block, block + Place.startInBlock(place), out);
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
