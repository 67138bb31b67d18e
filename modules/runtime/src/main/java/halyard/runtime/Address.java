package halyard.runtime;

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

    public Address plusPorts(int count) {
        return new Address(host, port + count);
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
