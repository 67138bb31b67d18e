package halyard.testbed;

import halyard.node.NodeKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** What a cluster's running nodes of one kind use, added up. The CPU time and the writes count from each one's start. */
record Usage(double cpuSeconds, long residentBytes, long writtenBytes) {
    static Usage of(LocalCluster cluster, NodeKind kind) {
        double cpuSeconds = 0;
        long resident = 0;
        long written = 0;
        for (ProcessId process : cluster.processesOf(kind)) {
            cpuSeconds += ProcessHandle.of(process.pid())
                            .flatMap(handle -> handle.info().totalCpuDuration())
                            .orElse(Duration.ZERO)
                            .toNanos()
                    / 1e9;
            resident += field(process, "status", "VmRSS:") * 1024;
            written += field(process, "io", "write_bytes:");
        }
        return new Usage(cpuSeconds, resident, written);
    }

    private static long field(ProcessId process, String file, String name) {
        Path path = Path.of("/proc", Long.toString(process.pid()), file);
        try {
            return Files.readAllLines(path).stream()
                    .filter(line -> line.startsWith(name))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException("can't read " + path, e);
        }
    }
}
