package halyard.venue;

import halyard.orders.DirectoryChange;
import halyard.orders.Revocation;
import halyard.orders.Setting;
import java.util.function.IntFunction;

/** A change to the directory in words, as the commands print it and the journal tool exports it. */
public record EditText(String kind, String subject, String detail) {
    public static EditText of(Revocation revocation) {
        return new EditText("key_revoked", "", "key=" + revocation);
    }

    public static EditText of(DirectoryChange.Edit edit, IntFunction<String> firmNames) {
        if (edit instanceof DirectoryChange.Grant grant) {
            Setting.Accounts given = grant.accounts();
            return new EditText("accounts_granted", given.name(), "accounts=" + given.first() + "-" + given.last());
        }
        if (edit instanceof DirectoryChange.Withdraw lost) {
            return new EditText("accounts_withdrawn", firmNames.apply(lost.firm()), "accounts=" + lost.accounts());
        }
        if (edit instanceof DirectoryChange.AddKey key) {
            return new EditText(
                    "key_added",
                    firmNames.apply(key.firm()),
                    "key=" + Revocation.of(key.digest()) + " role=" + key.role());
        }
        if (edit instanceof DirectoryChange.RemoveKey key) {
            return new EditText("key_removed", firmNames.apply(key.firm()), "key=" + Revocation.of(key.digest()));
        }
        if (edit instanceof DirectoryChange.Listed listed) {
            Setting.Listing terms = listed.listing();
            return new EditText(
                    listed.onlyReserved() ? "reserved" : "listed",
                    terms.symbol(),
                    "tick=" + terms.tick() + " lot=" + terms.lot());
        }
        return new EditText("directory_complete", "", "era=" + ((DirectoryChange.Complete) edit).era());
    }
}
