package halyard.dialects.fix;

import halyard.load.dialect.Answers;
import halyard.load.dialect.Conversation;
import halyard.load.dialect.Dialect;
import halyard.venue.Service;

/** {@code halyard load --via fix}. Like a stock initiator it gives no cursors, so a run tests the venue's marks. */
public final class FixDialect implements Dialect {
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
        var conversation = new FixConversation(logon, answers);
        logon.loop().sockets().dialAsClient(logon.address(), conversation::attach, answers::broken);
        return conversation;
    }
}
