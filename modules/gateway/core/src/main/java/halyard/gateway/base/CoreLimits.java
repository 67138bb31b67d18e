package halyard.gateway.base;

import halyard.runtime.SharedBudget;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;

/** What one core has taken of the {@link SharedLimits}, so that it can give all back when it starts anew. */
public final class CoreLimits {
    private static final int MAX_CHAIN_LINKS = 131_072;

    public final SharedLimits shared;
    /** For the chains of amendments of this core's connections. */
    public final FairBudget chainLinks = new FairBudget(MAX_CHAIN_LINKS);

    private final Map<String, SharedBudget.Part> parts = new HashMap<>();
    private final Int2ObjectHashMap<SharedBudget.Part> backlogByFirm = new Int2ObjectHashMap<>();
    private final Int2IntCounterMap sessionsByFirm = new Int2IntCounterMap(0);
    private final SharedBudget.Part backlog;

    public CoreLimits(SharedLimits shared) {
        this.shared = shared;

        backlog = emptyPartOf("unsent bytes", shared.settings.totalBacklogBytes());
    }

    /** See {@link SharedLimits#partOf}. What this core held under the name is given back. */
    public SharedBudget.Part emptyPartOf(String name, long limit) {
        SharedBudget.Part part = parts.computeIfAbsent(name, absent -> shared.partOf(name, limit));
        part.clear();
        return part;
    }

    public void onSessionOpened(int firm) {
        shared.sessions.take(firm);
        sessionsByFirm.incrementAndGet(firm);
    }

    public void onSessionClosed(int firm) {
        shared.sessions.release(firm);
        sessionsByFirm.decrementAndGet(firm);
    }

    public void addBacklog(int firm, int bytes) {
        if (bytes != 0) {
            backlog.add(bytes);
            backlogOf(firm).add(bytes);
        }
    }

    public boolean isShortOfMemory() {
        return backlog.free() < 0;
    }

    public boolean isShortBecauseOf(int firm) {
        return isShortOfMemory() && backlogOf(firm).free() < 0;
    }

    public void giveAllBack() {
        parts.values().forEach(SharedBudget.Part::clear);
        sessionsByFirm.forEach((firm, count) -> {
            for (int i = 0; i < count; i++) {
                shared.sessions.release(firm);
            }
        });
        sessionsByFirm.clear();
    }

    private SharedBudget.Part backlogOf(int firm) {
        SharedBudget.Part part = backlogByFirm.get(firm);
        if (part == null) {
            part = emptyPartOf("unsent bytes of firm " + firm, shared.settings.totalBacklogBytes() / 4);
            backlogByFirm.put(firm, part);
        }
        return part;
    }
}
