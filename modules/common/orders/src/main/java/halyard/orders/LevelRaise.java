package halyard.orders;

/** An operator's word that every node knows a {@link FeatureLevel}, which holds from the next entry on. */
public record LevelRaise(int level) implements Setting.Definition {
    @Override
    public int subject() {
        return 0;
    }
}
