package halyard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ResolverTest {
    private final BlockingQueue<Runnable> loop = new LinkedBlockingQueue<>();
    private final Semaphore answersForNorth = new Semaphore(0);
    private final List<String> heard = new ArrayList<>();
    private final Resolver resolver = new Resolver(loop::add, host -> {
        if (host.equals("north")) {
            answersForNorth.acquireUninterruptibly();
        }
        return InetAddress.getLoopbackAddress();
    });

    @AfterEach
    void endLookups() {
        answersForNorth.release(10);
    }

    @Test
    void aNameThatHangsHoldsUpNoOther() throws InterruptedException {
        resolve("north");
        resolve("south");

        takeTurn();

        assertThat(heard).containsExactly("south true");
    }

    @Test
    void whileALookupHangsItsNameIsDialledAtTheLastAddress() throws InterruptedException {
        answersForNorth.release();
        resolve("north");
        takeTurn();

        resolve("north");
        resolve("north");
        takeTurn();

        assertThat(heard).containsExactly("north true", "north true");
    }

    private void resolve(String host) {
        resolver.resolve(host, address -> heard.add(host + " " + (address != null)));
    }

    private void takeTurn() throws InterruptedException {
        Objects.requireNonNull(loop.poll(10, TimeUnit.SECONDS), "nobody was answered")
                .run();
    }
}
