package halyard.monitor;

import halyard.engine.ReplicaSettings;
import halyard.monitor.ReplicaState.Standing;
import halyard.monitor.ReplicaWatch.Sighting;
import halyard.runtime.Loop;
import halyard.runtime.Security;
import halyard.venue.EngineNode;
import halyard.venue.Venue;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjDoubleConsumer;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToDoubleFunction;

/** An engine's pages. They ask its replicas as a gateway would, so one whose thread is stuck shows as unreachable. */
final class EngineMonitor {
    private final EngineNode node;
    private final List<DiskWatch> disks;
    private final Security security;
    private final long riskyLagBytes;

    private EngineMonitor(Venue venue, EngineNode node, Security security, List<DiskWatch> disks) {
        this.security = security;
        this.disks = disks;
        this.node = node;
        riskyLagBytes = ReplicaSettings.of(venue.tuning()).riskyLagBytes();
    }

    static ReplicaWatch serve(
            Venue venue, EngineNode node, Security security, List<DiskWatch> disks, Loop loop, Routes routes) {
        var monitor = new EngineMonitor(venue, node, security, disks);
        var watch = new ReplicaWatch(venue, node.site(), node.shards(), List.of(node.site()), loop);
        routes.open("/readyz", reply -> watch.look(seen -> reply.accept(Reply.readiness(monitor.isReady(seen)))));
        routes.forOperators("/metrics", reply -> watch.look(seen -> reply.accept(monitor.metrics(seen))));
        return watch;
    }

    /** Ready means that each replica could lead, so that the venue could now spare another site. */
    private boolean isReady(List<Sighting> seen) {
        return seen.stream()
                .map(Sighting::state)
                .allMatch(state -> state.serves() && !state.lacksIndex() && !isAtRisk(state));
    }

    private boolean isAtRisk(ReplicaState state) {
        return state.lagBytes() > riskyLagBytes;
    }

    private Reply metrics(List<Sighting> seen) {
        var metrics = new Metrics(node.name(), node.site().toString(), "engine", isReady(seen), security);
        metrics.gauge(
                "halyard_replica_phase", "1 for the phase that the replica is in, and 0 for the others.", point -> {
                    for (Sighting replica : seen) {
                        for (Standing phase : Standing.values()) {
                            point.accept(
                                    labels(replica).add("phase", phase.toString()),
                                    replica.state().phase() == phase ? 1 : 0);
                        }
                    }
                });
        metrics.gauge(
                "halyard_replica_note",
                "1 while the replica has this note for operators.",
                point -> seen.stream()
                        .filter(replica -> !replica.state().note().isEmpty())
                        .forEach(replica -> point.accept(
                                labels(replica).add("note", replica.state().note()), 1)));
        metrics.gauge(
                "halyard_replica_pledge",
                "1 while it is pledged to a holder, so that it forms no pair with the third site.",
                point -> seen.stream()
                        .filter(replica -> replica.state().pledgedTo() != null)
                        .forEach(replica -> point.accept(
                                labels(replica)
                                        .add(
                                                "holder",
                                                String.valueOf(replica.state().pledgedTo())),
                                1)));
        metrics.gauge(
                "halyard_replica_holds_pledge",
                "1 while it holds a peer's pledge, so that the peer can recover from it alone.",
                each(seen, state -> state.holdsPledgeOf() == null ? 0 : 1));
        metrics.gauge("halyard_replica_epoch", "The epoch that it leads or follows.", each(seen, ReplicaState::epoch));
        metrics.gauge(
                "halyard_replica_position", "The last position that it matched.", each(seen, ReplicaState::position));
        metrics.gauge("halyard_replica_open_orders", "The orders in its books.", each(seen, ReplicaState::openOrders));
        metrics.gauge(
                "halyard_replica_order_capacity",
                "The resting orders that all of the shard's replicas have memory for.",
                each(seen, ReplicaState::orderCapacity));
        metrics.gauge(
                "halyard_replica_disk_room_bytes",
                "How much more its disk may take before it is nearly full.",
                each(seen, ReplicaState::diskRoomBytes));
        metrics.gauge(
                "halyard_replica_lag_bytes",
                "Journal that it knows of and has not yet matched.",
                each(seen, ReplicaState::lagBytes));
        metrics.gauge(
                "halyard_replica_takeover_at_risk",
                "1 while it lags so far that its takeover might need over 2 seconds.",
                each(seen, state -> isAtRisk(state) ? 1 : 0));
        metrics.gauge(
                "halyard_replica_missed_closes",
                "Instruments whose last day ended amid their closing call.",
                each(seen, ReplicaState::missedCloses));
        metrics.counter(
                "halyard_replica_unordered_ids",
                "IDs that came in no order. An old venue reads its disk for each.",
                each(seen, ReplicaState::unorderedIds));
        metrics.counter(
                "halyard_replica_disk_lookups",
                "Lookups of IDs that went to its disk.",
                each(seen, ReplicaState::diskLookups));
        metrics.gauge(
                "halyard_disk_size_bytes",
                "The size of the disk that a folder is on.",
                eachDisk((use, disk) -> disk.sizeBytes()));
        metrics.gauge("halyard_disk_free_bytes", "The free space there.", eachDisk((use, disk) -> disk.freeBytes()));
        metrics.gauge(
                "halyard_disk_time_left_seconds",
                "Until it has no room, at the pace of the last 15 minutes.",
                eachDisk((use, disk) -> disk.secondsToFill(roomOn(use, disk, seen))));
        return metrics.toReply();
    }

    /** Orders are refused long before the data disk is quite full. */
    private static long roomOn(String use, DiskWatch.Reading disk, List<Sighting> seen) {
        return seen.stream()
                .filter(replica -> use.equals("data") && replica.state().phase() != Standing.UNREACHABLE)
                .mapToLong(replica -> replica.state().diskRoomBytes())
                .min()
                .orElse(disk.freeBytes());
    }

    private Consumer<ObjDoubleConsumer<Labels>> eachDisk(ToDoubleBiFunction<String, DiskWatch.Reading> value) {
        return point -> disks.forEach(disk -> disk.latest()
                .ifPresent(reading -> point.accept(
                        Labels.of("node", node.name(), "site", node.site().toString(), "folder", disk.use),
                        value.applyAsDouble(disk.use, reading))));
    }

    /** A replica that doesn't answer has no numbers, rather than zeros. */
    private static Consumer<ObjDoubleConsumer<Labels>> each(List<Sighting> seen, ToDoubleFunction<ReplicaState> value) {
        return point -> seen.stream()
                .filter(replica -> replica.state().phase() != Standing.UNREACHABLE)
                .forEach(replica -> point.accept(labels(replica), value.applyAsDouble(replica.state())));
    }

    private static Labels labels(Sighting replica) {
        return Labels.of(
                "shard", Integer.toString(replica.shard()),
                "site", replica.state().site().toString());
    }
}
