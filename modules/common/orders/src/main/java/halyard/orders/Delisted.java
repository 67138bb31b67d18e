package halyard.orders;

/** What a {@link MarketControl.Delist} leaves among its shard's definitions, so that gateways know. It is never an entry. */
public record Delisted(int instrument) implements Setting.Definition {
    @Override
    public int subject() {
        return instrument;
    }
}
