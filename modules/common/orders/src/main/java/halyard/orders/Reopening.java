package halyard.orders;

/** An operator lets a shard take orders again. It names the {@link HistoryCut} that barred them, so it can't open a later one. */
public record Reopening(int era) implements Setting.Definition {
    @Override
    public int subject() {
        return 0;
    }
}
