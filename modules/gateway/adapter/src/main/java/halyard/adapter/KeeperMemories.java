package halyard.adapter;

import halyard.runtime.Loop;
import halyard.runtime.MachineMemory;
import halyard.runtime.NodeMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A real keeper's memory, which the gateway holds on its machine until it ends. */
final class KeeperMemories implements KeeperMemory, AutoCloseable {
    private final String prefix;
    private final Path folder;
    private final List<NodeMemory> held = new CopyOnWriteArrayList<>();

    KeeperMemories(Host host, Path folder) {
        prefix = Long.toHexString(host.venue().current().id()) + "-" + host.name() + "-";
        this.folder = folder;
    }

    @Override
    public ByteBuffer of(int shard, Loop loop) {
        try {
            NodeMemory memory = MachineMemory.OF_THIS_MACHINE.take(prefix + shard, folder);
            held.add(memory);
            return memory.bytes();
        } catch (IOException e) {
            loop.log("keeps shard " + shard + "'s pledges only as long as it runs: " + e.getMessage());
            return ByteBuffer.allocate(NodeMemory.SIZE);
        }
    }

    @Override
    public void close() {
        try {
            for (NodeMemory memory : held) {
                memory.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
