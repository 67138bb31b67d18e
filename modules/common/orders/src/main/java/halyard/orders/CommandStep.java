package halyard.orders;

/**
 * One market control of an operator's command, from {@link FeatureLevel#IDENTIFIED_CALLS}. Its event is that of its control. One that the
 * shard has passed changes nothing and is its own event, so a command that is in doubt can be sent again whole.
 *
 * @param command drawn at random
 * @param index counts the command's controls for one shard
 * @param fingerprint the same in each run of a call or an uncross, or {@link #NO_FINGERPRINT}. An instrument obeys only one of those runs,
 *     until a {@link MarketControl.FinishCommand} says that one has succeeded.
 */
public record CommandStep(long command, int index, long fingerprint, MarketControl control) implements Control {
    public static final int MAX_ENCODED_LENGTH = MarketControl.MAX_ENCODED_LENGTH + 16;
    public static final long NO_FINGERPRINT = 0;

    public CommandStep(long command, int index, MarketControl control) {
        this(command, index, NO_FINGERPRINT, control);
    }

    public CommandStep {
        if (fingerprint != NO_FINGERPRINT
                && !(control instanceof MarketControl.StartCall || control instanceof MarketControl.Uncross)) {
            throw new IllegalArgumentException("only a call or an uncross has a fingerprint");
        }
    }
}
