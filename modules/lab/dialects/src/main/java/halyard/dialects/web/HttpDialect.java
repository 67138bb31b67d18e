package halyard.dialects.web;

import halyard.dialects.TextDialect;
import halyard.load.dialect.Answers;
import halyard.load.dialect.Conversation;
import halyard.venue.Service;

/** Offers {@code halyard load --via http}. */
public final class HttpDialect extends TextDialect {
    @Override
    public String name() {
        return "http";
    }

    @Override
    public Service service() {
        return Service.HTTP;
    }

    @Override
    public boolean hasStreams() {
        return false;
    }

    @Override
    public Conversation open(Logon logon, Answers answers) {
        return new HttpConversation(logon, answers, listingOf(logon.venue()));
    }
}
