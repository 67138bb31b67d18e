package halyard.gateway.core.session;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Definitions;
import halyard.orders.Setting;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where releases before 0.3.0 kept FIX's marks and names: in cancels of nothing, whose other ID is their text. */
public final class FormerNotes {
    public static final int ACCOUNT = Integer.MAX_VALUE;

    static final String KEPT_IDS = "on account " + ACCOUNT + ", IDs that begin with ~ are the venue's";

    private static final String STEM = "~fix.";
    private static final String CLAIM = "~n.";

    private FormerNotes() {}

    /** What to {@linkplain Session#lookUp look up} for a note. */
    public static Action probe(int account, int instrument, String id) {
        var action = new Action();
        action.kind = ActionKind.CANCEL;
        action.account = account;
        action.instrument = instrument;
        action.clientId.setText(id);
        action.refId.setText(id);
        return action;
    }

    /** Where a firm's notes may be. Release 0.1.0 used its first account while {@link #ACCOUNT} had an owner. */
    public static List<Integer> accounts(Definitions journal, int firm) {
        boolean wasOwned = journal.directory().accounts().stream().anyMatch(range -> range.last() == ACCOUNT);
        Stream<Integer> firsts = journal.directory().accounts().stream()
                .filter(range -> wasOwned && range.firm() == firm)
                .map(Setting.Accounts::first);
        return Stream.concat(firsts, Stream.of(ACCOUNT)).distinct().toList();
    }

    /** A mark's ID is this and its number. */
    public static String stemOfMarks(int firm, boolean dropCopy, int session) {
        return STEM + firm + (dropCopy ? ".c" : ".") + session + ".";
    }

    static String idOfClaim(int firm, int number) {
        return STEM + firm + ".n" + number;
    }

    static @Nullable String ownerIn(@Nullable String claim) {
        return claim != null && claim.startsWith(CLAIM) ? claim.substring(CLAIM.length()) : claim;
    }

    /** Whether a client's action could forge or read a note, or be cancelled by one. */
    static boolean areTouchedBy(Action action) {
        return action.account == ACCOUNT
                && (action.clientId.toString().startsWith("~")
                        || (action.hasRef() && action.refId.toString().startsWith(STEM)));
    }
}
