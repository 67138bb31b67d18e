package halyard.referencebook;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Outcome;
import halyard.orders.TradingPhase;
import halyard.referencebook.random.Feature;
import halyard.referencebook.random.RandomInputs;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class RulebookPropertyTest {
    private static final Set<Feature> ALL = EnumSet.allOf(Feature.class);

    @Property(tries = 40, shrinking = ShrinkingMode.OFF)
    void theInvariantsHoldWithEveryFeature(@ForAll long seed) {
        checkInvariants(seed, ALL);
    }

    @Property(tries = 40, shrinking = ShrinkingMode.OFF)
    void theInvariantsHoldWithAnyFeatures(@ForAll long seed, @ForAll Set<Feature> features) {
        checkInvariants(seed, features);
    }

    @Test
    void theRandomInputsReachEveryKindOfInputAndStep() {
        var seen = new HashSet<Object>();
        for (int seed = 0; seed < 20; seed++) {
            var books = new ReferenceBooks();
            var inputs = new RandomInputs(seed, ALL, books);
            for (int i = 0; i < 3000; i++) {
                RandomInputs.Entry entry = inputs.next();
                seen.add(entry.input().getClass());
                books.apply(entry.timeMicros(), entry.input()).forEach(step -> note(step, seen));
            }
        }
        seen.add(Decision.REFUSED_TOO_MANY); // Only the engine has that bound.
        for (Object[] kinds : List.of(Decision.values(), Cause.values(), TradingPhase.values(), Step.Reason.values())) {
            assertThat(seen).contains(kinds);
        }
        for (Class<?> family : List.of(Input.class, Input.OfInstrument.class, Step.class, Step.Notice.class)) {
            assertThat(family.getPermittedSubclasses())
                    .filteredOn(Class::isRecord)
                    .allMatch(seen::contains);
        }
    }

    @Test
    void aSeedGivesTheSameStepsEachTime() {
        assertThat(steps(7, ALL)).isEqualTo(steps(7, ALL)).isNotEqualTo(steps(8, ALL));
    }

    @Test
    void withNoFeatureEachInputIsOneStep() {
        assertThat(steps(7, Set.of()))
                .hasSize(3000)
                .allMatch(step -> step instanceof Step.OfOrder own && own.cause() == Cause.ACTION);
    }

    @Test
    void everyOutcomeIsADecision() {
        for (Outcome outcome : Outcome.values()) {
            Decision decision = Decision.valueOf(outcome.name());
            assertThat(decision.outcome()).isEqualTo(outcome);
            assertThat(decision.isRefusal()).isEqualTo(outcome.isRefusal());
        }
    }

    private static void checkInvariants(long seed, Set<Feature> features) {
        var books = new ReferenceBooks();
        var inputs = new RandomInputs(seed, features, books);
        List<Invariants> instruments = IntStream.rangeClosed(1, RandomInputs.INSTRUMENTS)
                .mapToObj(id -> new Invariants(books, id))
                .toList();
        long nowMicros = 0;
        for (int i = 0; i < 2000; i++) {
            RandomInputs.Entry entry = inputs.next();
            nowMicros = Math.max(nowMicros, entry.timeMicros());
            if (entry.input() instanceof Input.Order order) {
                assertThat(order.terms().problem(order.action(), nowMicros)).isNull();
            }
            List<Step> steps = books.apply(entry.timeMicros(), entry.input());
            try {
                for (Invariants instrument : instruments) {
                    instrument.check(nowMicros, entry.input(), steps);
                }
            } catch (AssertionError e) {
                throw new AssertionError("input " + i + ", " + entry + ", gave " + steps, e);
            }
        }
    }

    private static List<Step> steps(long seed, Set<Feature> features) {
        var books = new ReferenceBooks();
        var inputs = new RandomInputs(seed, features, books);
        var steps = new ArrayList<Step>();
        for (int i = 0; i < 3000; i++) {
            RandomInputs.Entry entry = inputs.next();
            steps.addAll(books.apply(entry.timeMicros(), entry.input()));
        }
        return steps;
    }

    private static void note(Step step, Set<Object> seen) {
        seen.add(step.getClass());
        if (step instanceof Step.OfOrder own) {
            seen.add(own.cause());
            seen.add(own.ruling().decision());
            own.ruling().cuts().forEach(cut -> seen.add(cut.cause()));
        } else if (step instanceof Step.PhaseChange change) {
            seen.add(change.phase());
        } else if (step instanceof Step.Declined declined) {
            seen.add(declined.reason());
        }
    }
}
