package halyard.monitor;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** The console's page, from the jar. It holds nothing of the venue, so it needs no key. */
final class ConsoleFiles {
    private static final List<String> SCRIPTS = List.of(
            "main",
            "api",
            "dom",
            "format",
            "freshness",
            "operator",
            "venue",
            "rates",
            "story",
            "sites",
            "shards",
            "plot",
            "plots",
            "market",
            "stream",
            "chart",
            "halts");

    private ConsoleFiles() {}

    /** The browser is told to run only these scripts, and to talk only to this node and the given origins. */
    static void serve(Routes routes, Supplier<List<String>> origins) {
        String policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; base-uri 'none';"
                + " form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script';"
                + " connect-src 'self' ";
        routes.open(
                "/",
                reply -> reply.accept(read("index.html", "text/html")
                        .with("Content-Security-Policy", policy + String.join(" ", origins.get()))));
        serveFile(routes, "console.css", "text/css");
        serveFile(routes, "icon.svg", "image/svg+xml");
        SCRIPTS.forEach(script -> serveFile(routes, script + ".js", "text/javascript"));
    }

    private static void serveFile(Routes routes, String name, String type) {
        routes.open("/" + name, reply -> reply.accept(read(name, type)));
    }

    private static Reply read(String name, String type) {
        try (InputStream file = ConsoleFiles.class.getResourceAsStream("/console/" + name)) {
            return Reply.of(
                    type + "; charset=utf-8", Objects.requireNonNull(file, name).readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
