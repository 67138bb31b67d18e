package halyard.engine.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import halyard.fakeruntime.FakeWorld;
import halyard.history.History;
import halyard.runtime.Address;
import halyard.runtime.ForwardingLoop;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailedLookupTest {
    private record Surviving(Loop loop, List<String> told) implements ForwardingLoop {
        @Override
        public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
            return loop.connect(address, maxFrameLength, handler);
        }

        @Override
        public void survive(String remedy, RuntimeException failure) {
            told.add(String.valueOf(failure.getMessage()));
        }
    }

    @Test
    void itIsLoggedAndGivenUpAlone() {
        var world = new FakeWorld(1);
        var told = new ArrayList<String>();
        var failing = new DiskWait() {
            @Override
            public boolean getAsBoolean() {
                throw new IllegalStateException("a bug");
            }

            @Override
            void giveUp() {
                told.add("given up");
            }
        };

        world.newLoop("matcher", 0).start(loop -> {
            var history =
                    new History(loop, world.newDisk(), ReplicaSettings.tiny().history(), 1, 7, 0);
            var waits = new DiskWaits(new Surviving(loop, told), history, 64);
            told.add(waits.tryInMemory(failing) && waits.isEmpty() ? "ended" : "waits");
            return nowNs -> Long.MAX_VALUE;
        });

        assertThat(told).containsExactly("a bug", "given up", "ended");
    }
}
