package halyard.gateway.binary;

import halyard.clientprotocol.sbe.CloseCode;
import halyard.gateway.base.Deadline;
import halyard.gateway.base.EndCause;
import halyard.gateway.base.Meters;
import halyard.gateway.directory.Login;
import halyard.gateway.directory.Logins;
import halyard.gateway.pool.PoolThread;
import halyard.gateway.reports.Cursor;
import halyard.gateway.session.Presence;
import halyard.gateway.session.Session;
import halyard.gateway.session.SocketQueue;
import halyard.orders.SessionKey;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.venue.Instrument;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One client's link, from its logon to its end. It turns frames into calls on its session. */
final class Connection extends EncodingClient implements LinkHandler, Requester {
    /** Where a logon has been placed. */
    enum Placed {
        /** On this thread, which keeps the session until it is {@linkplain Host#release released}. */
        HERE,
        ELSEWHERE,
        TOO_OFTEN
    }

    /** Its thread's server, which knows the other threads. */
    interface Host {
        /** If the session is another thread's, the link goes there with the logon that is being read. */
        Placed place(int session, Link link, Arrival arrival);

        void release(int session);

        /** Returns whether the link has gone, with the frame being read, to a thread that serves feeds. */
        boolean passToFeeds(Link link, Logon logon);

        /** It has logged on, or ended. */
        void forgetStranger(Connection connection);
    }

    static final int MAX_FRAME_LENGTH = 64 << 10;

    private static final long SILENCE_LIMIT_NS = 10_000_000_000L;

    /** Rejects are cheap, and a connection's cancels wait behind them. A paced session's cancels aren't cheap. */
    private static final int SHEDDING_READ_BYTES = 256 << 10;

    /** When feeds make the turns long, a busy session needs more of each than a burst should get. */
    private static final int FILLED_READ_BYTES = 64 << 10;

    private final SocketQueue queue = new SocketQueue();
    private final Host host;
    private final Arrival arrival;
    private final @Nullable Subscriber moved;
    private @Nullable Logon logon;
    private @Nullable Session session;
    private List<Cursor> logonCursors = List.of();
    private long heardNs;

    /** Null while there are none, which spares each frame a cache miss. */
    private @Nullable List<List<Instrument>> untold;

    private boolean hasPolled;
    private boolean closed;

    /** The session whose worker it keeps from changing, or 0. */
    private int claimedKey;

    private int readBytes;

    Connection(Port port, Host host, Link link, Arrival arrival) {
        super(port, link);
        this.host = host;
        this.arrival = arrival;
        moved = arrival.subscriber();
        heardNs = port.core.awakeNs();
    }

    long silenceNs() {
        return port.core.awakeNs() - heardNs;
    }

    @Override
    public boolean isBehind() {
        long awakeNs = port.core.awakeNs();
        boolean sheds = queue.sheds(link.inputSinceNs(), awakeNs, port.core.busyNs());
        boolean readsMost = sheds && !Objects.requireNonNull(session).isPaced(awakeNs);
        int wanted = readsMost ? SHEDDING_READ_BYTES : queue.isFilled(awakeNs) ? FILLED_READ_BYTES : 0;
        if (wanted != readBytes) {
            readBytes = wanted;
            link.setReadPerTurn(wanted);
        }
        return sheds;
    }

    /**
     * One that is read before its deadline shows that the queue is short enough for
     * its client, and a resubmission may have been sent past its own. No resubmission is rejected here: looking it up costs
     * as much as sequencing it, and only the latter keeps it from coming back.
     */
    @Override
    public boolean sheds(long request, boolean resubmission, long deadlineNs) {
        boolean mayBeLate = resubmission ? deadlineNs == 0 : deadlineNs <= port.loop.nanoTime();
        if (mayBeLate && queue.isOverrun(port.core.busyNs())) {
            close(CloseCode.UNAVAILABLE, SocketQueue.OVERRUN);
        } else if (!resubmission) {
            Objects.requireNonNull(session).shed(request);
        }
        return closed || !resubmission;
    }

    @Override
    public RiskFrames risk() {
        return new RiskFrames(Objects.requireNonNull(session).risk, () -> link);
    }

    @Override
    public Deadline stamp(Deadline deadline) {
        return deadline.stamp(link.inputSinceNs(), port.loop.recentNanoTime(), false);
    }

    @Override
    public boolean leavesForFeed() {
        boolean leaves = host.passToFeeds(link, Objects.requireNonNull(logon));
        if (leaves) {
            end();
        }
        return leaves;
    }

