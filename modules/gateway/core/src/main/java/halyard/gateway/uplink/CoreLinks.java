package halyard.gateway.uplink;

import halyard.gateway.base.Context;
import halyard.runtime.Address;
import halyard.runtime.Duty;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Trunks;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** What one core's links to the replicas share: their sockets, their share of the credit, and the end of a turn. */
public final class CoreLinks {
    public final Uplink uplink;

    final Context context;
    final CreditShares.Share credit;
    /** Drawn at random, so that a replica can tell this core's links from others'. */
    final long dialer;

    final Consumer<RuntimeException> onFailure;

    private final Trunks trunks;
    private final ArrayDeque<Runnable> unsent = new ArrayDeque<>();
    private int opened;
    private boolean hasNews;
    private boolean hasSessions;

    /** {@code onFailure} hears what a {@link ReplicaListener} has thrown, and must then replace every shard's links. */
    public CoreLinks(Context context, Uplink uplink, Consumer<RuntimeException> onFailure) {
        this.context = context;
        this.uplink = uplink;
        this.onFailure = onFailure;
        credit = uplink.credit.newShare();
        dialer = context.loop().random().nextLong();
        trunks = uplink.venue.waysOfGateway(uplink.site).on(context.loop());
    }

    /** The core's duty must be run inside this. */
    public Duty around(Duty duty) {
        return trunks.around(duty);
    }

    /** Hands the attempts that are ready to the network: one packet for each socket that has any. */
    public void send() {
        while (!unsent.isEmpty()) {
            unsent.remove().run();
        }
        trunks.flush();
    }

    /** Whether anything but events, credit and routine statuses has come since the last call. */
    public boolean takeNews() {
        boolean had = hasNews;
        hasNews = false;
        return had;
    }

    public void setHasSessions(boolean has) {
        hasSessions = has;
    }

    boolean hasSessions() {
        return hasSessions;
    }

    void onNews() {
        hasNews = true;
    }

    /** Runs the step at the next {@link #send}. */
    void sendLater(Runnable step) {
        unsent.add(step);
    }

    /** A replica closes this core's earlier links before it reads one with a higher number. */
    int nextGeneration() {
        return opened++;
    }

    Link connect(Address address, int maxFrameLength, LinkHandler handler) {
        return (uplink.sharesSockets ? trunks : context.loop()).connect(address, maxFrameLength, handler);
    }
}
