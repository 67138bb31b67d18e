package halyard.check;

import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.runtime.Address;
import halyard.runtime.ForwardingLoop;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;

/** One client's view of its loop. It differs only in that the links it opens are recorded. */
record RecordedLoop(Loop loop, Recorder recorder, int client) implements ForwardingLoop, CallerNotes {
    @Override
    public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
        return new RecordedLink(recorder, client, handler, tap -> loop.connect(address, maxFrameLength, tap));
    }

    @Override
    public void onSubmitted(Action action, boolean newId, long ageNs) {
        recorder.onSubmitted(client, action, newId, ageNs);
    }

    @Override
    public void onAnswered(int account, int instrument, ClientId id, boolean unknown) {
        recorder.onAnswered(client, account, instrument, id, unknown);
    }
}
