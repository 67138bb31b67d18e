package halyard.load;

import halyard.orders.Site;
import halyard.venue.Firm;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The run's sessions, numbered from 0, and which of them sends each row. */
final class Seats {
    private final List<Firm> firms;
    private final int[] firstAccounts;
    private final int sites;
    private final int perSite;

    Seats(LoadSettings settings) {
        firms = settings.venue.firms().stream()
                .sorted(Comparator.comparingInt(Firm::firstAccount))
                .toList();
        firstAccounts = firms.stream().mapToInt(Firm::firstAccount).toArray();
        sites = settings.oneAtATime ? 1 : Site.COUNT;
        perSite = settings.oneAtATime ? 1 : settings.sessionsPerSite;
    }

    int count() {
        return firms.size() * perFirm();
    }

    int perFirm() {
        return sites * perSite;
    }

    Firm firmOf(int seat) {
        return firms.get(seat / perSite % firms.size());
    }

    /** A site's seats are consecutive, so dealing them out gives every thread a share of the busy sites. */
    Site siteOf(int seat) {
        return Site.at(seat / perSite / firms.size());
    }

    /** Among the seats of its firm, from 0. */
    int numberOf(int seat) {
        return siteOf(seat).ordinal() * perSite + seat % perSite;
    }

    /** Returns -1 if no firm has the account. */
    int seatOf(int account, Site site) {
        int found = Arrays.binarySearch(firstAccounts, account);
        int firm = found >= 0 ? found : -found - 2;
        if (firm < 0 || !firms.get(firm).owns(account)) {
            return -1;
        }
        int hash = (int) ((account * 0x9E3779B97F4A7C15L) >>> 33);
        int siteIndex = sites == 1 ? 0 : site.ordinal();
        return (siteIndex * firms.size() + firm) * perSite + hash % perSite;
    }
}
