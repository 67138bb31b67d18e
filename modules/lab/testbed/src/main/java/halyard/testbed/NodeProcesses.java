package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.admin.Wait;
import halyard.node.Machine;
import halyard.node.NodeJvm;
import halyard.node.WarmUp;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Starts, signals and finds a cluster's processes. It touches only those whose identity it wrote down. */
final class NodeProcesses {
    private static final String MAIN_CLASS = "halyard.cli.Halyard";
    private static final String START_MARK = "--- started ";
    private static final String PID_SUFFIX = ".json";
    private static final Duration STOP_GRACE = Duration.ofSeconds(3);
    private static final Duration KILL_LIMIT = Duration.ofSeconds(30);

    /** The folder's inode keeps a copy of a cluster's folder from owning the original's processes. */
    record PidFile(ProcessId process, long folderInode) {}

    private final ClusterPaths paths;
    private final Map<String, List<String>> jvmFlagsByNode = new ConcurrentHashMap<>();
    private final Map<String, String> classPathsByNode = new ConcurrentHashMap<>();

    NodeProcesses(ClusterPaths paths) {
        this.paths = paths;
    }

    Optional<ProcessId> running(String name) {
        Path file = pidFile(name);
        PidFile saved;
        try {
            saved = Json.read(file, PidFile.class);
        } catch (UncheckedIOException | ClusterException e) {
            // Another command may have just removed it, and a power cut can leave it empty.
            if (file.toFile().length() == 0) {
                return Optional.empty();
            }
            throw e;
        }
        return Optional.of(saved.process())
                .filter(process -> saved.folderInode() == folderInode() && process.isRunning());
    }

    /** Every node that was ever started here, whatever the venue file says now. */
    List<String> recordedNames() {
        String[] files = Objects.requireNonNullElse(paths.pids().toFile().list(), new String[0]);
        return Arrays.stream(files)
                .filter(file -> file.endsWith(PID_SUFFIX))
                .map(file -> file.substring(0, file.length() - PID_SUFFIX.length()))
                .toList();
    }

    void addJvmFlag(String name, String flag) {
        jvmFlagsByNode.computeIfAbsent(name, unused -> new ArrayList<>()).add(flag);
    }

    void setBuild(String name, @Nullable Path release) {
        classPathsByNode.put(
                name,
                release == null
                        ? classPath()
                        : release.resolve("lib").resolve("*").toString());
    }

    /** The node gets a session of its own, so that it outlives this command and its terminal. */
    void start(Node node, Machine machine, Path venueFile, List<String> extraArguments) {
        List<String> command = new ArrayList<>(List.of(
                "setsid",
                Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(NodeJvm.flagsInLocalCluster(node.kind(), machine));
        command.addAll(jvmFlagsByNode.getOrDefault(node.name(), List.of()));
        String ownFlags = Objects.requireNonNullElse(System.getenv("HALYARD_NODE_JAVA_OPTS"), "");
        Arrays.stream(ownFlags.split("\\s+")).filter(flag -> !flag.isEmpty()).forEach(command::add);
        command.addAll(List.of(
                "-cp",
                classPathsByNode.getOrDefault(node.name(), classPath()),
                MAIN_CLASS,
                "node",
                "--venue",
                venueFile.toString(),
                "--name",
                node.name()));
        command.addAll(extraArguments);
        Path log = paths.log(node.name());
        try {
            Files.createDirectories(log.getParent());
            Files.createDirectories(paths.pids());
            Files.writeString(
                    log, START_MARK + Instant.now() + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            Process process = new ProcessBuilder(command)
                    .directory(paths.root().toFile())
                    .redirectInput(new File("/dev/null"))
                    .redirectOutput(Redirect.appendTo(log.toFile()))
                    .redirectErrorStream(true)
                    .start();
            Json.write(pidFile(node.name()), new PidFile(ProcessId.of(process.pid()), folderInode()));
        } catch (IOException e) {
            throw new UncheckedIOException("can't start " + node.name(), e);
        }
    }

    /** Its log goes with it. */
    void rename(String name, String other) {
        Folders.replace(pidFile(other), pidFile(name));
        Folders.replace(paths.log(other), paths.log(name));
    }

    void pause(List<String> names) {
        List<ProcessId> processes = running(names);
        ProcessId.signal("STOP", processes);
        Wait.until(STOP_GRACE, () -> processes.stream().allMatch(ProcessId::isPaused));
    }

    void resume(List<String> names) {
        ProcessId.signal("CONT", running(names));
    }

    void kill(List<String> names) {
        end(names, Duration.ZERO);
    }

    void stop(List<String> names) {
        end(names, STOP_GRACE);
    }

    /** Nodes that this ended lose their pid files, so a file without its process marks a node that ended by itself. */
    List<String> crashedNames() {
        return recordedNames().stream().filter(name -> running(name).isEmpty()).toList();
    }

    private void end(List<String> names, Duration grace) {
        List<String> alive =
                names.stream().filter(name -> running(name).isPresent()).toList();
        List<ProcessId> processes = running(alive);
        if (!grace.isZero()) {
            ProcessId.signal("TERM", processes);
            ProcessId.signal("CONT", processes);
            awaitExit(processes, grace);
        }
        ProcessId.signal("KILL", processes);
        if (!awaitExit(processes, KILL_LIMIT)) {
            throw new ClusterException(
                    "a process outlived SIGKILL by " + KILL_LIMIT.toSeconds() + " s; is the disk stuck?");
        }
        alive.forEach(name -> Folders.delete(pidFile(name)));
    }

    String obituary(String name) {
        return name + " has exited; " + lastWords(name);
    }

    /** The last lines that the node logged since it started, without stack frames. */
    String lastWords(String name) {
        Path log = paths.log(name);
        try {
            List<String> lines = logSinceStart(name)
                    .lines()
                    .skip(1)
                    .filter(line -> !line.isEmpty() && !Character.isWhitespace(line.charAt(0)))
                    .toList();
            String last = String.join(" | ", lines.subList(Math.max(0, lines.size() - 2), lines.size()));
            return log + (last.isEmpty() ? " has nothing from it" : " ends: " + last);
        } catch (IOException e) {
            return log + " can't be read";
        }
    }

    /** Also true if that can't be known. */
    boolean hasEndedWarmUp(String name) {
        try {
            return running(name).isEmpty() || WarmUp.hasEndedIn(logSinceStart(name));
        } catch (IOException e) {
            return true;
        }
    }

    private String logSinceStart(String name) throws IOException {
        String text = new String(Files.readAllBytes(paths.log(name)), StandardCharsets.UTF_8);
        return text.substring(Math.max(0, text.lastIndexOf(START_MARK)));
    }

    private List<ProcessId> running(List<String> names) {
        return names.stream().flatMap(name -> running(name).stream()).toList();
    }

    private static boolean awaitExit(List<ProcessId> processes, Duration limit) {
        return Wait.until(limit, () -> processes.stream().noneMatch(ProcessId::isRunning));
    }

    private Path pidFile(String name) {
        return paths.pids().resolve(name + PID_SUFFIX);
    }

    private long folderInode() {
        try {
            return (Long) Files.getAttribute(paths.pids(), "unix:ino");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String classPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
