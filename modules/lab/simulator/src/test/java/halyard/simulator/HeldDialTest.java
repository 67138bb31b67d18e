package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dial that has waited out a cut says nothing about the way's length. */
final class HeldDialTest extends Scenario {
    /** Any of the waiting dials may open first. */
    @ParameterizedTest
    @ValueSource(ints = {2500, 3000, 3500, 4000, 4500})
    void itsLinkIsReplacedAsSoonAsAnyIfThePeerRebootsBeforeItsFirstWord(int cutMs) {
        cut(north, west);
        world.runFor(cutMs * MS);
        join(north, west);
        world.runFor(80 * MS); // North's dial has opened, and its hello is on the way.
        isolate(south); // A pledge to it would end the link anyway.
        west.losePower();
        world.runFor(200 * MS);
        west.startIfDown();

        runUntilLogged(north, "hears west again", 1500 * MS);
    }
}
