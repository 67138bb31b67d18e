package halyard.flow;

import halyard.venue.Firm;
import halyard.venue.Instrument;
import halyard.venue.Venue;
import java.util.List;
import java.util.stream.IntStream;

/** The instruments and accounts that a flow may use. */
public record FlowScope(List<Instrument> instruments, int firstAccount, int lastAccount) {
    /** The default venue: I0001 to I2400, and accounts 1 to 1,800,000. */
    public static final FlowScope DEFAULT = new FlowScope(
            IntStream.rangeClosed(1, 2400)
                    .mapToObj(id -> new Instrument(
                            id, "I" + Integer.toString(10_000 + id).substring(1)))
                    .toList(),
            1,
            1_800_000);

    public FlowScope {
        instruments = List.copyOf(instruments);
        if (instruments.isEmpty() || firstAccount < 1 || lastAccount < firstAccount) {
            throw new IllegalArgumentException("a flow needs at least one instrument and one account");
        }
    }

    /** A venue's instruments, and the accounts from its firms' lowest to their highest. */
    public static FlowScope of(Venue venue) {
        return new FlowScope(
                venue.instruments(),
                venue.firms().stream().mapToInt(Firm::firstAccount).min().orElse(0),
                venue.firms().stream().mapToInt(Firm::lastAccount).max().orElse(0));
    }

    public FlowScope withInstruments(List<Instrument> others) {
        return new FlowScope(others, firstAccount, lastAccount);
    }

    /** The symbols, indexed by instrument ID. */
    public String[] symbols() {
        String[] symbols =
                new String[instruments.stream().mapToInt(Instrument::id).max().orElseThrow() + 1];
        instruments.forEach(instrument -> symbols[instrument.id()] = instrument.symbol());
        return symbols;
    }
}
