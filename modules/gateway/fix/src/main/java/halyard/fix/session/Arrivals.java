package halyard.fix.session;

import halyard.fix.wire.Message;
import halyard.gateway.base.Deadline;
import halyard.gateway.session.SocketQueue;
import halyard.runtime.ChannelLoop;
import halyard.runtime.InputClock;

/** Dates one connection's messages, by its socket and by its client's clock. */
public final class Arrivals {
    public final SenderClock senderClock;

    private final ChannelLoop loop;
    private final InputClock inputClock;
    private final SocketQueue queue = SocketQueue.ofText();
    private long heldSinceNs = Long.MAX_VALUE;

    public Arrivals(ChannelLoop loop, InputClock inputClock) {
        this.loop = loop;
        this.inputClock = inputClock;
        senderClock = new SenderClock(loop);
    }

    /** Call it after each read, with whether whole messages may have been left for later. */
    public void onRead(boolean leftSome) {
        heldSinceNs = leftSome ? inputSinceNs() : Long.MAX_VALUE;
    }

    /** What is being read now came no earlier than this. */
    public long inputSinceNs() {
        return Math.min(heldSinceNs, inputClock.sinceNs());
    }

    /** For the message that is being read now. */
    public Deadline newDeadline(Message message) {
        boolean isShed = queue.sheds(inputClock.sinceNs(), loop.awakeNs());
        var deadline = new Deadline().stamp(inputSinceNs(), loop.recentNanoTime(), isShed);
        return deadline.expireAt(Math.min(deadline.expiresNs(), senderClock.expiryNs(message)));
    }

    /** For a message from before the Logon. The gateway asked for it, and the next logon would only ask again. */
    public void excuseResend() {
        queue.excuseUpTo(loop.awakeNs());
    }

    /** For an order that has just been shed. One that was sent a moment ago shows that the queue is short. */
    public boolean isOverrun(Message order) {
        long expiryNs = senderClock.expiryNs(order);
        boolean isFresh = expiryNs != Long.MAX_VALUE && expiryNs > loop.nanoTime();
        return !isFresh && queue.isOverrun(loop.awakeNs());
    }
}
