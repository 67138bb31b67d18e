package halyard.gateway.session;

import halyard.events.EventReader;
import halyard.gateway.base.EndCause;
import halyard.gateway.base.Meters;
import halyard.gateway.orders.IdTexts;
import halyard.gateway.queries.Sequences;
import halyard.gateway.queries.ViewPart;
import halyard.gateway.reports.FeedUpdate;
import halyard.gateway.uplink.GroupReader;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.FeedNotice;
import halyard.orders.InstrumentStatus;
import halyard.orders.MassCancelResult;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.orders.StatusChange;
import halyard.venue.Instrument;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an adapter's failure from the core, which goes on with the other sessions. The client then hears nothing but
 * its end, so it sees no gap. The frequent calls are written out, since a lambda would be garbage.
 */
public final class GuardedClient implements Client {
    private final Client client;
    private Consumer<RuntimeException> onFailure = failure -> {
        throw failure;
    };
    private boolean failed;

    GuardedClient(Client client) {
        this.client = client;
    }

    /** Call it once its session exists. */
    void tellFailuresTo(Consumer<RuntimeException> listener) {
        onFailure = listener;
    }

    @Override
    public @Nullable Meters meters() {
        return client.meters();
    }

    @Override
    public int backlog() {
        try {
            return client.backlog();
        } catch (RuntimeException failure) {
            fail(failure);
            return 0;
        }
    }

    @Override
    public long warm() {
        try {
            return failed ? 0 : client.warm();
        } catch (RuntimeException failure) {
            fail(failure);
            return 0;
        }
    }

    @Override
    public long responsiveForNs() {
        try {
            return client.responsiveForNs();
        } catch (RuntimeException failure) {
            fail(failure);
            return 0;
        }
    }

    @Override
    public boolean takesAnyReportForAnAnswer() {
        return client.takesAnyReportForAnAnswer();
    }

    @Override
    public boolean keepsCursors() {
        return client.keepsCursors();
    }

    @Override
    public boolean defersStart() {
        return client.defersStart();
    }

    @Override
    public boolean startsLate() {
        return client.startsLate();
    }

    @Override
    public boolean retriesSubscriptions() {
        return client.retriesSubscriptions();
    }

    @Override
    public void onTick() {
        try {
            if (!failed) {
                client.onTick();
            }
        } catch (RuntimeException failure) {
            fail(failure);
        }
    }

    @Override
    public void onAck(EventReader event, boolean repeat) {
        try {
            if (!failed) {
                client.onAck(event, repeat);
            }
        } catch (RuntimeException failure) {
            fail(failure);
        }
    }

    @Override
    public void onFill(EventReader event, OwnFill own, boolean repeat) {
        try {
            if (!failed) {
                client.onFill(event, own, repeat);
            }
        } catch (RuntimeException failure) {
            fail(failure);
        }
    }

    @Override
    public void onAnswer(long request, EventReader event, IdTexts ids) {
        try {
            if (!failed) {
                client.onAnswer(request, event, ids);
            }
        } catch (RuntimeException failure) {
            fail(failure);
        }
    }

    @Override
    public void onRepeat(long request, EventReader event) {
        try {
            if (!failed) {
                client.onRepeat(request, event);
            }
        } catch (RuntimeException failure) {
            fail(failure);
        }
    }

    @Override
    public void onOriginalAck(long request, EventReader event) {
        try {
            if (!failed) {
                client.onOriginalAck(request, event);
            }
        } catch (RuntimeException failure) {
            fail(failure);
        }
    }

    @Override
    public void onEarlierAck(EventReader event) {
        try {
            if (!failed) {
                client.onEarlierAck(event);
            }
        } catch (RuntimeException failure) {
            fail(failure);
        }
    }

    @Override
    public void onCut(EventReader event) {
        try {
            if (!failed) {
                client.onCut(event);
            }
        } catch (RuntimeException failure) {
            fail(failure);
        }
    }

    @Override
    public void onBust(EventReader event, OwnFill own) {
        tell(() -> client.onBust(event, own));
    }

    @Override
    public void onVenueEvent(int shard, GroupReader group) {
        tell(() -> client.onVenueEvent(shard, group));
    }

    @Override
    public void onMassCancelled(long request, MassCancelResult result) {
        tell(() -> client.onMassCancelled(request, result));
    }

    @Override
    public void onHoldEnded() {
        tell(client::onHoldEnded);
    }

    @Override
    public void onListed(List<Instrument> instruments) {
        tell(() -> client.onListed(instruments));
    }

    @Override
    public void onOffer(long generation) {
        tell(() -> client.onOffer(generation));
    }

    @Override
    public void onLaterGeneration(int shard, long generation) {
        tell(() -> client.onLaterGeneration(shard, generation));
    }

    @Override
    public void onBarrierPassed(long request, PassedBarrier passed) {
        tell(() -> client.onBarrierPassed(request, passed));
    }

    @Override
    public void onReject(long request, RejectCause cause, int retryAfterMs, @Nullable Site trySite) {
        try {
            if (!failed) {
                client.onReject(request, cause, retryAfterMs, trySite);
            }
        } catch (RuntimeException failure) {
            fail(failure);
        }
    }

    @Override
    public void onInvalid(long request, String reason) {
        tell(() -> client.onInvalid(request, reason));
    }

    @Override
    public void onUnknown(long request) {
        tell(() -> client.onUnknown(request));
    }

    @Override
    public void onOrderStatus(long request, long position, OrderStatus status, OpenOrder order) {
        tell(() -> client.onOrderStatus(request, position, status, order));
    }

    @Override
    public void onOpenOrders(long request, ViewPart part, boolean last) {
        tell(() -> client.onOpenOrders(request, part, last));
    }

    @Override
    public void onSubscribed(long request) {
        tell(() -> client.onSubscribed(request));
    }

    @Override
    public void onSnapshot(ViewPart part) {
        tell(() -> client.onSnapshot(part));
    }

    @Override
    public void onSnapshotStatuses(int shard, long position, List<InstrumentStatus> restricted) {
        tell(() -> client.onSnapshotStatuses(shard, position, restricted));
    }

    @Override
    public void onFeedUpdate(FeedUpdate update) {
        try {
            if (!failed) {
                client.onFeedUpdate(update);
            }
        } catch (RuntimeException failure) {
            fail(failure);
        }
    }

    @Override
    public void onStatusChange(StatusChange change) {
        tell(() -> client.onStatusChange(change));
    }

    @Override
    public void onCursorInLaterEra() {
        tell(client::onCursorInLaterEra);
    }

    @Override
    public void onFeedNotice(FeedNotice notice) {
        tell(() -> client.onFeedNotice(notice));
    }

    @Override
    public void onFeedHeartbeat(Sequences idle) {
        try {
            if (!failed) {
                client.onFeedHeartbeat(idle);
            }
        } catch (RuntimeException failure) {
            fail(failure);
        }
    }

    @Override
    public void onEnded(EndCause cause, String reason) {
        try {
            client.onEnded(cause, reason);
        } catch (RuntimeException failure) {
            fail(failure);
        }
    }

    private void tell(Runnable call) {
        try {
            if (!failed) {
                call.run();
            }
        } catch (RuntimeException failure) {
            fail(failure);
        }
    }

    private void fail(RuntimeException failure) {
        if (!failed) {
            failed = true;
            onFailure.accept(failure);
        }
    }
}
