package halyard.gateway.uplink;

import halyard.gateway.base.AwakeClock;
import halyard.orders.Site;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** One thread's part of the {@link Uplink}: the links to some shards' replicas, and its mailboxes with each worker. */
final class UplinkThread implements Duty {
    final Uplink uplink;
    final Loop loop;
    final AwakeClock clock;
    final List<Integer> shards;

    private final List<SharedLink> links = new ArrayList<>();
    private final List<WorkerMailboxes> workers = new CopyOnWriteArrayList<>();

    UplinkThread(Uplink uplink, Loop loop, List<Integer> shards) {
        this.uplink = uplink;
        this.loop = loop;
        this.shards = shards;
        clock = new AwakeClock(loop.nanoTime(), uplink.venue.tuning().takeoverTimeoutNs());
        for (int shard : shards) {
            for (Site site : Site.values()) {
                links.add(new SharedLink(uplink, loop, clock, shard, site));
            }
        }
    }

    /** From any thread. */
    SharedLink linkTo(int shard, Site site) {
        return links.get(shards.indexOf(shard) * Site.COUNT + site.ordinal());
    }

    /** From any thread. */
    WorkerMailboxes addWorker(boolean runsUplink) {
        var worker = new WorkerMailboxes(clock, uplink.settings, !runsUplink || uplink.isOfOneCore);
        workers.add(worker);
        return worker;
    }

    @Override
    public long work(long nowNs) {
        clock.onTurn(nowNs);
        int workerCount = workers.size();
        for (int i = 0; i < workerCount; i++) {
            workers.get(i).takeRequests();
        }
        long dueNs = nowNs + clock.tickNs();
        for (int i = 0; i < links.size(); i++) {
            dueNs = Math.min(dueNs, links.get(i).work(nowNs));
        }
        for (int i = 0; i < workerCount; i++) {
            WorkerMailboxes worker = workers.get(i);
            if (worker.isFarBehind() && worker.endChannels()) {
                loop.log("a worker is far behind, and will resume from where it is");
            }
            worker.flush();
        }
        return dueNs;
    }
}
