package halyard.check;

import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** A record that is never written out. */
final class MemoryRecord implements BlockSink, RecordSource {
    private record Block(int lane, DirectBuffer bytes, int length) {}

    private final List<Block> blocks = new ArrayList<>();
    private boolean finished;

    @Override
    public synchronized ExpandableArrayBuffer exchange(int lane, ExpandableArrayBuffer block, int length) {
        blocks.add(new Block(lane, block, length));
        return new ExpandableArrayBuffer();
    }

    @Override
    public synchronized void finish() {
        finished = true;
    }

    synchronized boolean isFinished() {
        return finished;
    }

    @Override
    public int laneCount() {
        return blocks.stream().mapToInt(Block::lane).max().orElse(-1) + 1;
    }

    @Override
    public long length() {
        return blocks.stream().mapToLong(Block::length).sum();
    }

    @Override
    public void read(int lane, BlockHandler handler) {
        for (Block block : blocks) {
            if (block.lane == lane) {
                handler.onBlock(block.bytes, block.length);
            }
        }
    }
}
