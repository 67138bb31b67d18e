package halyard.check;

import halyard.clientprotocol.sbe.AckEncoder;
import halyard.clientprotocol.sbe.FeedUpdateEncoder;
import halyard.clientprotocol.sbe.FillReportEncoder;
import halyard.clientprotocol.sbe.HeartbeatEncoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.SnapshotPartEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** One frame of a scripted run, open to tampering. Without bytes it is the end of its connection. */
final class Frame {
    final int client;
    final int connection;
    long atMicros;
    final UnsafeBuffer bytes;

    Frame(int client, int connection, long atMicros, byte[] bytes) {
        this.client = client;
        this.connection = connection;
        this.atMicros = atMicros;
        this.bytes = new UnsafeBuffer(bytes);
    }

    boolean is(int template) {
        return bytes.capacity() > 0 && new MessageHeaderDecoder().wrap(bytes, 0).templateId() == template;
    }

    AckEncoder ack() {
        return new AckEncoder().wrap(bytes, MessageHeaderEncoder.ENCODED_LENGTH);
    }

    FillReportEncoder fill() {
        return new FillReportEncoder().wrap(bytes, MessageHeaderEncoder.ENCODED_LENGTH);
    }

    FeedUpdateEncoder update() {
        return new FeedUpdateEncoder().wrap(bytes, MessageHeaderEncoder.ENCODED_LENGTH);
    }

    HeartbeatEncoder heartbeat() {
        return new HeartbeatEncoder().wrap(bytes, MessageHeaderEncoder.ENCODED_LENGTH);
    }

    SnapshotPartEncoder snapshot() {
        return new SnapshotPartEncoder().wrap(bytes, MessageHeaderEncoder.ENCODED_LENGTH);
    }
}
