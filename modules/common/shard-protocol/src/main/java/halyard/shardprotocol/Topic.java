package halyard.shardprotocol;

import halyard.orders.SessionKey;

/**
 * What a gateway can ask a replica for, as one int. A session's topic is its key. A firm's is the key of its session 0,
 * and takes in all of its sessions.
 */
public final class Topic {
    public static final int EVERYTHING = 0;

    private Topic() {}

    public static boolean isWiderThanASession(int topic) {
        return topic <= 0 || SessionKey.number(topic) == 0;
    }

    public static int ofInstrument(int instrument) {
        return -instrument;
    }
}
