package halyard.client;

import halyard.runtime.Duty;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Runs the {@link ClientCore}s of one loop. A turn visits only those that have news or a timer due, so thousands of
 * sessions cost what they send and receive. Call {@link #work} last in every turn, in place of theirs.
 */
public final class ClientGroup implements Duty {
    private static final long NEVER = Long.MAX_VALUE;
    private static final int ROOT = 1;

    private final List<ClientCore> cores = new ArrayList<>();
    /** A binary tree whose leaves say when each core is due, and whose other nodes hold the earlier of their two. */
    private long[] dueNs = {NEVER, NEVER};

    private long nextTurnNs;

    /** A core stays in its group for good. If one of its listeners throws, it stops alone. */
    public void add(ClientCore core) {
        int index = cores.size();
        if (index == leaves()) {
            grow();
        }
        cores.add(core);
        core.joinGroup(() -> setDue(index, nextTurnNs));
        setDue(index, nextTurnNs);
    }

    @Override
    public long work(long nowNs) {
        nextTurnNs = nowNs + 1;
        while (dueNs[ROOT] <= nowNs) {
            int index = earliest();
            setDue(index, NEVER);
            long askedNs = cores.get(index).work(nowNs);
            // A callback may have brought it news meanwhile.
            setDue(index, Math.min(dueNs[leaves() + index], Math.max(askedNs, nextTurnNs)));
        }
        return dueNs[ROOT];
    }

    private int earliest() {
        int node = ROOT;
        while (node < leaves()) {
            node = 2 * node + (dueNs[2 * node] == dueNs[node] ? 0 : 1);
        }
        return node - leaves();
    }

    private void setDue(int index, long atNs) {
        int node = leaves() + index;
        for (long leastNs = atNs; node >= ROOT && dueNs[node] != leastNs; node /= 2) {
            dueNs[node] = leastNs;
            leastNs = Math.min(leastNs, dueNs[node ^ 1]);
        }
    }

    private void grow() {
        long[] old = dueNs;
        dueNs = new long[2 * old.length];
        Arrays.fill(dueNs, NEVER);
        for (int index = 0; index < cores.size(); index++) {
            setDue(index, old[old.length / 2 + index]);
        }
    }

    private int leaves() {
        return dueNs.length / 2;
    }
}
