package halyard.node;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Loads every class that a node may come to run. A fault would otherwise read them from their jars on the threads that acks wait for,
 * and throw away each compiled method that names one. See journal/cold-code.md.
 */
final class OwnClasses {
    private static final String SUFFIX = ".class";
    private static final String COMMON = "orders|events|shard-protocol|runtime";

    private OwnClasses() {}

    /** Call it before the node's threads start. Two threads that initialize classes in different orders can deadlock. */
    static void load(NodeKind kind) {
        try {
            for (String name : namesIn(System.getProperty("java.class.path"), kind)) {
                Class.forName(name);
            }
        } catch (ClassNotFoundException | LinkageError | UncheckedIOException e) {
            System.out.println("loads its other classes only when it needs them: " + e);
        }
    }

    static List<String> namesIn(String classPath, NodeKind kind) {
        String modules = kind == NodeKind.ENGINE
                ? "engine|history|book|journal|replication"
                : "gateway|client-protocol|adapter|fix|web";
        var ownJar = Pattern.compile("halyard-(" + COMMON + "|" + modules + ")-[0-9].*\\.jar");
        return Arrays.stream(classPath.split(File.pathSeparator))
                .map(File::new)
                .filter(file -> ownJar.matcher(file.getName()).matches())
                .flatMap(jar -> namesIn(jar).stream())
                .toList();
    }

    private static List<String> namesIn(File jar) {
        try (var zip = new ZipFile(jar)) {
            return zip.stream()
                    .map(ZipEntry::getName)
                    .filter(entry -> entry.endsWith(SUFFIX))
                    .map(entry ->
                            entry.substring(0, entry.length() - SUFFIX.length()).replace('/', '.'))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
