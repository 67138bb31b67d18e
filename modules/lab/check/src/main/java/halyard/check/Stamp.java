package halyard.check;

/** Where an action stands in the venue's history. Every message about the action must carry the same. */
final class Stamp {
    int instrument;
    long sequence;
    long position;
    int epoch;
    long timeMicros;

    void set(int instrument, long sequence, long position, int epoch, long timeMicros) {
        this.instrument = Wire.instrument(instrument);
        this.sequence = sequence;
        this.position = position;
        this.epoch = epoch;
        this.timeMicros = timeMicros;
    }

    void code(Coder coder) {
        instrument = coder.integer(instrument);
        sequence = coder.number(sequence);
        position = coder.number(position);
        epoch = coder.integer(epoch);
        timeMicros = coder.number(timeMicros);
    }

    boolean sameAs(Stamp other) {
        return sequence == other.sequence
                && position == other.position
                && epoch == other.epoch
                && timeMicros == other.timeMicros;
    }

    @Override
    public String toString() {
        return "instrument " + instrument + " sequence " + sequence + " (epoch " + epoch + ", position " + position
                + ", time " + timeMicros + ")";
    }
}
