package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.admin.Wait;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A process, told apart from any later one with the same number by its boot and its start tick. It reads /proc,
 * because the JDK's start times move with the wall clock and it takes a zombie for alive.
 */
record ProcessId(long pid, String birth) {
    private static final int STATE = 0;
    private static final int THREADS = 17;
    private static final int START_TICK = 19;

    /** A process that has already gone gets a birth that nothing matches. */
    static ProcessId of(long pid) {
        return new ProcessId(pid, stat(pid).map(ProcessId::birthOf).orElse(""));
    }

    /** A process's first thread shows as a zombie while the others still hold its ports and locks. */
    boolean isRunning() {
        return ownStat()
                .filter(stat -> !"ZX".contains(stat.get(STATE)) || Integer.parseInt(stat.get(THREADS)) > 1)
                .isPresent();
    }

    boolean isPaused() {
        return ownStat().filter(stat -> stat.get(STATE).equals("T")).isPresent();
    }

    /** Signals those that are still the processes they were, all at once. The JDK itself can't send STOP or CONT. */
    static void signal(String signal, List<ProcessId> processes) {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal));
        List<ProcessId> running =
                processes.stream().filter(ProcessId::isRunning).toList();
        if (running.isEmpty()) {
            return;
        }
        running.forEach(process -> command.add(Long.toString(process.pid)));
        try {
            Process kill = new ProcessBuilder(command).redirectErrorStream(true).start();
            String complaint = new String(kill.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
            // One may have exited by itself since the check, and that is no failure.
            if (kill.onExit().join().exitValue() != 0 && running.stream().allMatch(ProcessId::isRunning)) {
                throw new ClusterException("can't send SIG" + signal + ": "
                        + complaint.lines().findFirst().orElse(""));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Returns how long it was stopped. One shell sends both signals, because starting another could take as long as the
     * pause. It also sends the second if this process dies.
     */
    Duration pauseFor(Duration span) {
        String script = "kill -s STOP $0 && echo; read -r line; kill -s CONT $0 && echo";
        try {
            Process shell = new ProcessBuilder("sh", "-c", script, Long.toString(pid)).start();
            long stoppedNs;
            try (InputStream said = shell.getInputStream()) {
                try (OutputStream unused = shell.getOutputStream()) {
                    said.read();
                    stoppedNs = System.nanoTime();
                    Wait.sleep(span);
                }
                if (said.read() < 0) {
                    throw new ClusterException("can't pause process " + pid);
                }
                return Duration.ofNanos(System.nanoTime() - stoppedNs);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Optional<List<String>> ownStat() {
        return stat(pid).filter(stat -> birthOf(stat).equals(birth));
    }

    /** The fields after the command's name, which may itself hold spaces and brackets. */
    private static Optional<List<String>> stat(long pid) {
        try {
            String line = Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
            return Optional.of(List.of(line.substring(line.lastIndexOf(')') + 2).split(" ", -1)));
        } catch (IOException gone) {
            return Optional.empty();
        }
    }

    private static String birthOf(List<String> stat) {
        try {
            return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip() + "/" + stat.get(START_TICK);
        } catch (IOException hidden) {
            return stat.get(START_TICK);
        }
    }
}
