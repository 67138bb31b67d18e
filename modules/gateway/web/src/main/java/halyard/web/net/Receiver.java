package halyard.web.net;

import halyard.runtime.Duty;
import io.netty.channel.socket.SocketChannel;

/** Takes connections on one thread of the port. */
public interface Receiver extends Duty {
    void takeNew(SocketChannel channel);

    /** Takes an HTTP connection from another thread, where its request was due to be read at {@code dueNs}. */
    void takeRequests(SocketChannel channel, long dueNs);

    /** Takes a WebSocket from another thread, with its place in the order of logons. */
    void takeWebSocket(SocketChannel channel);
}
