package halyard.client;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FreePorts;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.NettyLoop;
import java.lang.invoke.MethodHandles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the restart recipe as docs/client.md has it, in a program that dies at random calls to its store. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RestartRecipeTest {
    /** Fills and busts, one at each position. Era 1 keeps only the start of era 0. */
    private static final List<String> ERAS = List.of("FFBFFBFB", "FFBFFFFFBF");

    private static final int CUT = 5;

    private final ScriptedGateway gateway = new ScriptedGateway();
    private volatile boolean hasTraded;

    @Test
    void everyFillBustAndCutCountsOnce(@TempDir Path folder) throws Exception {
        BiFunction<ClientBuilder, Store, HalyardClient> recipe = compileRecipe(folder);
        Address address = FreePorts.one();
        try (var loop = new NettyLoop("gateway", 0, cause -> {})) {
            gateway.onLogon = this::replay;
            loop.start(started -> gateway.listen(started, address));
            for (int seed = 0; seed < 12; seed++) {
                var store = new Store(new Random(seed));
                hasTraded = false;
                loop.execute(() -> gateway.era = 0);
                for (int life = 0;
                        life < 200 && store.kinds().length() < ERAS.get(1).length();
                        life++) {
                    live(recipe, address, store);
                }
                assertThat(store.kinds()).as("seed " + seed).isEqualTo(ERAS.get(1));
            }
        }
    }

    private void live(BiFunction<ClientBuilder, Store, HalyardClient> recipe, Address address, Store store) {
        CompletableFuture<Boolean> ended = store.restart();
        ClientBuilder builder = HalyardClient.builder()
                .gateway(Site.NORTH, address.toString())
                .key(ScriptedGateway.KEY)
                .session(1)
                .silence(Duration.ofSeconds(20))
                .onNotice(line -> {
                    if (line.startsWith("refused")) {
                        ended.complete(true);
                    }
                });
        try {
            HalyardClient client = recipe.apply(builder, store);
            if (hasTraded) {
                ended.join();
            } else {
                hasTraded = ended.complete(true); // It has rested an order, and dies before any report.
            }
            client.close();
        } catch (HalyardException e) {
            assertThat(e).hasMessageContaining("refused");
        }
    }

    private void replay() {
        if (!hasTraded) {
            gateway.reportNumbers[0] = 0;
            return;
        }
        String history = ERAS.get(gateway.era);
        boolean hasCursors = !gateway.logons.get(gateway.logons.size() - 1).isEmpty();
        for (int next = (int) gateway.reportNumbers[0]; hasCursors && next < history.length(); next++) {
            gateway.positions[0] = next + 1L;
            if (history.charAt(next) == 'F') {
                gateway.fill("rests", 100, true, false);
            } else {
                gateway.bust();
            }
        }
        gateway.positions[0] = 0;
        gateway.reportNumbers[0] = 0;
        if (gateway.era == 0 && gateway.seen > CUT) {
            gateway.cut(CUT);
        } else {
            gateway.supersede();
        }
    }

    @SuppressWarnings("unchecked") // The source below says so.
    private static BiFunction<ClientBuilder, Store, HalyardClient> compileRecipe(Path folder) throws Exception {
        var block = Pattern.compile("## Reports and restarts.*?```java\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Path.of("../../docs/client.md")));
        assertThat(block.find()).isTrue();
        Path source = Files.writeString(folder.resolve("Recipe.java"), """
                package halyard.client;
                class Recipe implements java.util.function.BiFunction<ClientBuilder, RestartRecipeTest.Store, HalyardClient> {
                    public HalyardClient apply(ClientBuilder builder, RestartRecipeTest.Store store) { %s return client; }
                }""".formatted(block.group(1)));
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", source.toString()))
                .isZero();
        Class<?> compiled = MethodHandles.lookup().defineClass(Files.readAllBytes(folder.resolve("Recipe.class")));
        return (BiFunction<ClientBuilder, Store, HalyardClient>)
                compiled.getDeclaredConstructor().newInstance();
    }

    /** A database. Once its program has died, it takes no commit until the restart. */
    static final class Store {
        private record Row(String kind, long position) {}

        private final Random random;
        private final List<Row> pending = new ArrayList<>();
        private List<Row> committed = List.of();
        private Optional<String> cursors = Optional.empty();
        private CompletableFuture<Boolean> ended = new CompletableFuture<>();
        private int callsLeft;

        Store(Random random) {
            this.random = random;
        }

        Optional<String> cursors() {
            return cursors;
        }

        void add(Record report) {
            if (survives()) {
                pending.add(
                        report instanceof Bust bust
                                ? new Row("B", bust.position())
                                : new Row("F", ((Execution) report).position()));
            }
        }

        void undo(BiPredicate<Integer, Long> isVoid) {
            if (survives()) {
                pending.removeIf(row -> isVoid.test(0, row.position));
            }
        }

        void commit(String saved) {
            if (survives()) {
                committed = List.copyOf(pending);
                cursors = Optional.of(saved);
            }
        }

        private CompletableFuture<Boolean> restart() {
            pending.clear();
            pending.addAll(committed);
            callsLeft = random.nextInt(14);
            ended = new CompletableFuture<>();
            return ended;
        }

        private String kinds() {
            return String.join("", committed.stream().map(Row::kind).toList());
        }

        private boolean survives() {
            if (callsLeft-- == 0) {
                ended.complete(true);
            }
            return !ended.isDone();
        }
    }
}
