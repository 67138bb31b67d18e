package halyard.fix.orders;

import halyard.fix.wire.Fields;
import halyard.fix.wire.Malformed;
import halyard.fix.wire.Message;
import halyard.fix.wire.Tag;
import halyard.orders.Action;
import halyard.venue.Instrument;
import halyard.venue.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Reads the entries of one MassQuote or QuoteCancel. A wrong entry is answered by itself, and wrong groups throw {@link Malformed}. */
final class QuoteReader {
    /** The ack repeats them. */
    private static final int MAX_NAME_LENGTH = 36;

    /** The fields of one entry of a group, up to the one before {@code end}. */
    private record Span(int first, int end) {}

    private final Message message;
    private final RequestReader reader;
    /** It has the account and the ID. */
    private final Action whole;

    private final List<QuoteEntry> entries = new ArrayList<>();

    QuoteReader(Message message, RequestReader reader, Action whole) {
        this.whole = whole;
        this.message = message;
        this.reader = reader;
    }

    List<QuoteEntry> readQuotes() {
        for (Span set : split(new Span(0, message.fieldCount()), Tag.NO_QUOTE_SETS, Tag.QUOTE_SET_ID)) {
            String setId = name(set, Tag.QUOTE_SET_ID);
            for (Span entry : split(set, Tag.NO_QUOTE_ENTRIES, Tag.QUOTE_ENTRY_ID)) {
                add(new QuoteEntry(setId, name(entry, Tag.QUOTE_ENTRY_ID), name(entry, Tag.SYMBOL)), entry);
            }
        }
        return entries;
    }

    /** Each is a quote with no sides. They are numbered from 1, in one set. */
    List<QuoteEntry> readCancels() {
        for (Span entry : split(new Span(0, message.fieldCount()), Tag.NO_QUOTE_ENTRIES, Tag.SYMBOL)) {
            add(new QuoteEntry("1", Integer.toString(entries.size() + 1), name(entry, Tag.SYMBOL)), entry);
        }
        return entries;
    }

    private void add(QuoteEntry entry, Span fields) {
        entries.add(entry);
        try {
            Instrument instrument = reader.instrumentOf(entry.symbol);
            Action quote = entry.action;
            quote.account = whole.account;
            quote.clientId.set(whole.clientId);
            quote.instrument = instrument.id();
            quote.setQuote(
                    count(fields, Tag.BID_PX, instrument.tick()),
                    size(fields, Tag.BID_SIZE, Tag.BID_PX, instrument),
                    count(fields, Tag.OFFER_PX, instrument.tick()),
                    size(fields, Tag.OFFER_SIZE, Tag.OFFER_PX, instrument));
            String problem = quote.problem();
            if (problem != null) {
                long offer = quote.terms().offerPrice;
                entry.onInvalid(offer > 0 && quote.price >= offer ? QuoteEntry.WRONG_SPREAD : Invalid.OTHER, problem);
            }
        } catch (Invalid e) {
            if (e.name != null) {
                entry.unknownSymbol = e.name;
            } else {
                entry.onInvalid(e.reason, e.text);
            }
        }
    }

    /** A side that is left out is removed. A price alone is more likely a mistake. */
    private long size(Span entry, int tag, int priceTag, Instrument instrument) {
        if (find(entry, tag) < 0 && find(entry, priceTag) >= 0) {
            throw new Invalid(Invalid.OTHER, "a side's price needs its size");
        }
        return count(entry, tag, instrument.lot());
    }

    private long count(Span entry, int tag, Step step) {
        int index = find(entry, tag);
        try {
            return index < 0 ? 0 : step.count(message.valueAt(index).toString());
        } catch (IllegalArgumentException e) {
            throw new Invalid(
                    tag == Tag.BID_PX || tag == Tag.OFFER_PX ? QuoteEntry.WRONG_PRICE : Invalid.OTHER,
                    "tag " + tag + ": " + e.getMessage());
        }
    }

    private List<Span> split(Span whole, int countTag, int firstTag) {
        int counter = require(whole, countTag);
        var spans = new ArrayList<Span>();
        int end = whole.end;
        for (int i = whole.end - 1; i > counter; i--) {
            if (message.tagAt(i) == firstTag) {
                spans.add(new Span(i, end));
                end = i;
            }
        }
        for (int i = whole.first; i < end; i++) {
            int tag = message.tagAt(i);
            if (tag == Tag.SYMBOL || (tag >= Tag.BID_PX && tag <= Tag.OFFER_SIZE)) {
                throw new Malformed(tag, Malformed.OUT_OF_ORDER, "must be inside a quote's entry");
            }
        }
        if (Fields.numberOrNegative(message.valueAt(counter)) != spans.size()) {
            throw new Malformed(
                    countTag, Malformed.WRONG_GROUP_COUNT, "must count its group's " + spans.size() + " entries");
        }
        Collections.reverse(spans);
        return spans;
    }

    private String name(Span entry, int tag) {
        String name = message.valueAt(require(entry, tag)).toString();
        if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
            throw new Malformed(tag, Malformed.WRONG_VALUE, "must have 1 to " + MAX_NAME_LENGTH + " characters");
        }
        return name;
    }

    private int require(Span span, int tag) {
        int index = find(span, tag);
        if (index < 0) {
            throw new Malformed(tag, Malformed.TAG_MISSING, "is required");
        }
        return index;
    }

    private int find(Span span, int tag) {
        int found = -1;
        for (int i = span.first; i < span.end; i++) {
            if (message.tagAt(i) == tag) {
                if (found >= 0) {
                    throw new Malformed(tag, Malformed.TAG_TWICE, "comes twice");
                }
                found = i;
            }
        }
        return found;
    }
}
