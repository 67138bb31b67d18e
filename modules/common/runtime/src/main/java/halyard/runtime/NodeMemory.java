package halyard.runtime;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;

/**
 * Bytes that outlive a process but not its machine, and that one process has at a time. So whoever finds another's marks in
 * them knows that the other has ended. See {@link MachineMemory#take}.
 */
public final class NodeMemory implements Closeable {
    public static final int SIZE = 4096;

    private final FileChannel channel;
    private final ByteBuffer bytes;

    private NodeMemory(FileChannel channel) throws IOException {
        this.channel = channel;
        bytes = channel.map(FileChannel.MapMode.READ_WRITE, 0, SIZE);
    }

    /** The file is read only through the locked channel, since closing any other would give the lock up. */
    static NodeMemory open(Path file, byte[] label) throws IOException {
        FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE, NOFOLLOW_LINKS);
        try {
            if (!lock(channel)) {
                throw new IOException("another process of its name is running on this machine");
            }
            ByteBuffer found = ByteBuffer.allocate(label.length + 1);
            channel.read(found, SIZE);
            if (!found.flip().equals(ByteBuffer.wrap(label))) {
                ByteBuffer blank = ByteBuffer.allocate(SIZE + label.length).put(SIZE, label);
                channel.truncate(0);
                while (blank.hasRemaining()) {
                    channel.write(blank);
                }
            }
            return new NodeMemory(channel);
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    private static boolean lock(FileChannel channel) throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException e) {
            return false;
        }
    }

    /** At first zeros. Use them only until it is closed. */
    public ByteBuffer bytes() {
        return bytes;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
