package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.KindCode;
import halyard.clientprotocol.sbe.MassQuoteEncoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.SubmitWithTermsEncoder;
import halyard.orders.MassQuote;
import halyard.orders.Site;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class BadTermsTest {
    private final TestVenue venue = new TestVenue(Site.NORTH);
    private final RawClient client = venue.logOn(1);
    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[8192]);

    @Test
    void eachEntryOfAMassQuoteThatIsTooLongOrNamesAnInstrumentTwiceIsInvalid() {
        quote(10, 1, 1);
        quote(10, IntStream.rangeClosed(1, MassQuote.MAX_ENTRIES + 1).toArray());

        assertInvalidAndTheIdFree(2 + MassQuote.MAX_ENTRIES + 1);
    }

    @Test
    void soAreACrossedQuoteAndTermsThatMakeNoSense() {
        quote(20, 1);
        submit(order -> order.stopPrice(-1));
        submit(order -> order.stopPrice(5).peak(1));
        submit(order -> order.expiresMicros(Long.MAX_VALUE));
        submit(order -> order.expiresMicros(Long.MIN_VALUE));
        submit(order -> frame.putByte(order.offset() + SubmitWithTermsEncoder.selfTradeEncodingOffset(), (byte) 4));
        submit(order -> frame.putByte(order.offset() + SubmitWithTermsEncoder.auctionOnlyEncodingOffset(), (byte) 2));
        submit(order -> order.kind(KindCode.TRIGGER));

        assertInvalidAndTheIdFree(8);
    }

    @Test
    void aMassQuoteWithNoEntryHasNoRequestToAnswerAndEndsTheConnection() {
        quote(10);
        venue.run(100);

        assertThat(client.closeReason).isEqualTo("a MassQuote has no entry");
    }

    private void assertInvalidAndTheIdFree(int count) {
        venue.run(100);
        assertThat(client.answers).hasSize(count).allMatch(answer -> answer.startsWith("invalid"));
        client.submit(TestVenue.buy("id", 1, 10));
        venue.run(100);
        assertThat(client.reportNumbers).containsExactly(1L);
    }

    private void submit(Consumer<SubmitWithTermsEncoder> change) {
        frame.setMemory(0, frame.capacity(), (byte) 0);
        var order = new SubmitWithTermsEncoder().wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder());
        change.accept(order.account(1).instrument(1).price(10).quantity(1));
        client.send(
                Arrays.copyOf(frame.byteArray(), order.clientId("id").refId("").limit()));
    }

    private void quote(long bid, int... instruments) {
        var quote = new MassQuoteEncoder()
                .wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder())
                .account(1);
        var entries = quote.entriesCount(instruments.length);
        for (int instrument : instruments) {
            entries.next()
                    .request(instrument)
                    .instrument(instrument)
                    .bidPrice(bid)
                    .bidQuantity(1)
                    .offerPrice(20)
                    .offerQuantity(1);
        }
        client.send(Arrays.copyOf(frame.byteArray(), quote.clientId("id").limit()));
    }
}
