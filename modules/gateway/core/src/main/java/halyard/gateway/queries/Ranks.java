package halyard.gateway.queries;

import halyard.gateway.uplink.ReplicaLink;
import halyard.gateway.uplink.ReplicaRequests;
import halyard.gateway.uplink.Replicas;
import halyard.orders.MalformedDataException;
import halyard.orders.RejectCause;
import halyard.runtime.Loop;
import halyard.shardprotocol.Ranking;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Asks shard 0 for ranks, until it gives them. What is asked while a message is under way goes together in the next. */
public final class Ranks {
    private static final long RETRY_NS = 20_000_000;

    private record Request(Ranking least, BooleanSupplier isWanted, LongConsumer listener) {}

    private final Loop loop;
    private final Queries queries;
    private final Replicas replicas;
    private final ArrayDeque<Request> waiting = new ArrayDeque<>();
    /** Those that the shard had no room for, or didn't answer. They hold up no others. */
    private final List<Request> failed = new ArrayList<>();

    private boolean isBusy;
    private boolean hasMetFullDisk;
    private long retryNs = Long.MIN_VALUE;

    public Ranks(Loop loop, Queries queries, Replicas replicas) {
        this.loop = loop;
        this.queries = queries;
        this.replicas = replicas;
    }

    void ask(Ranking least, BooleanSupplier isWanted, LongConsumer listener) {
        waiting.add(new Request(least, isWanted, listener));
        loop.wake();
    }

    RejectCause delay() {
        if (replicas.primary() == null) {
            return replicas.absenceCause();
        }
        return hasMetFullDisk ? RejectCause.DISK_FULL : RejectCause.NO_PRIMARY;
    }

    /** Returns how long it can wait for its next turn. */
    public long work() {
        if (!failed.isEmpty() && loop.nanoTime() >= retryNs) {
            retryNs = loop.nanoTime() + RETRY_NS;
            waiting.addAll(failed);
            failed.clear();
        }
        if (!isBusy && !waiting.isEmpty()) {
            send();
        }
        return failed.isEmpty() ? Long.MAX_VALUE : RETRY_NS;
    }

    private void send() {
        var requests = new ArrayList<Request>();
        while (requests.size() < Ranking.MAX_IN_A_MESSAGE && !waiting.isEmpty()) {
            Request request = waiting.remove();
            if (request.isWanted.getAsBoolean()) {
                requests.add(request);
            }
        }
        if (!requests.isEmpty()) {
            isBusy = true;
            queries.start(new Message(requests));
        }
    }

    private final class Message extends Query {
        private final List<Request> requests;

        Message(List<Request> requests) {
            this.requests = requests;
        }

        @Override
        public boolean isPatient() {
            return false;
        }

        @Override
        public @Nullable ReplicaLink addressee(Replicas all) {
            return all.wayToPrimary();
        }

        @Override
        public void ask(ReplicaRequests to, long id) {
            to.askRanks(id, requests.stream().map(Request::least).toList());
        }

        @Override
        public void onRanks(List<Ranking> given) {
            if (given.size() != requests.size()) {
                throw new MalformedDataException("an answer has other ranks than were asked for");
            }
            end();
            hasMetFullDisk = given.stream().anyMatch(each -> each.rank() == Ranking.NONE);
            for (int i = 0; i < given.size(); i++) {
                if (given.get(i).rank() == Ranking.NONE) {
                    failed.add(requests.get(i));
                } else {
                    requests.get(i).listener.accept(given.get(i).rank());
                }
            }
        }

        @Override
        public void onFailed(RejectCause cause) {
            end();
            failed.addAll(requests);
        }

        private void end() {
            finish();
            isBusy = false;
            if (!waiting.isEmpty()) {
                loop.wake();
            }
        }
    }
}
