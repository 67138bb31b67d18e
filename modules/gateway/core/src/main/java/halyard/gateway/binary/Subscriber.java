package halyard.gateway.binary;

import halyard.venue.Instrument;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A client that has logged on and only wants the feed, on its way to another thread. */
public final class Subscriber {
    final RequestReader.Logon logon;
    private final List<Instrument> told;

    Subscriber(RequestReader.Logon logon, List<Instrument> told) {
        this.logon = logon;
        this.told = told;
    }

    /** Those that it was not told of before it moved. */
    List<Instrument> newAmong(List<Instrument> listed) {
        Set<Integer> known = told.stream().map(Instrument::id).collect(Collectors.toSet());
        return listed.stream()
                .filter(instrument -> !known.contains(instrument.id()))
                .toList();
    }
}
