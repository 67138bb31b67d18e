package halyard.fix.session;

import halyard.fix.wire.Draft;
import halyard.fix.wire.MessageReader;
import halyard.fix.wire.Outbox;
import halyard.gateway.base.Meters;
import halyard.gateway.session.GatewayCore;
import halyard.runtime.ChannelLoop;
import java.util.ArrayDeque;

/** What the FIX connections of one thread share, and the work that they leave to the end of its turn. */
public final class FixThread {
    public final ChannelLoop loop;
    public final GatewayCore core;
    public final Meters meters;
    public final MessageReader reader = new MessageReader();

    /** For an ID that is about to be put in a report. */
    public final StringBuilder idText = new StringBuilder();

    /** For messages that were kept, which may be wanted while another is being served. */
    public final MessageReader spareReader = new MessageReader();

    final Draft draft = new Draft();

    private final ArrayDeque<Runnable> stirred = new ArrayDeque<>();
    private final ArrayDeque<Outbox> unflushed = new ArrayDeque<>();

    public FixThread(ChannelLoop loop, GatewayCore core, Meters meters) {
        this.meters = meters;
        this.loop = loop;
        this.core = core;
    }

    /** Runs a step at the end of this turn, when it may call the core. */
    public void stir(Runnable step) {
        stirred.add(step);
    }

    public void flushSoon(Outbox outbox) {
        unflushed.add(outbox);
    }

    /** Returns whether any steps are left for the next. */
    public boolean endTurn() {
        for (int due = stirred.size(); due > 0; due--) {
            stirred.remove().run();
        }
        while (!unflushed.isEmpty()) {
            unflushed.remove().flush();
        }
        return !stirred.isEmpty();
    }
}
