package halyard.fakeruntime;

import halyard.runtime.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Loopback ports for tests that listen on them later. No outgoing connection takes one meanwhile, nor another test process. */
public final class FreePorts {
    private static final int FIRST = 10_000;
    private static final int END = 17_000;
    private static final int BLOCK = 100;

    /** A process owns a block for as long as it listens on the block's first port. */
    private static final List<ServerSocket> CLAIMS = new ArrayList<>();

    private static int next = FIRST;
    private static int blockEnd = FIRST;

    private FreePorts() {}

    public static Address one() {
        return inARow(1);
    }

    /** The first of that many. */
    public static synchronized Address inARow(int count) {
        while (true) {
            int first = next;
            next += count;
            if (next > blockEnd) {
                claimBlock();
            } else if (IntStream.range(first, next).allMatch(FreePorts::isFree)) {
                return new Address("127.0.0.1", first);
            }
        }
    }

    private static void claimBlock() {
        for (int first = blockEnd; first < END; first += BLOCK) {
            ServerSocket claim = listen(first);
            if (claim != null) {
                CLAIMS.add(claim);
                next = first + 1;
                blockEnd = first + BLOCK;
                return;
            }
        }
        throw new IllegalStateException("no ports are left from " + FIRST + " to " + END);
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = listen(port)) {
            return socket != null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static @Nullable ServerSocket listen(int port) {
        try {
            return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
        } catch (BindException taken) {
            return null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
