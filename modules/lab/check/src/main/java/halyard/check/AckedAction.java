package halyard.check;

import java.util.ArrayList;
import java.util.List;

/**
 * An ack, joined with what the record knows of its ID.
 *
 * @param candidates the different attempts that it may be for
 * @param sentHere whether it is certainly for one of them, and not for someone else's use of the ID
 * @param reserved whether an acked cancel named the ID at an earlier sequence number
 */
record AckedAction(SeenAck ack, List<Terms> candidates, boolean sentHere, boolean reserved) {
    void write(Coder out) {
        ack.code(out);
        out.integer(candidates.size());
        candidates.forEach(terms -> terms.write(out));
        out.flag(sentHere);
        out.flag(reserved);
    }

    static AckedAction read(Coder.Reading coder) {
        var ack = new SeenAck();
        ack.code(coder);
        int count = coder.in().readVarInt();
        var candidates = new ArrayList<Terms>(count);
        for (int i = 0; i < count; i++) {
            candidates.add(Terms.read(coder));
        }
        return new AckedAction(ack, candidates, coder.flag(false), coder.flag(false));
    }
}
