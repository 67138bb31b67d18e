package halyard.floor;

import halyard.runtime.Cores;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The child processes of a run. */
final class NodeProcesses implements AutoCloseable {
    private final List<Process> processes = new ArrayList<>();

    void start(List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-XX:+UseSerialGC",
                "-XX:+PerfDisableSharedMem",
                "-XX:MaxDirectMemorySize=2g",
                Cores.flagForChildren(),
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:GuaranteedSafepointInterval=0",
                "-Xms128m",
                "-Xmx128m",
                "-cp",
                System.getProperty("java.class.path"),
                FloorNode.class.getName()));
        command.addAll(arguments);
        processes.add(new ProcessBuilder(command).redirectErrorStream(true).start());
    }

    /** Waits until all listen, tells them to connect, and waits until they have. */
    void connect() throws IOException {
        awaitDone();
        for (Process process : processes) {
            process.getOutputStream().write(0);
            process.getOutputStream().flush();
        }
        awaitDone();
    }

    @Override
    public void close() {
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }

    private void awaitDone() throws IOException {
        for (Process process : processes) {
            BufferedReader output = process.inputReader(StandardCharsets.UTF_8);
            String last = "it said nothing";
            for (String line = output.readLine(); !FloorNode.DONE.equals(line); line = output.readLine()) {
                if (line == null) {
                    throw new IOException("a process of the bare path did not start: " + last);
                }
                last = line;
            }
        }
    }
}
