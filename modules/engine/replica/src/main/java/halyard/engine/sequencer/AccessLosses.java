package halyard.engine.sequencer;

import halyard.orders.Control;
import halyard.orders.DirectoryChange;
import halyard.orders.DirectoryMark;
import halyard.orders.Revocation;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;

/** Only gateways see keys, so the primary judges whether a gateway knew enough when it let a firm's request in. */
public final class AccessLosses {
    private final Int2ObjectHashMap<DirectoryMark> lastByFirm = new Int2ObjectHashMap<>();

    /** Takes {@link DirectoryMark#lastLossesIn}, before the command that made a change is answered. */
    public void set(Map<Integer, DirectoryMark> latest) {
        lastByFirm.clear();
        lastByFirm.putAll(latest);
    }

    /** A key that is added again changes its role. */
    static boolean mayFollowFrom(Control control) {
        return control instanceof Revocation
                || (control instanceof DirectoryChange change
                        && (change.edit() instanceof DirectoryChange.RemoveKey
                                || change.edit() instanceof DirectoryChange.Withdraw
                                || change.edit() instanceof DirectoryChange.AddKey));
    }

    boolean areKnownAt(DirectoryMark heeded, int firm) {
        return lastByFirm.isEmpty()
                || (heeded.reaches(lastByFirm.getOrDefault(firm, DirectoryMark.START))
                        && heeded.reaches(lastByFirm.getOrDefault(DirectoryMark.ANY_FIRM, DirectoryMark.START)));
    }
}
