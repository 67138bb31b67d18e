package halyard.adapter;

import halyard.runtime.Loop;
import java.nio.ByteBuffer;

/** Where a keeper of pledges has its {@link Rulings}. No other running process may have the same bytes. */
public interface KeeperMemory {
    ByteBuffer of(int shard, Loop loop);
}
