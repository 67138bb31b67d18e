package halyard.runtime;

import io.netty.util.NetUtil;
import java.net.InetAddress;

/** A TCP endpoint. */
public record Address(String host, int port) {
    /** Reads {@code host:port}, or throws {@link IllegalArgumentException}. */
    public static Address parse(String text) {
        int colon = text.lastIndexOf(':');
        String port = text.substring(colon + 1);
        if (colon < 1 || !port.matches("[1-9][0-9]{0,4}") || Integer.parseInt(port) > 0xFFFF) {
            throw new IllegalArgumentException("an address is host:port, not '" + text + "'");
        }
        return new Address(text.substring(0, colon), Integer.parseInt(port));
    }

    /** Judged by the text alone, because a name may mean loopback on one machine and not on the next. */
    public boolean isLoopback() {
        Transport.configureNetty();
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(bareHost());
        return literal == null ? host.equalsIgnoreCase("localhost") : literal.isLoopbackAddress();
    }

    /** The host, without the brackets of an IPv6 address. */
    public String bareHost() {
        return host.startsWith("[") && host.endsWith("]") ? host.substring(1, host.length() - 1) : host;
    }

    public Address plusPorts(int count) {
        return new Address(host, port + count);
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
