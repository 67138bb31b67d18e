package halyard.gateway.core;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.venue.Firm;
import halyard.venue.Venue;
import org.jspecify.annotations.Nullable;

/** Makes what gateways {@linkplain Session#keep keep} in a journal: cancels of nothing, whose other ID is their text. */
public final class Notes {
    private Notes() {}

    /** A cancel that lacks only its two IDs. */
    public static Action blank(Venue venue, Firm firm, int instrument) {
        var action = new Action();
        action.kind = ActionKind.CANCEL;
        action.instrument = instrument;
        // An account that is nobody's keeps the notes out of every client's reach.
        boolean taken = venue.firms().stream().anyMatch(any -> any.owns(Integer.MAX_VALUE));
        action.account = taken ? firm.firstAccount() : Integer.MAX_VALUE;
        return action;
    }

    /**
     * Says whose a session number is: a name's, or with the number as the owner, its own. It goes on the first shard that
     * was seeded with an instrument, and is null until that is known.
     */
    public static @Nullable Action claim(GatewayCore core, Venue venue, Firm firm, int number, String owner) {
        for (int shard = 0;
                shard < venue.shardCount() && core.definitionsOf(shard).isSeeded();
                shard++) {
            int instrument = core.definitionsOf(shard).firstInstrument();
            if (instrument != 0) {
                Action note = blank(venue, firm, instrument);
                note.clientId.setText("~fix." + firm.id() + ".n" + number);
                note.refId.setText(textOfClaim(owner));
                return note;
            }
        }
        return null;
    }

    public static String textOfClaim(String owner) {
        return "~n." + owner;
    }

    public static String refusalOf(int number) {
        return "session " + number + " was given to a name over FIX; use that name, or another number";
    }
}
