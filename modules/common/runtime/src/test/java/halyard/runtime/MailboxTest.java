package halyard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MailboxTest {
    private static final int MESSAGES = 500_000;

    /** Small chunks, so that they are reused all the time and some messages are larger than one. */
    @Test
    void messagesAndTasksCrossThreadsWholeAndInOrder() {
        var mailbox = new Mailbox(256);
        int[] expected = {0};
        var sending = CompletableFuture.runAsync(() -> {
            for (int i = 0; i < MESSAGES; i++) {
                int number = i;
                if (i % 100 == 0) {
                    mailbox.sender.post(() -> assertThat(expected[0]++).isEqualTo(number));
                } else {
                    mailbox.sender.claim(lengthOf(i) + i % 7).setMemory(0, lengthOf(i), (byte) i);
                    mailbox.sender.commit(i, lengthOf(i));
                }
                if (i % 3 == 0) {
                    mailbox.sender.flush();
                }
            }
            mailbox.sender.flush();
        });

        while (expected[0] < MESSAGES && !sending.isCompletedExceptionally()) {
            int tag = mailbox.receiver.peek();
            if (tag != Mailbox.EMPTY) {
                byte[] bytes = new byte[mailbox.receiver.message().capacity()];
                mailbox.receiver.message().getBytes(0, bytes);
                mailbox.receiver.remove();
                byte[] sent = new byte[lengthOf(tag)];
                Arrays.fill(sent, (byte) tag);
                assertThat(tag).isEqualTo(expected[0]++);
                assertThat(Arrays.equals(bytes, sent)).isTrue();
            }
        }
        sending.join();
        assertThat(mailbox.receiver.peek()).isEqualTo(Mailbox.EMPTY);
    }

    @Test
    void aClaimThatIsNotCommittedSendsNothing() {
        var mailbox = new Mailbox(64);
        mailbox.sender.claim(1000);
        mailbox.sender.claim(8).putLong(0, 7);
        mailbox.sender.commit(3, 8);
        mailbox.sender.flush();

        assertThat(mailbox.receiver.peek()).isEqualTo(3);
        assertThat(mailbox.receiver.message().getLong(0)).isEqualTo(7);
    }

    @Test
    void smallMessagesLieInArraysThatTheCollectorCountsAsSmall() {
        var mailbox = new Mailbox(288 << 10);

        for (int i = 0; i < 1000; i++) {
            assertThat(arrayThatCarries(mailbox, 1000).length).isLessThan((256 << 10) - 16);
        }
    }

    @Test
    void arraysAreReusedForMessagesOfEverySizeUpToTheLimit() {
        var mailbox = new Mailbox(288 << 10);
        Set<byte[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());

        for (int i = 0; i < 1000; i++) {
            arrays.add(arrayThatCarries(mailbox, i % 5 == 0 ? 280 << 10 : 100 << 10));
        }

        assertThat(arrays.size()).isLessThanOrEqualTo(4);
    }

    private static byte[] arrayThatCarries(Mailbox mailbox, int length) {
        mailbox.sender.claim(length);
        mailbox.sender.commit(1, length);
        mailbox.sender.flush();
        assertThat(mailbox.receiver.peek()).isEqualTo(1);
        mailbox.receiver.remove();
        return mailbox.receiver.message().byteArray();
    }

    private static int lengthOf(int message) {
        return message % 1001 == 0 ? 700 : message % 90;
    }
}
