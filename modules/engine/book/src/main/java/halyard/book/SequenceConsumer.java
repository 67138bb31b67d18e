package halyard.book;

/** Takes an instrument's last sequence number. */
@FunctionalInterface
public interface SequenceConsumer {
    void accept(int instrument, long sequence);
}
