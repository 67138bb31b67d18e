package halyard.check;

import halyard.clientprotocol.sbe.MassCancelDecoder;
import halyard.clientprotocol.sbe.MassCancelledDecoder;
import halyard.orders.ClientId;
import halyard.orders.MalformedDataException;
import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Follows the mass cancels on one connection. Each must be answered in time, unless the connection ends first. */
final class MassCancelCalls {
    private static final MassCancel.Scope[] SCOPES = MassCancel.Scope.values();

    private record Call(MassCancels.Asked asked, long sentAt) {}

    private final Evidence evidence;
    private final Map<Long, Call> byRequest = new HashMap<>();

    MassCancelCalls(Evidence evidence) {
        this.evidence = evidence;
    }

    void onRequest(MassCancelDecoder frame, int firstAccount, int lastAccount, long now) {
        var id = new ClientId();
        if (frame.scopeRaw() < SCOPES.length && id.setText(frame.clientId())) {
            var request = new MassCancel(SCOPES[frame.scopeRaw()], frame.target(), frame.instrument(), id);
            byRequest.put(frame.request(), new Call(new MassCancels.Asked(request, firstAccount, lastAccount), now));
        }
    }

    void onDone(MassCancelledDecoder frame, int shardCount, long now) {
        Call call = take(frame.request(), now);
        if (call == null) {
            throw new MalformedDataException("a mass cancel was answered twice, or never asked for");
        }
        var parts = new ArrayList<MassCancelResult.Shard>();
        for (var part : frame.shards()) {
            parts.add(
                    new MassCancelResult.Shard(part.shard(), part.start(), part.end(), part.epoch(), part.cancelled()));
        }
        evidence.massCancels.onAnswer(call.asked, parts, shardCount, now);
    }

    /** A reject or an invalid, which refuse the attempt, or an unknown. One for another request is ignored. */
    void onAnswer(long request, boolean refused, long now) {
        Call call = byRequest.isEmpty() ? null : take(request, now);
        if (call != null && !refused) {
            evidence.massCancels.onDoubt(call.asked);
        }
    }

    void onEnd(long now) {
        List.copyOf(byRequest.keySet()).forEach(request -> onAnswer(request, false, now));
    }

    private @Nullable Call take(long request, long now) {
        Call call = byRequest.remove(request);
        long limitMicros = evidence.settings.answerLimit().toNanos() / 1000;
        if (call != null && now - call.sentAt > limitMicros) {
            evidence.findings.report(
                    Promise.ANSWERED,
                    call.sentAt + limitMicros,
                    call.asked.request() + " had no answer for " + (now - call.sentAt) / 1000 + " ms");
        }
        return call;
    }
}
