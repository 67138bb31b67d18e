package halyard.check;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Record files as one record, with their lanes side by side. No verdict compares the times of two lanes, so the clocks
 * of the machines that made them need not agree.
 */
final class MergedRecords implements RecordSource, AutoCloseable {
    private record Lane(RecordFile file, int number) {}

    private final List<Path> paths = new ArrayList<>();
    private final List<FileChannel> channels = new ArrayList<>();
    private final List<Lane> lanes = new ArrayList<>();
    private long length;

    void add(Path path) throws IOException {
        if (Files.isDirectory(path)) {
            throw new BadRecordException(path + " is a folder, not a record");
        }
        FileChannel channel = FileChannel.open(path);
        channels.add(channel);
        var file = new RecordFile(path, channel);
        for (Path earlier : paths) {
            if (file.laneCount() > 0 && Files.size(earlier) == channel.size() && Files.mismatch(earlier, path) < 0) {
                throw new BadRecordException(earlier + " and " + path + " are the same record");
            }
        }
        paths.add(path);
        for (int lane = 0; lane < file.laneCount(); lane++) {
            lanes.add(new Lane(file, lane));
        }
        length += file.length();
    }

    @Override
    public int laneCount() {
        return lanes.size();
    }

    @Override
    public long length() {
        return length;
    }

    @Override
    public void read(int lane, BlockHandler handler) {
        lanes.get(lane).file.read(lanes.get(lane).number, handler);
    }

    @Override
    public void close() throws IOException {
        for (FileChannel channel : channels) {
            channel.close();
        }
    }
}
