package halyard.engine.sequencer;

/**
 * A mass cancel, and what its session sent behind it before the gateway had seen it sequenced. If it is refused, so are
 * they. The gateway can then send it again, and it still covers no order that was sent after it.
 */
public final class Convoy {
    boolean isRefused;
}
