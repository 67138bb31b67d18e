package halyard.node;

import halyard.runtime.Cores;
import halyard.runtime.Zone;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import javax.management.JMException;
import javax.management.ObjectName;

/** This JVM's compiler threads. Linux tells what they do at no cost, where the JVM would stop every thread to say it. */
final class Compilers {
    private static final long POLL_NS = 20_000_000;

    private final List<Path> threads = new ArrayList<>();

    /** With the flags of {@link NodeJvm} they all exist from the start. */
    Compilers() {
        try (var all = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : all) {
                if (read(thread, "comm").matches("(?s)C[12] Compiler.*")) {
                    threads.add(thread);
                }
            }
        } catch (IOException notLinux) {
            // They then always seem idle.
        }
    }

    void moveTo(Zone zone) {
        threads.forEach(
                thread -> Cores.move(Integer.parseInt(thread.getFileName().toString()), zone));
    }

    int count() {
        return threads.size();
    }

    /** Waits until none of them runs or wants a core, or until that time. */
    void awaitIdle(long endNs) {
        while (System.nanoTime() < endNs && threads.stream().anyMatch(Compilers::isRunnable)) {
            LockSupport.parkNanos(POLL_NS);
        }
    }

    /** Keeps the optimizing compiler off these parts of the product, such as {@code gateway/orders}. */
    static void spare(List<String> packages, Path folder) throws IOException, JMException {
        String patterns =
                packages.stream().map(name -> "\"halyard/" + name + "/*.*\"").collect(Collectors.joining(", "));
        Path directives =
                Files.writeString(folder.resolve("directives"), "{match: [" + patterns + "], c2: {Exclude: true}}");
        ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        "compilerDirectivesAdd",
                        new Object[] {new String[] {directives.toString()}},
                        new String[] {String[].class.getName()});
    }

    /** The state follows the thread's name. */
    static boolean isRunnable(Path thread) {
        return read(thread, "stat").contains(") R ");
    }

    /** Empty if the thread has ended. */
    private static String read(Path thread, String file) {
        try {
            return Files.readString(thread.resolve(file), StandardCharsets.ISO_8859_1);
        } catch (IOException ended) {
            return "";
        }
    }
}
