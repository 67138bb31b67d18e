package halyard.simulator;

import halyard.check.RecordWriter;
import halyard.client.Ack;
import halyard.client.ClientCore;
import halyard.client.ClientListener;
import halyard.client.ClientSettings;
import halyard.client.Disconnect;
import halyard.client.Failure;
import halyard.client.GatewayAddress;
import halyard.client.Subscription;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.Outcome;
import halyard.orders.Site;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A session on the real client library. All that it sends and sees goes into the venue's record. */
final class SimulatedClient implements ClientListener {
    /** What a submission ended in. */
    record Answer(long tag, int epoch, long sequence, Outcome outcome, int fillCount, boolean repeat) {}

    final Site site;

    private final FakeLoop loop;
    private final Long2ObjectHashMap<Answer> answers = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<Failure> failures = new Long2ObjectHashMap<>();
    private final ClientCore core;
    private long nextTag;

    SimulatedClient(FakeWorld world, RecordWriter record, ClientSettings settings) {
        site = settings.home();
        loop = world.newLoop("client-" + settings.session(), site.ordinal());
        core = new ClientCore(record.recorderFor(loop).clientLoop(), settings, this);
        loop.start(self -> core);
    }

    ClientCore core() {
        return core;
    }

    /** Returns the tag to ask {@link #answerTo} with. */
    long submit(Action action, boolean idWasUsed) {
        long tag = nextTag++;
        if (!(idWasUsed ? core.resubmit(action, tag) : core.submit(action, tag))) {
            throw new SimulationFailure("a client's window is full");
        }
        loop.wake();
        return tag;
    }

    void subscribe(Subscription subscription) {
        core.subscribe(subscription, update -> {});
        loop.wake();
    }

    @Nullable
    Answer answerTo(long tag) {
        return answers.get(tag);
    }

    @Nullable
    Failure failureOf(long tag) {
        return failures.get(tag);
    }

    @Override
    public void onAcked(long tag, Ack ack) {
        answers.put(tag, new Answer(tag, ack.epoch, ack.sequence, ack.outcome, ack.fillCount, ack.repeat));
    }

    @Override
    public void onFailed(long tag, Action action, Failure failure) {
        if (failure.kind() == Failure.Kind.INVALID) {
            throw new SimulationFailure(action + " was called invalid: " + failure.reason());
        }
        failures.put(tag, failure);
    }

    @Override
    public void onDisconnected(GatewayAddress gateway, Disconnect disconnect) {
        loop.log("leaves " + gateway + ": " + disconnect);
        if (disconnect.cause() == Disconnect.Cause.FAULTY || disconnect.cause() == Disconnect.Cause.REFUSED) {
            throw new SimulationFailure("gateway " + gateway + " broke the protocol: " + disconnect.reason());
        }
    }
}
