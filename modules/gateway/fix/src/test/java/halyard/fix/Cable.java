package halyard.fix;

import halyard.fakeruntime.FreePorts;
import halyard.runtime.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.BooleanSupplier;

/** Carries one connection, and can lose what goes either way without a word, as when a site loses its power. */
final class Cable implements AutoCloseable {
    final Address address = FreePorts.one();
    volatile boolean losesRequests;
    volatile boolean losesAnswers;

    private final Socket far = new Socket();
    private final ServerSocket listener;

    Cable(Address to) throws IOException {
        listener = new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress());
        start(() -> {
            try (listener) {
                Socket near = listener.accept();
                // Only now, since a gateway doesn't wait long for a Logon.
                far.connect(new InetSocketAddress(to.host(), to.port()));
                start(() -> carry(near, far, () -> losesRequests));
                start(() -> carry(far, near, () -> losesAnswers));
            }
        });
    }

    @Override
    public void close() throws IOException {
        listener.close();
        far.close();
    }

    private static void carry(Socket from, Socket to, BooleanSupplier loses) throws IOException {
        var bytes = new byte[4096];
        for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
            if (!loses.getAsBoolean()) {
                to.getOutputStream().write(bytes, 0, count);
            }
        }
    }

    private static void start(Job job) {
        var thread = new Thread(() -> {
            try {
                job.run();
            } catch (IOException e) {
                // An end has closed, and the other is not told.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }

    private interface Job {
        void run() throws IOException;
    }
}
