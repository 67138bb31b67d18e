package halyard.dialects.fix;

import halyard.dialects.TextDialect;
import halyard.load.dialect.Answers;
import halyard.load.dialect.Conversation;
import halyard.venue.Service;

/** {@code halyard load --via fix}. Like a stock initiator it gives no cursors, so a run tests the venue's marks. */
public final class FixDialect extends TextDialect {
    @Override
    public String name() {
        return "fix";
    }

    @Override
    public Service service() {
        return Service.FIX;
    }

    @Override
    public boolean hasStreams() {
        return false;
    }

    @Override
    public Conversation open(Logon logon, Answers answers) {
        return new FixConversation(logon, answers, listingOf(logon.venue())).dial();
    }
}
