package halyard.runtime;

import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Gets strands to one address their {@link Trunk}. They wait for as long as their owners let them. */
final class TrunkDialler {
    private final Trunks trunks;
    private final long timeoutNs;
    private final int maxFrameLength;
    private final Address address;
    private final Dials dials;
    private final ArrayDeque<Strand> waiting = new ArrayDeque<>();
    private @Nullable Trunk current;

    TrunkDialler(Trunks trunks, Address address, int maxFrameLength, long timeoutNs, long dialGapNs) {
        this.trunks = trunks;
        this.address = address;
        this.maxFrameLength = maxFrameLength;
        this.timeoutNs = timeoutNs;
        dials = new Dials(this::dial, dialGapNs, 8 * timeoutNs);
    }

    Strand add(Strand strand) {
        waiting.add(strand);
        return strand;
    }

    /** Returns whether strands still wait. */
    boolean work(long nowNs) {
        // A silent connection may be deep in TCP's backoff. It keeps the strands that it has, but gets no more.
        if (current != null && current.wasHeardSince(nowNs - 2 * timeoutNs)) {
            openWaiting(current);
        }
        waiting.removeIf(Strand::hasEnded);
        if (waiting.isEmpty()) {
            dials.closeAll();
        } else {
            dials.work(nowNs);
        }
        return !waiting.isEmpty();
    }

    private void openWaiting(Trunk trunk) {
        for (int count = waiting.size(); count > 0 && trunk.isOpen(); count--) {
            Strand strand = waiting.remove();
            if (!strand.hasEnded()) {
                trunk.open(strand);
            }
        }
    }

    /** Returns whether the link was a dial. It has had an answer, so the next need not wait for long. */
    private boolean settle(Link link) {
        boolean wasDial = dials.remove(link);
        if (wasDial) {
            dials.dialNextAt(trunks.nanoTime() + timeoutNs / 2);
        }
        return wasDial;
    }

    private Link dial() {
        return trunks.loop().connect(address, maxFrameLength + Trunk.HEADER_LENGTH, new Attempt());
    }

    /** One connection, from its dial on. */
    private final class Attempt implements LinkHandler {
        private @Nullable Trunk trunk;

        @Override
        public void onOpen(Link link) {
            if (settle(link)) {
                dials.closeAll();
                Trunk opened = Trunk.dialled(trunks, link);
                trunk = opened;
                current = opened;
                openWaiting(opened);
                opened.closeIfEmpty();
            }
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame, int length) {
            if (trunk != null) {
                trunk.onFrame(link, frame, length);
            }
        }

        @Override
        public void onClosed(Link link) {
            settle(link);
            if (trunk != null) {
                trunk.onClosed(link);
            }
        }
    }
}
