package halyard.gateway.binary;

import halyard.clientprotocol.Layout;
import halyard.clientprotocol.sbe.CloseCode;
import halyard.clientprotocol.sbe.MassQuoteDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.gateway.base.Deadline;
import halyard.gateway.session.Session;
import halyard.orders.Action;
import halyard.orders.MassQuote;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Splits a MassQuote into one action for each entry. */
final class QuoteReader {
    static final Layout LAYOUT = new Layout(
            "MassQuote",
            MassQuoteDecoder.BLOCK_LENGTH,
            List.of(MassQuoteDecoder.EntriesDecoder.sbeBlockLength()),
            1,
            MassQuoteDecoder.clientIdHeaderLength());

    private final MassQuoteDecoder message = new MassQuoteDecoder();
    private final IntArrayList instruments = new IntArrayList();
    private final Action action = new Action();
    private final Deadline deadline = new Deadline();

    void dispatch(DirectBuffer frame, MessageHeaderDecoder header, Session session, Requester connection) {
        String problem = survey(message.wrapAndApplyHeader(frame, 0, header));
        if (instruments.isEmpty()) {
            connection.close(CloseCode.MALFORMED, "a MassQuote has no entry");
            return;
        }
        boolean resubmission = message.resubmissionRaw() != 0;
        boolean isBehind = connection.isBehind();
        for (var entry : message.sbeRewind().entries()) {
            String fault = problem == null ? Frames.problemOfTag(entry.attemptTag()) : problem;
            if (fault != null) {
                connection.onInvalid(entry.request(), fault);
            } else if (!isBehind || !connection.sheds(entry.request(), resubmission, entry.deadlineNs())) {
                action.instrument = entry.instrument();
                action.attemptTag = entry.attemptTag();
                action.setQuote(entry.bidPrice(), entry.bidQuantity(), entry.offerPrice(), entry.offerQuantity());
                connection.stamp(deadline);
                session.submit(
                        entry.request(),
                        action,
                        resubmission,
                        entry.deadlineNs() == 0 ? deadline : deadline.expireAt(entry.deadlineNs()));
            }
        }
    }

    /** Reads what the entries share, and returns what is wrong with all of them, or null. */
    private @Nullable String survey(MassQuoteDecoder quote) {
        instruments.clear();
        for (var entry : quote.entries()) {
            instruments.addInt(entry.instrument());
        }
        action.account = quote.account();
        action.clientId.setText(
                quote.buffer(), quote.limit() + MassQuoteDecoder.clientIdHeaderLength(), quote.clientIdLength());
        return quote.resubmissionRaw() > 1
                ? "resubmission must be 0 or 1"
                : MassQuote.problem(instruments.size(), instruments::getInt);
    }
}
