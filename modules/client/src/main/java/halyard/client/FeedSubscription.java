package halyard.client;

import halyard.clientprotocol.sbe.UnsubscribeEncoder;
import halyard.runtime.Loop;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A client's subscription to the public feed, if it has one. Each new connection is asked for it. */
final class FeedSubscription {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long RETRY_NS = 100_000_000;

    private final Loop loop;
    private final LongSupplier nextRequest;
    private @Nullable Connection connection;
    private @Nullable FeedStream stream;
    private long retryNs = NEVER;

    FeedSubscription(Loop loop, LongSupplier nextRequest) {
        this.loop = loop;
        this.nextRequest = nextRequest;
    }

    @Nullable
    FeedStream stream() {
        return stream;
    }

    Cursors cursors() {
        return stream == null ? Cursors.NONE : stream.cursors();
    }

    long position(int shard) {
        return stream == null ? -1 : stream.position(shard);
    }

    void start(Subscription subscription, FeedListener listener) {
        stream = new FeedStream(subscription, listener);
        request();
    }

    void end() {
        stream = null;
        if (connection != null) {
            var out = new UnsubscribeEncoder().wrapAndApplyHeader(connection.claim(0), 0, connection.header);
            connection.commit(out.limit());
        }
    }

    void onConnected(Connection accepted) {
        connection = accepted;
    }

    void onDisconnected() {
        connection = null;
    }

    boolean hasRequest(long request) {
        return stream != null && stream.hasRequest(request);
    }

    /** A shard gave no position to start from. */
    void onRejected(long retryAfterNs) {
        retryNs = loop.nanoTime() + Math.max(retryAfterNs, RETRY_NS);
    }

    long work(long nowNs) {
        if (nowNs >= retryNs) {
            request();
        }
        return retryNs;
    }

    void request() {
        retryNs = NEVER;
        if (stream == null || connection == null) {
            return;
        }
        if (stream.suits(connection.listing())) {
            stream.request(connection, nextRequest.getAsLong());
        } else {
            refuse("the feed's cursors are from another venue");
        }
    }

    void refuse(String reason) {
        FeedStream refused = Objects.requireNonNull(stream);
        end();
        refused.refuse(reason);
    }
}
