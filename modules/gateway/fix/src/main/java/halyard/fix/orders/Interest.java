package halyard.fix.orders;

import halyard.fix.wire.Fields;
import halyard.fix.wire.Message;
import halyard.fix.wire.Tag;

/** A SubscriptionRequestType. The constants are in the order of its values. */
enum Interest {
    ONCE,
    CHANGES_TOO,
    NO_MORE;

    static Interest of(Message message) {
        return Fields.has(message, Tag.SUBSCRIPTION_REQUEST_TYPE)
                ? values()[Fields.oneOf(message, Tag.SUBSCRIPTION_REQUEST_TYPE, "012") - '0']
                : ONCE;
    }
}
