package halyard.client;

import halyard.orders.Site;
import halyard.runtime.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * The logons that were sent on dials which the client then gave up. A gateway that reads one late takes it for the
 * session's newest, so each is kept open until its answer shows when that was. That tells them from a rival's.
 */
final class StrayLogons {
    private static final long LINGER_NS = 20_000_000_000L;
    /** How long the network may still deliver the bytes of a closed connection. */
    private static final long RETRANSMISSION_NS = 100_000_000_000L;
    /** The answer and the close that it causes travel on different connections. */
    private static final long SKEW_NS = 2_000_000_000L;

    private final Loop loop;
    private final List<Stray> strays = new ArrayList<>();

    StrayLogons(Loop loop) {
        this.loop = loop;
    }

    void add(Connection dial) {
        if (dial.isLogonUnanswered()) {
            var stray = new Stray(dial);
            strays.add(stray);
            dial.handTo(stray);
        } else {
            dial.abandon();
        }
    }

    /** A dial that broke may deliver its logon all the same. */
    void addBroken(Connection dial) {
        if (dial.isLogonUnanswered()) {
            var stray = new Stray(dial);
            strays.add(stray);
            stray.settle();
        }
    }

    /** Two addresses in one site may lead to the same gateway. */
    boolean mayHaveSuperseded(Connection connection) {
        Site site = connection.gateway.site();
        long nowNs = loop.nanoTime();
        return strays.stream()
                .anyMatch(stray -> stray.dial.gateway.site() == site
                        && stray.readByNs >= Math.max(connection.dialledNs, nowNs - SKEW_NS));
    }

    long work(long nowNs) {
        long dueNs = Long.MAX_VALUE;
        for (int i = strays.size() - 1; i >= 0; i--) {
            Stray stray = strays.get(i);
            if (nowNs - SKEW_NS > stray.readByNs) {
                strays.remove(i);
            } else if (nowNs >= stray.closeNs) {
                stray.close();
            }
            dueNs = Math.min(dueNs, stray.closeNs);
        }
        return dueNs;
    }

    void close() {
        strays.forEach(Stray::close);
    }

    private final class Stray implements Connection.Owner {
        final Connection dial;
        long closeNs = loop.nanoTime() + LINGER_NS;
        /** The latest that a gateway may read it. */
        long readByNs = closeNs + RETRANSMISSION_NS;

        Stray(Connection dial) {
            this.dial = dial;
        }

        @Override
        public void onAccepted(Connection connection) {
            settle();
        }

        @Override
        public void onEnded(Connection connection, Disconnect disconnect) {
            settle();
        }

        void close() {
            if (closeNs != Long.MAX_VALUE) {
                closeNs = Long.MAX_VALUE;
                dial.abandon();
            }
        }

        private void settle() {
            readByNs = loop.nanoTime() + (dial.isLogonUnanswered() ? RETRANSMISSION_NS : 0);
            close();
        }
    }
}
