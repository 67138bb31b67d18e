package halyard.check;

/** What the venue promises its clients. */
public enum Promise {
    DURABLE("Acked actions survive"),
    ORDERED("One gap-free sequence, seen in order"),
    IDEMPOTENT("A resubmitted ID gets its first outcome"),
    FENCED("No fill from a fenced epoch"),
    ANSWERED("Every attempt gets a timely, true answer"),
    RIGHT("Every outcome follows the matching rules");

    private final String wording;

    Promise(String wording) {
        this.wording = wording;
    }

    @Override
    public String toString() {
        return (ordinal() + 1) + ". " + wording;
    }
}
