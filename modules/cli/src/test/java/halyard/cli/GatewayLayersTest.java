package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Reads the gateway's compiled classes with jdeps. A class and those nested in it count as one file. */
class GatewayLayersTest {
    /** Each package may use only those before it. The ports, which are modules, can't use each other. */
    private static final List<String> LAYERS = List.of(
            "gateway.base",
            "gateway.uplink",
            "gateway.directory",
            "gateway.queries",
            "gateway.reports",
            "gateway.orders",
            "gateway.trades",
            "gateway.feed",
            "gateway.session",
            "gateway.pool",
            "gateway.binary",
            "gateway",
            "adapter.feed",
            "adapter",
            "fix.wire",
            "fix.session",
            "fix.resume",
            "fix.reports",
            "fix.orders",
            "fix.server",
            "fix",
            "web.net",
            "web.json",
            "web.orders",
            "web.market",
            "web.viewers",
            "web.socket",
            "web.http",
            "web");

    private static final String FILE = "halyard\\.((?:gateway|adapter|fix|web)\\.[\\w.]+)\\S*";
    private static final Pattern USE = Pattern.compile("^\\s+" + FILE + "\\s+-> " + FILE, Pattern.MULTILINE);
    private static final Map<String, Set<String>> USES = new TreeMap<>();

    @BeforeAll
    static void readClasses() {
        Path modules = Path.of(System.getProperty("halyard.root"), "modules", "gateway");
        Stream<String> folders = Stream.of("core", "adapter", "fix", "web")
                .map(module -> modules.resolve(module + "/target/classes").toString());
        String[] arguments =
                Stream.concat(Stream.of("-v", "-filter:none"), folders).toArray(String[]::new);
        var text = new StringWriter();
        var out = new PrintWriter(text);
        assertThat(ToolProvider.findFirst("jdeps").orElseThrow().run(out, out, arguments))
                .isZero();
        for (Matcher use = USE.matcher(text.toString()); use.find(); ) {
            if (!use.group(1).equals(use.group(2))) {
                USES.computeIfAbsent(use.group(1), file -> new TreeSet<>()).add(use.group(2));
            }
        }
        assertThat(USES.get("gateway.Gateway")).contains("gateway.session.GatewayCore");
    }

    @Test
    void aPackageUsesOnlyThoseBelowIt() {
        var wrong = new ArrayList<String>();
        USES.forEach((file, used) -> used.stream()
                .filter(other -> !packageOf(other).equals(packageOf(file)) && layerOf(other) >= layerOf(file))
                .forEach(other -> wrong.add(file + " -> " + other)));

        assertThat(wrong).isEmpty();
    }

    @Test
    void noFileUsesItselfThroughOthers() {
        assertThat(USES.keySet().stream().map(GatewayLayersTest::cycleThrough).filter(cycle -> !cycle.isEmpty()))
                .isEmpty();
    }

    private static String packageOf(String file) {
        return file.substring(0, file.lastIndexOf('.'));
    }

    private static int layerOf(String file) {
        return LAYERS.indexOf(packageOf(file));
    }

    /** The shortest, or nothing. */
    private static String cycleThrough(String start) {
        var paths = new HashMap<String, String>();
        for (var next = new ArrayDeque<>(List.of(start)); !next.isEmpty() && !paths.containsKey(start); ) {
            String file = next.remove();
            for (String used : USES.getOrDefault(file, Set.of())) {
                if (paths.putIfAbsent(used, paths.getOrDefault(file, start) + " -> " + used) == null) {
                    next.add(used);
                }
            }
        }
        return paths.getOrDefault(start, "");
    }
}
