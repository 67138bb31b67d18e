package halyard.venue;

import halyard.orders.Definitions;
import halyard.orders.Setting;
import halyard.orders.Sharding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** A venue file's instruments and firms, held against what the journals define. The file may add, but never change. */
public record Seed(Venue venue) {
    /**
     * Throws {@link InvalidVenueException}, with the line, if the file contradicts a shard. To leave something out is no
     * contradiction: it stays as the journal has it.
     */
    public void requireAgreesWith(Definitions journal) {
        venue.instruments().forEach(instrument -> requireAgrees(instrument, journal));
        for (int i = 0; i < venue.firms().size(); i++) {
            requireAgrees(venue.firms().get(i), new Spot("firm", i + 1, ""), journal);
        }
    }

    /** The firms' accounts that a shard lacks. */
    public List<Setting.Accounts> accountsMissingFrom(Definitions journal) {
        return venue.firms().stream()
                .map(Firm::toAccounts)
                .filter(range -> !journal.covers(range))
                .toList();
    }

    /** For each firm whose accounts differ from those that the shard last heard of from the gateway. */
    public List<Setting.Access> changesMissingFrom(Definitions journal, String gateway) {
        return venue.firms().stream()
                .flatMap(firm -> Stream.ofNullable(journal.access().changeTo(firm.toAccounts(), gateway)))
                .toList();
    }

    /** The instruments that a shard lacks, and then its {@link Setting.Seeded} if that is due. */
    public List<Setting.Definition> listingsMissingFrom(Definitions journal, int shard) {
        var missing = new ArrayList<Setting.Definition>();
        instrumentsOf(shard)
                .filter(instrument -> journal.listingOf(instrument.id()) == null)
                .forEach(instrument -> missing.add(instrument.toListing()));
        if (journal.firstInstrument() == 0) {
            // Notes from before the seed are on the file's lowest instrument, or else on the lowest that was listed.
            OptionalInt inFile = instrumentsOf(shard).mapToInt(Instrument::id).min();
            int listed =
                    journal.listings().stream().mapToInt(Setting::subject).min().orElse(0);
            int first = journal.isSeeded() && listed != 0 ? listed : inFile.orElse(listed);
            if (first != 0 || !journal.isSeeded()) {
                missing.add(new Setting.Seeded(first));
            }
        }
        return missing;
    }

    /** A shard's instruments by ID: the journal's, and those that the file has yet to give it. Throws if they disagree. */
    public List<Instrument> instrumentsWith(Definitions journal, int shard) {
        requireAgreesWith(journal);
        return Stream.concat(
                        journal.listings().stream().map(Instrument::of),
                        instrumentsOf(shard).filter(instrument -> journal.listingOf(instrument.id()) == null))
                .sorted(Comparator.comparingInt(Instrument::id))
                .toList();
    }

    private Stream<Instrument> instrumentsOf(int shard) {
        return venue.instruments().stream()
                .filter(instrument -> Sharding.shardOf(instrument.id(), venue.shardCount()) == shard);
    }

    private void requireAgrees(Instrument instrument, Definitions journal) {
        Setting.Listing sameId = journal.listingOf(instrument.id());
        if (sameId != null && !sameId.equals(instrument.toListing())) {
            Instrument listed = Instrument.of(sameId);
            requireSame(instrument, "symbol", instrument.symbol(), listed.symbol());
            requireSame(instrument, "tick", instrument.tick(), listed.tick());
            requireSame(instrument, "lot", instrument.lot(), listed.lot());
        }
        Setting.Listing sameSymbol = journal.listingOf(instrument.symbol());
        if (sameSymbol != null && sameSymbol.instrument() != instrument.id()) {
            String cause = "%s is instrument %d here, but %d in the journal; a listing is for good"
                    .formatted(instrument.symbol(), instrument.id(), sameSymbol.instrument());
            throw venue.source().problem(instrument, "id", cause);
        }
    }

    private void requireSame(Instrument instrument, String key, Object here, Object journaled) {
        if (!here.equals(journaled)) {
            String cause = "instrument %d has the %s %s here, but %s in the journal; a listing is for good"
                    .formatted(instrument.id(), key, here, journaled);
            throw venue.source().problem(instrument, key, cause);
        }
    }

    private void requireAgrees(Firm firm, Spot spot, Definitions journal) {
        Setting.Accounts rival = journal.rivalOf(firm.toAccounts());
        if (rival == null) {
            return;
        }
        if (rival.firm() == firm.id() || rival.name().equals(firm.name())) {
            String cause = "firm %d is %s here, but the journal has firm %d as %s; a firm keeps its id and name"
                    .formatted(firm.id(), firm.name(), rival.firm(), rival.name());
            throw venue.source().problem(spot.atKey(rival.firm() == firm.id() ? "name" : "id"), cause);
        }
        int account = Math.max(firm.firstAccount(), rival.first());
        String cause = "account %d is %s's here, but %s's in the journal; an account never passes to another firm"
                .formatted(account, firm.name(), rival.name());
        String key = account == firm.firstAccount() ? "first_account" : "last_account";
        throw venue.source().problem(spot.atKey(key), cause);
    }
}
