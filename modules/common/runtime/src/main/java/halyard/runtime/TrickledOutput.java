package halyard.runtime;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Writes a long file anew, at a pace that holds up no journal on the same disk. It has no buffer. */
public final class TrickledOutput extends OutputStream {
    private final FileChannel file;
    private final Trickle trickle;

    public TrickledOutput(Path path) throws IOException {
        file = FileChannel.open(
                path, StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.WRITE);
        trickle = new Trickle(path);
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        trickle.write(ByteBuffer.wrap(bytes, offset, length), (piece, written) -> file.write(piece));
    }

    /** Makes what was written survive a power cut. */
    public void sync() throws IOException {
        file.force(false);
    }

    @Override
    public void close() throws IOException {
        trickle.close();
        file.close();
    }
}
