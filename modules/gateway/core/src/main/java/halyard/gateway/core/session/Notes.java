package halyard.gateway.core.session;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Definitions;
import halyard.orders.Setting;
import halyard.venue.Firm;
import java.util.List;
import java.util.stream.Stream;

/** Makes what gateways {@linkplain Session#keep keep} in a journal: cancels of nothing, whose other ID is their text. */
public final class Notes {
    /** Every note is written here, whoever owns it. */
    public static final int ACCOUNT = Integer.MAX_VALUE;

    static final String KEPT_IDS = "on account " + ACCOUNT + ", IDs that begin with ~ are the venue's";

    private static final String STEM = "~fix.";

    private Notes() {}

    public static Action of(int account, int instrument, String id, String text) {
        var action = new Action();
        action.kind = ActionKind.CANCEL;
        action.account = account;
        action.instrument = instrument;
        action.clientId.setText(id);
        action.refId.setText(text);
        return action;
    }

    /** Where a firm's notes may be besides {@link #ACCOUNT}: earlier releases used its first while that one had an owner. */
    public static List<Integer> formerAccounts(Definitions journal, Firm firm) {
        if (journal.directory().accounts().stream().noneMatch(range -> range.last() == ACCOUNT)) {
            return List.of();
        }
        Stream<Integer> journaled = journal.directory().accounts().stream()
                .filter(range -> range.firm() == firm.id())
                .map(Setting.Accounts::first);
        return Stream.concat(journaled, Stream.of(firm.firstAccount()))
                .filter(account -> account != ACCOUNT)
                .distinct()
                .toList();
    }

    /** A mark's ID is this and its number. */
    public static String stemOfMarks(Firm firm, boolean dropCopy, int session) {
        return STEM + firm.id() + (dropCopy ? ".c" : ".") + session + ".";
    }

    /** A claim says whose a session number is: a name's, or with the number as the owner, its own. */
    public static String idOfClaim(Firm firm, int number) {
        return STEM + firm.id() + ".n" + number;
    }

    public static String textOfClaim(String owner) {
        return "~n." + owner;
    }

    public static String refusalOf(int number) {
        return "session " + number + " was given to a name over FIX; use that name, or another number";
    }

    /** Whether a client's action could forge or read a note, or be cancelled by one. */
    public static boolean areTouchedBy(Action action) {
        return action.account == ACCOUNT
                && (action.clientId.toString().startsWith("~")
                        || (action.hasRef() && action.refId.toString().startsWith(STEM)));
    }
}
