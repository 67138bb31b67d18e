package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import halyard.gateway.base.GatewaySettings;
import halyard.orders.DirectoryChange;
import halyard.orders.KeyRole;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.venue.Firm;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * One firm resends more cancels than its gateway has room for, and resends each at once if it gets no outcome. Their outcomes are only on
 * a slow disk. The queues are a small copy of a real venue's, so that each takes about as long.
 */
final class ResentCancelsTest extends MarketScenario {
    private static final int BACKLOG = 9000;
    private static final int OPEN_ORDERS = 100;
    /** Cancels from this number on are of the open orders. */
    private static final int OPEN = 20_000;

    private static final int STEP_MS = 20;
    private static final int READ_MS = 16;
    /** One firm may have 16 reads under way at a slow disk. */
    private static final int READS_A_SECOND = 16 * 1000 / READ_MS;

    private static final String OTHER_KEY = "other";
    private static final int OTHER_ACCOUNT = 100;

    private final Set<String> outcomes = new HashSet<>();
    private final List<String> otherAnswers = new ArrayList<>();
    private PlainClient loud;
    private int cancelled;

    @Override
    ReplicaSettings settings() {
        ReplicaSettings tiny = ReplicaSettings.tiny();
        return new ReplicaSettings(
                tiny.journal(),
                tiny.history(),
                tiny.maxInFlightBytes(),
                4096,
                tiny.latestIds(),
                tiny.checkpointBytes(),
                tiny.maxKeptBytes(),
                tiny.chunkBytes(),
                tiny.markEvery(),
                tiny.reservedDiskBytes(),
                tiny.maxOpenOrders(),
                true);
    }

    @BeforeEach
    void ageTheCancels() {
        changeDirectory(new DirectoryChange.Grant(new Setting.Accounts(2, "other", OTHER_ACCOUNT, OTHER_ACCOUNT)));
        changeDirectory(new DirectoryChange.AddKey(2, Firm.digestOf(OTHER_KEY), KeyRole.TRADING));
        venue.gateway(Site.NORTH)
                .restartWith(
                        new GatewaySettings(1 << 14, 16, 4 << 20, 16 << 10, 1 << 20, 64 << 20, 512 << 20, 64, 16, 128));
        run(1000);
        loud = logOn(Site.NORTH, 7);
        sendAll(OPEN_ORDERS, number -> loud.buy("open-" + number));
        sendAll(BACKLOG + 1000, this::cancel);
        run(3000);
        loud.heard.clear();
        loud.resubmits = true;
        venue.replica(Site.NORTH, 0).loop().setWorkerLatency("probe", READ_MS * MS, READ_MS * MS);
        venue.replica(Site.NORTH, 0).loop().setSlowness(100);
    }

    @Test
    void theBacklogDrainsAtTheDisksRateAndNoResendIsRejected() {
        resendAll();
        resendFor(2000, step -> {});
        int before = outcomes.size();

        resendFor(3000, step -> {});

        assertThat(outcomes.size() - before).isGreaterThan(3 * READS_A_SECOND * 8 / 10);
        assertThat(otherAnswers).isNotEmpty().allMatch(answer -> answer.equals("UNKNOWN"));
    }

    @Test
    void aBacklogThatTheDiskCanReadInTimeIsRefusedNothing() {
        for (int step = 0; step < 30; step++) {
            for (int number = 0; number < 2 * READS_A_SECOND * STEP_MS / 1000; number++) {
                cancel(100 * step + number);
            }
            run(STEP_MS);
        }

        resendFor(1000, step -> {});

        assertThat(otherAnswers).isEmpty();
        assertThat(outcomes).hasSize(30 * 2 * READS_A_SECOND * STEP_MS / 1000);
    }

    @Test
    void anotherFirmLosesNoOrder() {
        var other = new PlainClient(venue, Site.NORTH, 10, OTHER_KEY, 1, OptionalLong.empty(), false, client -> {});
        other.account = OTHER_ACCOUNT;
        resendAll();

        resendFor(3000, step -> {
            for (int i = 0; i < 40; i++) {
                other.buy("other-" + (40 * step + i));
            }
        });
        run(50);

        assertThat(other.heard).hasSize(40 * 3000 / STEP_MS).allMatch(line -> line.endsWith(" RESTED"));
    }

    @Test
    void itsOwnOpenOrdersAreCancelledLongBeforeTheBacklogHasDrained() {
        resendAll();
        resendFor(2000, step -> {});
        for (int number = 0; number < OPEN_ORDERS; number++) {
            cancel(OPEN + number);
        }

        resendFor(1200, step -> {});

        assertThat(cancelled).isEqualTo(OPEN_ORDERS);
        assertThat(outcomes).hasSizeLessThan(BACKLOG / 2);
    }

    @Test
    void noCancelOfAnOpenOrderIsRejectedOrWaitsForTheDisk() {
        resendAll();
        resendFor(2000, step -> {});
        loud.resubmits = false;
        for (int number = 0; number < OPEN_ORDERS; number++) {
            cancel(OPEN + number);
        }
        loud.resubmits = true;

        resendFor(5 * STEP_MS, step -> {});

        assertThat(otherAnswers).allMatch(answer -> answer.equals("UNKNOWN"));
        assertThat(cancelled).isEqualTo(OPEN_ORDERS);
    }

    private void resendAll() {
        for (int number = 0; number < BACKLOG; number++) {
            cancel(number);
        }
    }

    private void resendFor(int ms, IntConsumer inEachStep) {
        for (int step = 0; step < ms / STEP_MS; step++) {
            inEachStep.accept(step);
            run(STEP_MS);
            for (String line : loud.heard) {
                String[] words = line.split(" ", 2);
                if (words[1].equals("RESERVED")) {
                    outcomes.add(words[0]);
                } else if (words[1].equals("CANCELLED")) {
                    cancelled++;
                } else {
                    otherAnswers.add(words[1]);
                    cancel(Integer.parseInt(words[0].substring("cancel-".length())));
                }
            }
            loud.heard.clear();
        }
    }

    private void cancel(int number) {
        loud.cancel("cancel-" + number, number < OPEN ? "absent-" + number : "open-" + (number - OPEN));
    }

    private void sendAll(int count, IntConsumer send) {
        loud.heard.clear();
        for (int number = 0; number < count; number++) {
            send.accept(number);
            if (number % 20 == 19) {
                int sent = number + 1;
                venue.await("the acks", SimulatedVenue.SECOND, () -> loud.heard.size() == sent);
            }
        }
    }
}
