package halyard.orders;

/**
 * One market control of an operator's command, from {@link FeatureLevel#IDENTIFIED_CALLS}. Its event is that of its control. One that the
 * shard has passed changes nothing and is its own event, so a command that is in doubt can be sent again whole.
 *
 * @param command drawn at random
 * @param index counts the command's controls for one shard
 */
public record CommandStep(long command, int index, MarketControl control) implements Control {
    public static final int MAX_ENCODED_LENGTH = MarketControl.MAX_ENCODED_LENGTH + 16;
}
