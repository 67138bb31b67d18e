package halyard.client;

import halyard.clientprotocol.sbe.MassQuoteEncoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.MassQuote;
import halyard.runtime.Link;
import org.agrona.collections.IntHashSet;
import org.agrona.concurrent.UnsafeBuffer;

/** Gathers quotes that follow each other, with one account and ID, into one MassQuote. */
final class QuoteBatch {
    private static final int ROOM = 128 + MassQuote.MAX_ENTRIES * MassQuoteEncoder.EntriesEncoder.sbeBlockLength();

    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[ROOM]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final MassQuoteEncoder message = new MassQuoteEncoder().wrapAndApplyHeader(frame, 0, header);
    private final MassQuoteEncoder.EntriesEncoder entries = message.entriesCount(0);
    private final IntHashSet instruments = new IntHashSet();
    private final ClientId id = new ClientId();
    private int account;
    private boolean isResubmission;

    /** What it holds goes to the link first, unless this quote can join it. */
    void add(long request, Action quote, boolean resubmission, long deadlineNs, Link link) {
        if (quote.account != account
                || resubmission != isResubmission
                || !quote.clientId.equals(id)
                || instruments.size() == MassQuote.MAX_ENTRIES
                || instruments.contains(quote.instrument)) {
            send(link);
        }
        if (instruments.isEmpty()) {
            account = quote.account;
            isResubmission = resubmission;
            id.set(quote.clientId);
            message.wrapAndApplyHeader(frame, 0, header)
                    .account(account)
                    .resubmission(Wire.bool(resubmission))
                    .entriesCount(MassQuote.MAX_ENTRIES);
        }
        instruments.add(quote.instrument);
        entries.next()
                .request(request)
                .deadlineNs(deadlineNs)
                .bidPrice(quote.price)
                .bidQuantity(quote.quantity)
                .offerPrice(quote.terms().offerPrice)
                .offerQuantity(quote.terms().offerQuantity)
                .instrument(quote.instrument)
                .attemptTag(quote.attemptTag);
    }

    void send(Link link) {
        if (!instruments.isEmpty()) {
            instruments.clear();
            entries.resetCountToIndex();
            int length = Wire.writeId(frame, message.limit(), id);
            link.claim(length).putBytes(0, frame, 0, length);
            link.commit(length);
        }
    }
}
