package halyard.simulator;

import halyard.orders.Site;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.venue.Service;
import org.agrona.DirectBuffer;

/** Pipelines actions at West's gateway. */
final class HttpCaller implements LinkHandler {
    final StringBuilder heard = new StringBuilder();
    private final Link link;

    HttpCaller(SimulatedVenue venue) {
        link = venue.world
                .newLoop("caller", Site.WEST.ordinal())
                .connect(venue.gateway(Site.WEST).port(Service.HTTP).address(), Integer.MAX_VALUE, this);
    }

    void post(String path, String fields) {
        String body = "{" + fields.replace('\'', '"') + "}";
        String request = "POST /v1/orders" + path + " HTTP/1.1\r\nAuthorization: Bearer " + SimulatedVenue.KEY
                + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
        link.commit(link.claim(request.length()).putStringWithoutLengthAscii(0, request));
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        heard.append(frame.getStringWithoutLengthAscii(0, length));
    }

    @Override
    public void onClosed(Link closed) {}
}
