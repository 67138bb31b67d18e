package halyard.admin;

import halyard.runtime.Address;
import halyard.venue.ClientNode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Set;

/**
 * The gateways and feed nodes that have no link to a replica, so that nobody knows their release.
 *
 * @param stopped those whose machine refuses a connection
 * @param silent the others, which may be frozen or cut off
 */
record UnheardNodes(List<String> stopped, List<String> silent) {
    private static final int CONNECT_LIMIT_MS = 2_000;

    static UnheardNodes among(List<? extends ClientNode> nodes, Set<String> heard) {
        List<? extends ClientNode> unheard =
                nodes.stream().filter(node -> !heard.contains(node.name())).toList();
        List<String> stopped = unheard.parallelStream()
                .filter(node -> refuses(node.address()))
                .map(ClientNode::name)
                .toList();
        return new UnheardNodes(
                stopped,
                unheard.stream()
                        .map(ClientNode::name)
                        .filter(name -> !stopped.contains(name))
                        .toList());
    }

    private static boolean refuses(Address address) {
        try (var socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_LIMIT_MS);
            return false;
        } catch (IOException e) {
            return e instanceof ConnectException;
        }
    }
}
