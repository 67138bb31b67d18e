package halyard.client;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import org.junit.jupiter.api.Test;

class MassQuoteTest {
    @Test
    void quotesWithOneIdLeaveAsOneFrameInTheSameTurn() {
        Scene scene = new Scene().start();
        scene.run(1000);
        for (int instrument = 1; instrument <= 2; instrument++) {
            Action quote = Scene.action(ActionKind.NEW, 1, instrument, "q");
            quote.setQuote(99, 1, 101, 1);
            scene.submit(quote);
        }
        scene.run(1);

        assertThat(scene.north.quoteCounts).containsExactly(2);
    }
}
