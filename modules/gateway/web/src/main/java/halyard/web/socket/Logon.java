package halyard.web.socket;

import halyard.gateway.reports.Cursor;
import halyard.gateway.session.Tenure;
import halyard.orders.Generation;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.web.json.BadRequest;
import halyard.web.json.Field;
import halyard.web.json.Fields;
import halyard.web.json.Requests;
import java.util.List;

/**
 * A WebSocket's first message.
 *
 * @param graceMs for cancel-on-disconnect, or 0
 */
record Logon(
        String key,
        int session,
        List<Cursor> cursors,
        boolean defersStart,
        boolean startsLate,
        boolean sameVenue,
        long graceMs,
        boolean wantsEarlier,
        Tenure.Claim claim,
        long generation,
        long programName) {
    /** Throws {@link BadRequest}. */
    static Logon read(Fields fields, long venueId) {
        if (!fields.text(Field.TYPE).equals("logon")) {
            throw new BadRequest("the first message must be a logon");
        }
        long generation = fields.number(Field.GENERATION, 1, Long.MAX_VALUE, Generation.NONE);
        var logon = new Logon(
                fields.text(Field.KEY),
                (int) fields.number(Field.SESSION, 0, SessionKey.MAX_NUMBER, 0),
                Requests.cursors(fields),
                fields.flag(Field.DEFERS_START, false),
                fields.flag(Field.STARTS_LATE, false),
                fields.number(Field.VENUE_ID, Long.MIN_VALUE, Long.MAX_VALUE, venueId) == venueId,
                fields.number(Field.CANCEL_ON_DISCONNECT_MS, Setting.Guard.MIN_GRACE_MS, Setting.Guard.MAX_GRACE_MS, 0),
                fields.number(Field.STARTED_MICROS, 0, Long.MAX_VALUE, 0) != 0,
                claimOf(fields, generation),
                generation,
                fields.number(Field.PROGRAM_NAME, 1, Long.MAX_VALUE, 0));
        fields.optional(Field.AGE_MICROS); // Earlier clients give one.
        fields.flag(Field.RESTATEMENTS, false); // They are always sent.
        fields.requireAllRead();
        if (logon.session == 0 && logon.graceMs != 0) {
            throw new BadRequest("session 0 has no orders to cancel on disconnect");
        }
        if (logon.session == 0 && logon.claim == Tenure.Claim.WANTS_OFFER) {
            throw new BadRequest("wants_generation needs a session");
        }
        return logon;
    }

    private static Tenure.Claim claimOf(Fields fields, long generation) {
        boolean shares = fields.flag(Field.SHARES_SESSION, false);
        boolean wantsOffer = fields.flag(Field.WANTS_GENERATION, false);
        if ((shares && wantsOffer) || ((shares || wantsOffer) && generation != Generation.NONE)) {
            throw new BadRequest("a logon has only one of generation, wants_generation and shares_session");
        }
        if (shares || wantsOffer) {
            return shares ? Tenure.Claim.SHARES : Tenure.Claim.WANTS_OFFER;
        }
        return generation == Generation.NONE ? Tenure.Claim.LEAVES_TO_GATEWAY : Tenure.Claim.BRINGS_OWN;
    }
}
