package halyard.check;

import halyard.orders.Action;

/** One submission of an action. Its action's {@code session} is the session's number within its firm. */
final class Attempt {
    final Action action = new Action();
    long request;
    long sentAt;
    int lane;
    /** Whether a reject or an invalid said that it was not sequenced. */
    boolean refused;

    ScopedId id() {
        return new ScopedId(action.account, action.instrument, action.clientId);
    }

    void code(Coder coder) {
        coder.action(action);
        sentAt = coder.number(sentAt);
        refused = coder.flag(refused);
    }
}