    @Override
    public void close(CloseCode cause, String reason) {
        if (!closed) {
            // Cuts have to follow an answer to the logon.
            boolean isRefused = session != null && session.start.mayBeRefused() && cause != CloseCode.BAD_CURSOR;
            if (link instanceof HeldLink held && (held.isEmpty() || isRefused)) {
                link = held.link;
            }
            onHoldEnded();
            port.sessions.close(link, cause, reason);
            link.close();
            end();
        }
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        try {
            read(frame, length);
        } catch (RuntimeException failure) {
            port.core.recoverFrom(failure);
            close(CloseCode.UNAVAILABLE, "the gateway had an internal error");
        }
    }

    private void read(DirectBuffer frame, int length) {
        if (session != null && length > 0) {
            // In a crowd each is a cache miss, and here they overlap.
            port.loaded = session.warm() + queue.warm() + frame.getByte(length - 1);
        }

        if (closed || (session == null && moved != null && port.earlyLogons.holds(link, arrival, false))) {
            end();
            return;
        }
        if (session == null && moved != null && !logOn(moved.logon)) {
            return;
        }
        heardNs = port.core.awakeNs();
        RequestFrame request = port.requests.latest;
        String problem = request.wrap(frame, length);
        if (problem != null) {
            close(CloseCode.MALFORMED, problem);
        } else if (request.isLogon() != (session == null)) {
            close(CloseCode.MALFORMED, "Logon must be the first frame, and only the first");
        } else if (session == null) {
            onLogon(Logon.read(request));
        } else if (link.backlog() > port.settings.clientBacklogBytes()) {
            close(CloseCode.TOO_SLOW, "the client sends requests and does not read the answers");
        } else {
            session.onInput(link.inputSinceNs());
            if (request.isPoll() || hasPolled) {
                hasPolled = request.isPoll();
                session.timer.onInput(hasPolled && !session.feed.isSubscribed());
            }
            tellNewListings();
            port.requests.dispatch(session, this);
        }
    }

    @Override
    public void onOversizedFrame(Link from, long length) {
        close(CloseCode.MALFORMED, "a frame of " + length + " bytes is over the limit of " + MAX_FRAME_LENGTH);
    }

    @Override
    public void onClosed(Link from) {
        if (session != null && !closed) {
            session.onClosedByClient();
        }
        end();
    }

    private void end() {
        if (!closed && session != null) {
            port.places.release(session.firmId());
        }
        closed = true;
        if (claimedKey != 0) {
            host.release(claimedKey);
            claimedKey = 0;
        }
        host.forgetStranger(this);
        if (session != null) {
            session.close();
        }
    }

    @Override
    public Meters meters() {
        return port.meters;
    }

    @Override
    public void onTick() {
        if (silenceNs() > SILENCE_LIMIT_NS) {
            close(CloseCode.SILENT, "nothing came for 10 seconds; send a Ping every second");
        } else {
            sendHeartbeat();
        }
    }

    @Override
    public void sendHeartbeat() {
        if (!(link instanceof HeldLink)) {
            writeHeartbeat();
        }
    }

    @Override
    public void onCursorInLaterEra() {
        writeHeartbeat(); // If the reports are held, it is held ahead of them.
    }

    private void writeHeartbeat() {
        port.sessions.heartbeat(link, Objects.requireNonNull(session), port.core, silenceNs());
    }

    @Override
    public void onHoldEnded() {
        if (link instanceof HeldLink held && !closed) {
            link = held.link;
            accept(Objects.requireNonNull(session));
            held.release();
            sendHeartbeat(); // It covers the reports that were held.
        }
    }

    @Override
    public boolean takesAnyReportForAnAnswer() {
        return !Objects.requireNonNull(logon).wantsEarlier();
    }

    @Override
    public boolean keepsCursors() {
        return true;
    }

    @Override
    public boolean defersStart() {
        return Objects.requireNonNull(logon).defersStart();
    }

    @Override
    public boolean startsLate() {
        return Objects.requireNonNull(logon).startsLate();
    }

    @Override
    public boolean retriesSubscriptions() {
        return Objects.requireNonNull(logon).retriesSubscriptions();
    }

    @Override
    public void onListed(List<Instrument> instruments) {
        if (link instanceof HeldLink) {
            return; // The logon's answer will have them.
        }
        untold = untold == null ? new ArrayList<>(1) : untold;
        untold.add(moved == null ? instruments : moved.newAmong(instruments));
        if (session == null || session.feed.isSubscribed() || session.queries.areUnderWay()) {
            tellNewListings();
        } else if (untold.size() == 1) {
            port.newListings.add(this::tellNewListings);
        }
    }

