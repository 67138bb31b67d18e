package halyard.runtime;

import static halyard.runtime.TestLoop.frames;

import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {true, false})
class InputClockTest {
    private static final long OLD_MS = 1000;

    private final TestLoop test;

    InputClockTest(boolean nativeIfAvailable) {
        test = new TestLoop(nativeIfAvailable ? Transport.best() : Transport.NIO, 0);
        test.serve(
                1000,
                link -> test.onFrames((from, frame, length) -> test.report(
                        test.loop.nanoTime() - from.inputSinceNs() > OLD_MS * 1_000_000 ? "old" : "fresh")));
    }

    @AfterEach
    void stop() {
        test.close();
    }

    @Test
    void inputAfterALongSilenceIsFresh() throws Exception {
        try (Socket socket = test.dial()) {
            Thread.sleep(OLD_MS + 200);
            socket.getOutputStream().write(frames("a"));
            test.expect("fresh");
        }
    }

    @Test
    void allThatCameDuringAFreezeIsOldHoweverManyTurnsItTakes() throws Exception {
        var many = new String[1000];
        Arrays.fill(many, "x".repeat(500));
        try (Socket socket = test.dial()) {
            socket.setSendBufferSize(1 << 20);
            socket.getOutputStream().write(frames("a"));
            test.expect("fresh");

            CompletableFuture<Boolean> thaw = freeze();
            socket.getOutputStream().write(frames(many));
            try (Socket unaccepted = test.dial()) {
                unaccepted.getOutputStream().write(frames("b"));
                Thread.sleep(OLD_MS + 100);
                thaw.complete(true);
                for (int i = 0; i <= many.length; i++) {
                    test.expect("old");
                }
                Thread.sleep(300);
                socket.getOutputStream().write(frames("c"));
                test.expect("fresh");
            }
        }
    }

    @Test
    void everyConnectionThatWaitedToBeAcceptedIsOld() throws Exception {
        CompletableFuture<Boolean> thaw = freeze();
        var waiting = new ArrayList<Socket>();
        try {
            for (int i = 0; i < 50; i++) {
                waiting.add(test.dial());
                waiting.get(i).getOutputStream().write(frames("a"));
            }
            Thread.sleep(OLD_MS + 100);
            thaw.complete(true);
            for (int i = 0; i < waiting.size(); i++) {
                test.expect("old");
            }
        } finally {
            for (Socket socket : waiting) {
                socket.close();
            }
        }
    }

    private CompletableFuture<Boolean> freeze() {
        var frozen = new CompletableFuture<Boolean>();
        var thaw = new CompletableFuture<Boolean>().completeOnTimeout(false, 10, TimeUnit.SECONDS);
        test.loop.execute(() -> {
            frozen.complete(true);
            thaw.join();
        });
        frozen.join();
        return thaw;
    }
}
