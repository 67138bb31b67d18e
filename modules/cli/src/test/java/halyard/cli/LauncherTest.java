package halyard.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The real script, in a checkout whose Java and Maven are a few lines of shell. */
class LauncherTest {
    private static final String RAN = "halyard.cli.Halyard";
    private static final String MAVEN = """
            case $* in *--version*) echo "Apache Maven ${MAVEN_VERSION:-3.9.1}"; exit ;; esac
            for word; do case $word in -Dhalyard.lib=*) mkdir -p "${word#*=}" ;; esac; done
            mkdir -p modules/cli/target
            jar=modules/cli/target/halyard-cli.jar
            eval "$MIDWAY"
            [ -e $jar ] || echo whole >$jar
            """;

    private final Path root;

    LauncherTest(@TempDir Path folder) throws IOException {
        root = folder.resolve("a b's [checkout]");
        write("halyard", Files.readString(Path.of(System.getProperty("halyard.root"), "halyard")));
        write("pom.xml", "");
        write(".mvn/jvm.config", "");
        write("modules/cli/pom.xml", "");
        write("modules/cli/src/main/A.java", "");
        write("jdk/release", "JAVA_VERSION=\"17.0.2\"");
        write("jdk/bin/java", "echo \"java.home = $JAVA_HOME\"; echo \"$* in $(locale charmap)\"");
        write("jdk/bin/javac", "");
        write("tools/mvn", MAVEN);
    }

    @Test
    void itSaysWhatIsWrongWithJava() throws IOException {
        assertRefused("JAVA_HOME=/nowhere ./halyard", "JAVA_HOME is /nowhere");
        assertRefused("rm jdk/bin/javac; ./halyard", "needs a JDK");
        assertRefused("sed -i s/17/11/ jdk/release; ./halyard", "is Java 11.0.2");
        write("jdk/bin/java", "echo 'java version \"1.8.0_402\"' >&2");
        assertRefused("rm jdk/release; ./halyard", "is Java 1.8.0");
    }

    @Test
    void itSaysWhatElseKeepsItFromBuilding() throws IOException {
        assertRefused("MAVEN_VERSION=3.6.3 ./halyard", "needs Maven 3.8");
        write("tools/df", "echo; echo '/dev/sda 1000 997 3 100% /'");
        assertRefused("./halyard", "has 3 MB free");
        assertRefused("rm -r target; touch target; ./halyard", "is not writable");
        assertRefused("cp -r . ../a:b; ../a:b/halyard", "a path with a colon");
        assertRefused("cp halyard pom.xml tools; tools/halyard", "keep this script in its checkout");
    }

    @Test
    void aBuildThatIsCutShortLeavesNothingHalfWrittenToTheNext() throws IOException {
        assertRefused("MIDWAY='echo half >$jar; kill -9 $$' ./halyard", "the build did not finish");

        assertThat(shell("./halyard")).contains(RAN);
        assertThat(root.resolve("target/launcher/current/lib/halyard-cli.jar")).hasContent("whole");
    }

    @Test
    void itBuildsWhenASourceDiffersWhateverItsTime() throws IOException {
        assertThat(shell("touch -d tomorrow pom.xml; ./halyard")).contains("building");
        assertThat(shell("ln -s ../halyard tools/link; tools/link"))
                .contains(RAN)
                .doesNotContain("building");
        assertThat(shell("a=modules/cli/src/main/A.java; echo x >$a; touch -d yesterday $a pom.xml; ./halyard"))
                .contains("building");
    }

    @Test
    void aSecondCommandWaitsForTheFirstOnesBuild() throws IOException {
        write("second", "MIDWAY= ./halyard 9>&- 2>&1 | tee said & until [ -s said ]; do sleep 0.01; done");

        // Java stops reading once the shell exits, so cat keeps it alive until both commands have ended.
        assertThat(shell("MIDWAY='timeout --foreground 20 ./second 9>&-' ./halyard 2>&1 | cat"))
                .containsOnlyOnce("building")
                .containsSubsequence("waiting for another build", RAN, RAN);
    }

    @Test
    void theUsersFlagsReplaceThoseThatTheyClashWith() throws IOException {
        assertThat(shell("./halyard load")).contains("-XX:+UseZGC", "-Xms1g");
        assertThat(shell("HALYARD_JAVA_OPTS='-XX:+UseG1GC -Xmx512m' ./halyard load"))
                .contains("-XX:+UseG1GC", "-Xmx512m")
                .doesNotContain("-XX:+UseZGC", "-Xms");
        assertRefused("HALYARD_JAVA_OPTS=Xmx1g ./halyard", "must hold JVM flags");
    }

    @Test
    void javaGetsALocaleInWhichItCanOpenAnyPath() throws IOException {
        assertThat(shell("LC_ALL=C ./halyard")).contains("in UTF-8");
    }

    private void assertRefused(String command, String reason) throws IOException {
        assertThat(shell(command + "; echo status $?"))
                .contains("halyard: ", reason, "status 1")
                .doesNotContain(RAN);
    }

    private String shell(String command) throws IOException {
        var builder =
                new ProcessBuilder("sh", "-c", command).directory(root.toFile()).redirectErrorStream(true);
        builder.environment().clear();
        builder.environment().put("JAVA_HOME", root.resolve("jdk").toString());
        builder.environment().put("PATH", root.resolve("tools") + ":" + System.getenv("PATH"));
        return new String(builder.start().getInputStream().readAllBytes(), UTF_8);
    }

    private void write(String name, String text) throws IOException {
        Path file = root.resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, "#!/bin/sh\n" + text);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
    }
}
