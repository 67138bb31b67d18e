package halyard.dialects.web;

import halyard.load.dialect.Answers;
import halyard.load.dialect.Conversation;

/** Offers {@code halyard load --via http}. */
public final class HttpDialect extends WebDialect {
    @Override
    public String name() {
        return "http";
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
