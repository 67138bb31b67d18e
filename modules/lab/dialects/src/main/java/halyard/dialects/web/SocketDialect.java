package halyard.dialects.web;

import halyard.dialects.TextDialect;
import halyard.load.dialect.Answers;
import halyard.load.dialect.Conversation;
import halyard.venue.Service;

/** Offers {@code halyard load --via websocket}. */
public final class SocketDialect extends TextDialect {
    @Override
    public String name() {
        return "websocket";
    }

    @Override
    public Service service() {
        return Service.HTTP;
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
