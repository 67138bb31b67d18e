package halyard.gateway.binary;

import halyard.venue.Instrument;
import java.util.BitSet;
import java.util.List;

/** A client that has logged on and only wants the feed, on its way to another thread. */
final class Subscriber {
    final Logon logon;
    private final List<Instrument> told;

    Subscriber(Logon logon, List<Instrument> told) {
        this.logon = logon;
        this.told = told;
    }

    /** Those that it was not told of before it moved. */
    List<Instrument> newAmong(List<Instrument> listed) {
        var known = new BitSet();
        told.forEach(instrument -> known.set(instrument.id()));
        return listed.stream().filter(instrument -> !known.get(instrument.id())).toList();
    }
}
