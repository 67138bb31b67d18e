package halyard.gateway.queries;

import halyard.gateway.uplink.ReplicaLink;
import halyard.gateway.uplink.ReplicaRequests;
import halyard.gateway.uplink.Replicas;
import halyard.orders.MalformedDataException;
import halyard.orders.RejectCause;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import halyard.runtime.Loop;
import halyard.shardprotocol.SessionWrite;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and changes one shard's records of sessions. What is asked while a message is under way goes together in the next. */
public final class SessionRecords {
    /** Hears one call, from inside the core. */
    public interface Listener {
        /** Null if the request failed. A write may then have been taken, or may yet be. */
        void onRecord(@Nullable SessionRecord record);
    }

    private record Request(int session, @Nullable SessionWrite write, Listener listener) {}

    private static final long RETRY_NS = 100_000_000;

    private final Loop loop;
    private final Queries queries;
    private final Line reads = new Line(false);
    private final Line writes = new Line(true);
    private final Map<Object, Runnable> retries = new LinkedHashMap<>();
    private long nextRetryNs = Long.MIN_VALUE;

    public SessionRecords(Loop loop, Queries queries) {
        this.loop = loop;
        this.queries = queries;
    }

    /** The answer is that of the replica which the gateway follows, so it may be stale. */
    public void read(int session, Listener listener) {
        reads.add(new Request(session, null, listener));
    }

    public void write(SessionValue value, Listener listener) {
        write(SessionWrite.ofAnyone(value), listener);
    }

    /** The answer is from after the write. */
    public void write(SessionWrite write, Listener listener) {
        writes.add(new Request(write.value().session(), write, listener));
    }

    /** They may have come with a key that has just ended. The sessions that go on write again. */
    public void failUnsentWrites() {
        for (int left = writes.waiting.size(); left > 0; left--) {
            writes.waiting.remove().listener.onRecord(null);
        }
    }

    /** Runs a step within 100 ms, in place of any that waits with an equal key. */
    public void retryLater(Object key, Runnable step) {
        retries.put(key, step);
    }

    public void work() {
        if (!retries.isEmpty() && loop.nanoTime() >= nextRetryNs) {
            nextRetryNs = loop.nanoTime() + RETRY_NS;
            retries.values().forEach(Runnable::run);
            retries.clear();
        }
        reads.work();
        writes.work();
    }

    private final class Line {
        private final boolean isOfWrites;
        private final ArrayDeque<Request> waiting = new ArrayDeque<>();
        private boolean isBusy;

        Line(boolean isOfWrites) {
            this.isOfWrites = isOfWrites;
        }

        void add(Request request) {
            waiting.add(request);
            wakeIfDue();
        }

        void work() {
            if (!isBusy && !waiting.isEmpty()) {
                isBusy = true;
                int count = Math.min(waiting.size(), SessionRecord.MAX_IN_A_MESSAGE);
                queries.start(new Message(
                        this, Stream.generate(waiting::remove).limit(count).toList()));
            }
        }

        void wakeIfDue() {
            if (!isBusy && !waiting.isEmpty()) {
                loop.wake();
            }
        }
    }

    private static final class Message extends Query {
        private final Line line;
        private final List<Request> requests;

        Message(Line line, List<Request> requests) {
            this.line = line;
            this.requests = requests;
        }

        @Override
        public boolean isPatient() {
            return false;
        }

        @Override
        public @Nullable ReplicaLink addressee(Replicas replicas) {
            return line.isOfWrites ? replicas.primary() : replicas.source();
        }

        @Override
        public void ask(ReplicaRequests to, long id) {
            if (line.isOfWrites) {
                List<SessionWrite> values = requests.stream()
                        .map(each -> Objects.requireNonNull(each.write))
                        .toList();
                to.changeSessions(id, Objects.requireNonNull(replica).epoch, values);
            } else {
                to.querySessions(id, requests.stream().map(Request::session).toList());
            }
        }

        @Override
        public void onSessions(List<SessionRecord> records) {
            if (records.size() != requests.size()) {
                throw new MalformedDataException("an answer has other sessions than were asked for");
            }
            end();
            for (int i = 0; i < records.size(); i++) {
                requests.get(i).listener.onRecord(records.get(i));
            }
        }

        @Override
        public void onFailed(RejectCause cause) {
            end();
            requests.forEach(request -> request.listener.onRecord(null));
        }

        private void end() {
            finish();
            line.isBusy = false;
            line.wakeIfDue();
        }
    }
}
