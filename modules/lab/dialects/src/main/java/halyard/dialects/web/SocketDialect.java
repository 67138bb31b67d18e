package halyard.dialects.web;

import halyard.load.dialect.Answers;
import halyard.load.dialect.Conversation;

/** Offers {@code halyard load --via websocket}. */
public final class SocketDialect extends WebDialect {
    @Override
    public String name() {
        return "websocket";
    }

    @Override
    public boolean hasStreams() {
        return true;
    }

    @Override
    public Conversation open(Logon logon, Answers answers) {
        return new SocketConversation(logon, answers, listingOf(logon.venue()));
    }
}