    @Override
    int tellNewListings() {
        List<List<Instrument>> listings = untold;
        if (listings == null) {
            return 0;
        }
        untold = null;
        int count = 0;
        for (int i = 0; !closed && i < listings.size(); i++) {
            port.sessions.listed(link, listings.get(i));
            count += listings.get(i).size();
        }
        return count;
    }

    @Override
    public void completeListing(long request, Deadline deadline) {
        Session asker = Objects.requireNonNull(session);
        asker.permissions.check(
                port.core.names.ofUntoldSymbols(),
                deadline.answerByNs(),
                () -> {
                    tellNewListings();
                    port.sessions.listingComplete(link, request);
                },
                cause -> asker.reject(request, cause, null));
    }

    @Override
    public long responsiveForNs() {
        return Presence.RESPONSIVE_NS - silenceNs();
    }

    @Override
    public void onEnded(EndCause cause, String reason) {
        if (cause == EndCause.BAD_CURSOR) {
            port.core.rewindsOf(logonCursors).forEach(rewind -> port.sessions.cut(link, rewind));
        }
        close(codeOf(cause), reason);
    }

    private static CloseCode codeOf(EndCause cause) {
        return switch (cause) {
            case TOO_SLOW -> CloseCode.TOO_SLOW;
            case SUPERSEDED -> CloseCode.SUPERSEDED;
            case BAD_CURSOR -> CloseCode.BAD_CURSOR;
            case REVOKED -> CloseCode.BAD_KEY;
            case OUTDATED, UNAVAILABLE -> CloseCode.UNAVAILABLE;
        };
    }

    private void onLogon(Logon asked) {
        Login login = port.core.logins().findForSession(asked.key(), asked.session());
        if (port.earlyLogons.holds(link, arrival, asked.session() != 0)) {
            end();
        } else if (login == null) {
            refuseKey(asked.key());
        } else if (asked.session() != 0
                && leavesForWorker(SessionKey.of(login.firm().id(), asked.session()))) {
            end();
        } else {
            logOn(asked);
        }
    }

    /** Returns whether the session is another thread's. The link has then gone there with its logon, or is closed. */
    private boolean leavesForWorker(int key) {
        Placed placed = host.place(key, link, arrival);
        if (placed == Placed.HERE) {
            claimedKey = key;
        } else if (placed == Placed.TOO_OFTEN) {
            close(CloseCode.UNAVAILABLE, PoolThread.TOO_OFTEN);
        }
        return placed != Placed.HERE;
    }

    /** Returns whether a session has opened. */
    private boolean logOn(Logon logon) {
        Login login = port.core.logins().findForSession(logon.key(), logon.session());
        logonCursors = logon.cursors();
        String cursorProblem = Cursor.problem(logon.cursors(), port.shardCount);
        String bar = login == null ? null : login.barToSession(logon.session());
        if (login == null) {
            refuseKey(logon.key());
        } else if (bar != null) {
            close(CloseCode.BAD_KEY, bar);
        } else if (cursorProblem != null) {
            close(CloseCode.BAD_CURSOR, cursorProblem);
        } else if (moved == null && port.earlyLogons.isTooEarly(logon.session() != 0)) {
            close(CloseCode.UNAVAILABLE, "this gateway has yet to learn the instruments from the shards");
        } else if (!port.places.hasRoomFor(login.firm().id())) {
            close(CloseCode.UNAVAILABLE, "this gateway has all the sessions it can take");
        } else {
            this.logon = logon;
            host.forgetStranger(this);
            link.setOwner(login.firm().id());
            session = port.core.open(login, logon.session(), logon.cursors(), this);
            port.places.take(login.firm().id());
            sender = session;
            session.nameProgram(logon.programName());
            session.tenure.begin(logon.claim());
            if (logon.listingDigest() == 0 && moved == null && !port.core.directory.hasListingsToTell()) {
                session.start.awaitListings();
            }
            if (session.start.isHeld()) {
                link = new HeldLink(link);
            } else {
                accept(session);
                sendHeartbeat();
            }
        }
        return session != null;
    }

    private void accept(Session opened) {
        opened.tenure.onAnswer();
        if (moved == null) {
            port.sessions.accept(link, port.core.wallMicros(), Objects.requireNonNull(logon), opened);
        } else {
            onListed(port.core.instruments().all());
        }
    }

    private void refuseKey(String key) {
        if (port.core.isSurelyBad(key)) {
            close(CloseCode.BAD_KEY, Logins.NO_SUCH_KEY);
        } else {
            close(CloseCode.UNAVAILABLE, Logins.OUT_OF_TOUCH);
        }
    }
}
