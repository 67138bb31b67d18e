package halyard.load;

import halyard.orders.Site;
import halyard.venue.Firm;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * The run's sessions, numbered from 0, and which of them sends each row. If only some instruments are recorded, each firm
 * has a witness in each site for those, and the witnesses' seats come last.
 */
final class Seats {
    private final List<Firm> firms;
    private final int[] firstAccounts;
    private final int firstSite;
    private final int sites;
    private final int perSite;
    private final SessionShares shares;
    private final int firstWitness;
    private final boolean recordsAll;
    private final BitSet witnessed = new BitSet();

    Seats(LoadSettings settings) {
        firms = settings.venue.firms().stream()
                .sorted(Comparator.comparingInt(Firm::firstAccount))
                .toList();
        firstAccounts = firms.stream().mapToInt(Firm::firstAccount).toArray();
        boolean single = settings.oneAtATime || settings.oneSessionPerFirm;
        Site only = settings.part.site();
        firstSite = only == null ? 0 : only.ordinal();
        sites = single || only != null ? 1 : Site.COUNT;
        perSite = single ? 1 : settings.sessionsPerSite;
        shares = new SessionShares(perSite, settings.skew);
        firstWitness = firms.size() * sites * perSite;
        recordsAll = settings.recordedInstruments == null;
        if (settings.recordedInstruments != null) {
            settings.recordedInstruments.forEach(witnessed::set);
        }
    }

    int count() {
        return firms.size() * perFirm();
    }

    int perFirm() {
        return sites * (perSite + (witnessed.isEmpty() ? 0 : 1));
    }

    Firm firmOf(int seat) {
        return firms.get(groupOf(seat) % firms.size());
    }

    /** A site's seats are consecutive, so dealing them out gives every thread a share of the busy sites. */
    Site siteOf(int seat) {
        return Site.at(firstSite + groupOf(seat) / firms.size());
    }

    /** Among the seats of its firm, from 0. */
    int numberOf(int seat) {
        int site = siteOf(seat).ordinal() - firstSite;
        return seat < firstWitness ? site * perSite + seat % perSite : sites * perSite + site;
    }

    boolean isRecorded(int seat) {
        return recordsAll || seat >= firstWitness;
    }

    /** Returns -1 if no firm has the account. */
    int seatOf(int account, Site site, int instrument) {
        // Firms take turns at random, so a search that branches would mostly be mispredicted.
        int firm = 0;
        for (int left = firstAccounts.length; left > 1; left -= left / 2) {
            firm += left / 2 & ~((account - firstAccounts[firm + left / 2]) >> (Integer.SIZE - 1));
        }
        if (!firms.get(firm).owns(account)) {
            return -1;
        }
        int group = (sites == 1 ? 0 : site.ordinal()) * firms.size() + firm;
        return witnessed.get(instrument) ? firstWitness + group : group * perSite + shares.sessionOf(account);
    }

    /** A group is one firm's seats in one site. */
    private int groupOf(int seat) {
        return seat < firstWitness ? seat / perSite : seat - firstWitness;
    }
}
