package halyard.venue;

import halyard.orders.AccountRanges;
import halyard.orders.Catalogue;
import halyard.orders.Definitions;
import halyard.orders.Directory;
import halyard.orders.Setting;
import halyard.orders.Sharding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A venue file's instruments and firms, held against what the journals define. The file may add, but never change. */
public record Seed(Venue venue) {
    /**
     * Throws {@link InvalidVenueException}, with the line, if the file contradicts a journal. To leave something out is no
     * contradiction.
     */
    public void requireAgreesWith(Catalogue journal) {
        venue.instruments().forEach(instrument -> requireAgrees(instrument, journal));
        for (int i = 0; i < venue.firms().size(); i++) {
            Firm firm = venue.firms().get(i);
            for (AccountRanges.Range range : firm.accounts().ranges()) {
                requireAgrees(firm, range, new Spot("firm", i + 1, ""), journal);
            }
        }
    }

    /** What a shard lacks of a directory that is final somewhere: its changes, and then the listings that trade there. */
    public List<Setting> missingFrom(Definitions journal, int shard, Directory directory) {
        if (!directory.isInForce() || !directory.beginsWith(journal.directory())) {
            return List.of();
        }
        var missing = new ArrayList<Setting>(
                directory.changesAfter(journal.directory().number()));
        Stream.<Setting.Definition>concat(
                        directory.listingsOn(shard), Stream.of(new Setting.Seeded(firstInstrument(directory, shard))))
                .filter(journal::admits)
                .forEach(missing::add);
        return missing;
    }

    /** Release 0.1.0 kept its notes on the file's lowest instrument, or else on the lowest that was listed. */
    private int firstInstrument(Directory directory, int shard) {
        int lowest =
                directory.listingsOn(shard).mapToInt(Setting::subject).min().orElse(0);
        return instrumentsOf(shard)
                .mapToInt(Instrument::id)
                .filter(id -> directory.listingOf(id) != null)
                .min()
                .orElse(lowest);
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

    private void requireAgrees(Instrument instrument, Catalogue journal) {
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

    private void requireAgrees(Firm firm, AccountRanges.Range range, Spot spot, Catalogue journal) {
        Setting.Accounts rival = journal.rivalOf(firm.toAccounts(range));
        if (rival == null) {
            return;
        }
        if (rival.firm() == firm.id() || rival.name().equals(firm.name())) {
            String cause = "firm %d is %s here, but the journal has firm %d as %s; a firm keeps its id and name"
                    .formatted(firm.id(), firm.name(), rival.firm(), rival.name());
            throw venue.source().problem(spot.atKey(rival.firm() == firm.id() ? "name" : "id"), cause);
        }
        int account = Math.max(range.first(), rival.first());
        String cause = "account %d is %s's here, but %s's in the journal; an account never passes to another firm"
                .formatted(account, firm.name(), rival.name());
        String key = account == range.first() ? "first_account" : "last_account";
        throw venue.source().problem(spot.atKey(key), cause);
    }
}
