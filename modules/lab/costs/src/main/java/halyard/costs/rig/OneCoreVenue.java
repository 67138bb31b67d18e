package halyard.costs.rig;

import halyard.adapter.TextAdapter;
import halyard.clientprotocol.sbe.LogonEncoder;
import halyard.costs.Part;
import halyard.costs.Rig;
import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import java.util.List;
import java.util.function.Function;
import org.agrona.DirectBuffer;

/** The {@link Rig} of whichever build's classes this package is loaded with. */
public final class OneCoreVenue implements Rig {
    private static final int MAX_FRAME_LENGTH = 1 << 20;
    private static final long STEP_NS = 5_000_000;

    /** For the elections, and for the gateways to seed the directory. */
    private static final long START_NS = 500_000_000;

    private final MemoryWorld world;
    private final MemoryLoop clients;
    private final List<Address> gateways;
    private final byte[] received = new byte[MAX_FRAME_LENGTH];

    public OneCoreVenue(Plan plan) {
        this(plan, world -> Nodes.start(world, plan));
    }

    /** Its gateways speak only that protocol. A connection's frames are then pieces of its stream. */
    public OneCoreVenue(Plan plan, TextAdapter adapter) {
        this(plan, world -> Nodes.start(world, plan, adapter));
    }

    private OneCoreVenue(Plan plan, Function<MemoryWorld, List<Address>> nodes) {
        world = new MemoryWorld(plan.gauge());
        gateways = nodes.apply(world);
        clients = new MemoryLoop(world, "clients", name -> Part.UNCOUNTED);
        for (long ns = 0; ns < START_NS; ns += STEP_NS) {
            world.advance(STEP_NS);
        }
    }

    @Override
    public int protocolVersion() {
        return new LogonEncoder().sbeSchemaVersion();
    }

    @Override
    public Connection connect(int gateway, Reader reader) {
        Link link = clients.connect(gateways.get(gateway), MAX_FRAME_LENGTH, new LinkHandler() {
            @Override
            public void onFrame(Link from, DirectBuffer frame, int length) {
                frame.getBytes(0, received, 0, length);
                reader.onFrame(received, length);
            }

            @Override
            public void onClosed(Link closed) {
                throw new IllegalStateException("a gateway refused or closed a connection");
            }
        });
        return (frame, length) -> {
            link.claim(length).putBytes(0, frame, 0, length);
            link.commit(length);
        };
    }

    @Override
    public void advance(long ns) {
        clients.flushLinks();
        world.advance(ns);
    }

    @Override
    public long spent(Part part) {
        return world.spent(part);
    }
}
