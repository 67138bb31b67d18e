package halyard.testbed;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Deals every card once, in a random order, before it deals any again. So even a short run covers them all. */
final class Deck<T> {
    private final List<T> cards;
    private final RandomGenerator random;
    private final List<T> left = new ArrayList<>();

    Deck(List<T> cards, RandomGenerator random) {
        this.cards = List.copyOf(cards);
        this.random = random;
    }

    T deal() {
        if (left.isEmpty()) {
            left.addAll(cards);
        }
        return left.remove(random.nextInt(left.size()));
    }
}
