package halyard.gateway.base;

/** Watches what one client has yet to read: when its streams must pause, and when it is too slow to keep. */
public final class Outflow {
    private static final long STALL_LIMIT_NS = 5_000_000_000L;

    private final AwakeClock clock;
    private final CoreLimits limits;
    private final GatewaySettings settings;
    private final RequestListener client;
    private final int firm;
    private boolean bearsStalls;
    private boolean overrun;
    private long hadRoomNs;
    private int countedBacklog;

    Outflow(Context context, RequestListener client, int firm) {
        clock = context.clock();
        limits = context.limits();
        settings = context.settings();
        this.client = client;
        this.firm = firm;
        hadRoomNs = clock.nowNs();
    }

    /** The bytes that its client has yet to take. */
    public int backlog() {
        return client.backlog();
    }

    /** The backlog above which streams must stop for now. */
    public int streamLimit() {
        return settings.streamBacklogBytes();
    }

    public boolean isBackedUp() {
        return client.backlog() > streamLimit();
    }

    /** Whether streams may go on again. */
    public boolean hasRoom() {
        boolean room = client.backlog() <= settings.streamBacklogBytes() / 2;
        if (room) {
            hadRoomNs = clock.nowNs();
        }
        return room;
    }

    /** From now on, only want of memory ends it. TCP can hide a slow reader's progress for minutes. */
    public void bearStalls() {
        bearsStalls = true;
    }

    /** Whether it has been behind for long, and not been seen to read. */
    public boolean isStalled() {
        return !hasRoom() && clock.nowNs() - hadRoomNs > STALL_LIMIT_NS;
    }

    /** Whether so much has ever waited that no more answers may be added. */
    boolean isOverrun() {
        overrun |= client.backlog() > settings.clientBacklogBytes();
        return overrun;
    }

    /** Brings the gateway's totals up to date. Call it at every tick, before {@link #isTooSlow}. */
    public void count() {
        int backlog = client.backlog();
        if (backlog < countedBacklog) {
            hadRoomNs = clock.nowNs();
        }
        limits.addBacklog(firm, backlog - countedBacklog);
        countedBacklog = backlog;
    }

    public boolean isTooSlow() {
        boolean stuck = !hasRoom() && limits.isShortOfMemory();
        // Thousands of sessions that are each too little behind to be stuck add up.
        boolean hoards = countedBacklog > 0 && limits.isShortBecauseOf(firm);
        return (isStalled() && !bearsStalls) || stuck || hoards || isOverrun();
    }

    public void close() {
        limits.addBacklog(firm, -countedBacklog);
    }
}
