package halyard.gateway.session;

import halyard.gateway.base.FairBudget;
import halyard.gateway.directory.Instruments;
import halyard.gateway.orders.Name;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Generation;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.SessionKey;
import halyard.shardprotocol.Meaning;
import halyard.shardprotocol.Naming;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A FIX or WebSocket client may name an amendment that has no ack, and the primary may never hear of that one. So its
 * connection remembers the ID that each such chain began with, and counts its requests in their attempt tags. This only
 * repeats the client's own words: the {@link halyard.shardprotocol.NamingRule} decides what they mean.
 *
 * <p>A link lasts until the journal can say the same. An order that is sent again with the same terms is the same order.
 */
public final class ChainRoots {

    /** As the instrument of a request that didn't give it rightly, and as the account too if that was wrong. */
    public static final int ANY_SCOPE = 0;

    /** As the quantity of an order whose terms could not all be read. It is no resend, whatever those that were. */
    public static final long FLAWED_QUANTITY = 0;

    public static final int MAX_LINKS = 1024;
    /** A connection keeps so many even if its firm is over its share of the worker's budget. */
    static final int ASSURED_LINKS = 16;

    /** Tags wrap round, so only the latest half of them are compared. */
    private static final int COMPARED_TAGS = Action.MAX_ATTEMPT_TAG / 2;

    /**
     * @param namedAt the count of the request that named it
     * @param namedPosition its shard was at least here when that request was read
     * @param clientTag of the new order that had its ID then, if the client gave one
     * @param logon the positions that are known to lie before that request
     * @param usesBefore how often its ID had been given by then
     * @param isResent that request was first sent on an earlier connection, so no count tells it from a reuse
     */
    private record Root(
            Name name,
            boolean isFirstId,
            long namedAt,
            long namedPosition,
            int clientTag,
            LogonPositions logon,
            Uses uses,
            long usesBefore,
            boolean isResent) {
        boolean isReused() {
            return uses.given != usesBefore;
        }

        /** The resend of its order stands for the attempt that was named. */
        boolean followsAResend() {
            return !isReused() && uses.countAfterResend > namedAt;
        }

        /** It is still this connection's unacked order. */
        boolean hasNoAck() {
            return uses.ackedAt == Long.MAX_VALUE && wasAwaitedAt(0);
        }

        /** Whether an amendment that was sequenced here came ahead of its order, so that the journal will never join them. */
        boolean wasAwaitedAt(long position) {
            return !isReused() && uses.terms != UnackedOrders.NONE && position < uses.ackedAt;
        }
    }

    /** @param clientTag of the request that is likeliest to have the amendment's ID in the journal, if the client gave one */
    private record Link(Root root, int clientTag) {}

    /** Of an ID, for as long as it is some link's root. */
    private static final class Uses {
        int links;
        /** Not counting the resends of an order. */
        long given;
        /** Of the order that this connection last gave it to, if that had no ack when it was named. */
        long terms;

        long countAfterResend;
        int clientTagOfResend;
        long ackedAt = Long.MAX_VALUE;

        Uses(long terms) {
            this.terms = terms;
        }
    }

    private final int session;
    private final LongSupplier generation;
    private final Supplier<LogonPositions> logonPositions;
    /** Of an instrument's shard. */
    private final IntToLongFunction knownPosition;
    /** Of the connection's unanswered attempts with an action's ID, oldest first. */
    private final Function<Action, List<Integer>> pendingTags;

    /** The scope that an instrument's symbol had until the gateway heard of it. */
    private final IntUnaryOperator unheardScope;

    private final BooleanSupplier sendsAsSharer;
    private final FairBudget budget;
    private final long seed;
    /** It is random, so that two senders of one ID give it different tags. */
    private final int firstTag;

    /** By the amendment's own ID, oldest first. */
    private final Map<Name, Link> links = new LinkedHashMap<>();

    private final Map<Name, Uses> usesOfRoots = new HashMap<>();
    /** The links in an unheard scope that are their ID's latest use, by that ID in {@link #ANY_SCOPE}. */
    private final Map<Name, Name> latestUnheard = new HashMap<>();

    /** The links whose ID has since been given in an unheard scope, by which name. They count again if that is not denied. */
    private final Map<Name, Name> suspended = new HashMap<>();

    private final UnackedOrders unacked;
    private final Naming ofNewOrder = new Naming();
    private long count;
    /** Null until the client gives a tag of its own. */
    private @Nullable RecentOrderTags clientTags;
    /** Whether any name in the tables may have {@link #ANY_SCOPE}, or an unheard one. */
    private boolean hasVagueNames;

    public ChainRoots(
            int session,
            LongSupplier generation,
            Supplier<LogonPositions> logonPositions,
            IntToLongFunction knownPosition,
            Function<Action, List<Integer>> pendingTags,
            IntUnaryOperator unheardScope,
            BooleanSupplier sendsAsSharer,
            FairBudget budget,
            RandomGenerator random) {
        this.session = session;
        this.generation = generation;
        this.logonPositions = logonPositions;
        this.knownPosition = knownPosition;
        this.pendingTags = pendingTags;
        this.unheardScope = unheardScope;
        this.sendsAsSharer = sendsAsSharer;
        this.budget = budget;
        seed = random.nextLong();
        firstTag = random.nextInt(Action.MAX_ATTEMPT_TAG);
        unacked = new UnackedOrders(seed, budget, SessionKey.firm(session));
    }

    /**
     * Call it for each order and amendment as it is read, whatever becomes of it. One that has no attempt tag gets the
     * connection's count.
     *
     * @param firstId of the order that a report has shown its reference to mean, if any
     * @return what to submit it with. For a new order that only says whether it may be a root.
     */
    public @Nullable Naming note(Action action, @Nullable ClientId firstId) {
        return note(action, linkOfReference(action), firstId, false);
    }

    /** The same for an amendment whose reference is a first ID by its client's word. No link then stands in its way. */
    public @Nullable Naming noteByFirstId(Action action) {
        return note(action, null, null, false);
    }

    /** The same for a FIX message that was first sent on an earlier connection. */
    public @Nullable Naming noteResent(Action action) {
        return note(action, linkOfReference(action), null, true);
    }

    /** For a question about the order that an ID means. */
    public Naming ask(Action scope, ClientId id, @Nullable ClientId firstId) {
        return naming(scope, id, firstId, linkOf(scope, id));
    }

    /** Whether a client's own tag would make this new use of a chain's ID pass for an earlier one. */
    public boolean wouldPassForEarlier(Action action) {
        if (links.isEmpty() || action.attemptTag == Action.NO_ATTEMPT) {
            return false;
        }
        Name own = nameOf(action, action.clientId);
        return (links.containsKey(own) || usesOfRoots.containsKey(own))
                && Math.floorMod(action.attemptTag - tagOf(oldestCount()), Action.MAX_ATTEMPT_TAG)
                        < count - oldestCount();
    }

    /** The action's ID has been given to a request that leaves no link. */
    public void onOtherUse(Action action) {
        if (links.isEmpty()) {
            return;
        }
        if (hasVagueNames) {
            latestUnheard.remove(vagueNameOf(ANY_SCOPE, action.clientId));
        }
        if (action.instrument <= ANY_SCOPE) {
            Name own = nameOf(action, action.clientId.copy());
            Stream.concat(links.keySet().stream(), usesOfRoots.keySet().stream())
                    .filter(name -> name.id.equals(action.clientId))
                    .filter(name ->
                            name.account == action.account || name.account == ANY_SCOPE || action.account == ANY_SCOPE)
                    .distinct()
                    .toList()
                    .forEach(name -> onPossibleUse(name, own));
            return;
        }
        onUse(nameOf(action, action.clientId));
        if (hasVagueNames) {
            onUse(unheardNameOf(action, action.clientId));
            onUse(vagueNameOf(action.account, action.clientId));
            onUse(vagueNameOf(ANY_SCOPE, action.clientId));
        }
    }

    /**
     * A request that was noted with an {@linkplain Instruments#unheardId unheard instrument} has been denied. Only now does its
     * link count for the other instruments, where a right request's IDs would have meant other orders.
     *
     * @param account its own, or {@link #ANY_SCOPE} if that was denied
     */
    public void onDenied(Action names, int account) {
        Name name = nameOf(names, names.clientId);
        Link link = links.get(name);
        var vague = new Action();
        vague.account = account;
        vague.instrument = ANY_SCOPE;
        vague.clientId.set(name.id);
        if (link != null && name.equals(latestUnheard.get(vagueNameOf(ANY_SCOPE, name.id)))) {
            link(vague, link.root);
        } else if (account == ANY_SCOPE) {
            onOtherUse(vague); // It has suspended only the links of the account that it gave.
        }
    }

    /** Such a request may be tried again, so its ID belongs to the scope that it gave. */
    public void onNotDenied(Action names) {
        suspended.values().removeIf(nameOf(names, names.clientId)::equals);
    }

    /** From now on the journal says what the action's ID means, unless it is an amendment whose order may still come. */
    public void onAck(Action action, Result result, long position) {
        if (!action.hasRef()) {
            unacked.onAck(action);
        }
        if (links.isEmpty()) {
            return;
        }
        Name name = nameOf(action, action.clientId);
        Uses uses = usesOfRoots.get(name);
        if (uses != null) {
            uses.ackedAt = position;
        }
        Link link = links.get(name);
        if (link != null && !(metNoOrder(action, result, link.root) && link.root.wasAwaitedAt(position))) {
            unlink(name);
        }
    }

    public void close() {
        List.copyOf(links.keySet()).forEach(this::unlink);
        unacked.close();
    }

    private @Nullable Naming note(Action action, @Nullable Link via, @Nullable ClientId firstId, boolean isResent) {
        boolean isCounted = action.attemptTag == Action.NO_ATTEMPT;
        if (!isCounted) {
            noteClientTag(action);
        }
        Naming naming = action.hasRef() ? naming(action, action.refId, firstId, via) : null;
        // A sharer's amendments never count as earlier, so a root would only refuse those that were sequenced.
        if (naming != null && !sendsAsSharer.getAsBoolean() && (via != null || !action.refId.equals(action.clientId))) {
            link(action, via != null ? via.root : newRoot(action, naming, isResent));
        } else if (naming == null && action.instrument > ANY_SCOPE) {
            noteOrder(action);
        } else {
            onOtherUse(action);
        }
        if (isCounted) {
            action.attemptTag = tagOf(count++);
        }
        return naming == null ? ofNewOrder : naming;
    }

    /** A cancel that comes first ends its order as that arrives, except in a halt. Another sender's amendment is none of this chain's. */
    private boolean metNoOrder(Action action, Result result, Root root) {
        return action.hasRef()
                && result.orderId == 0
                && action.refId.equals(root.name.id)
                && (Meaning.orderedSessionOf(action) == session || result.outcome == Outcome.REFUSED_HALTED);
    }

    private void noteOrder(Action order) {
        long terms = unacked.note(order);
        Uses uses = links.isEmpty() ? null : usesOfRoots.get(nameOf(order, order.clientId));
        if (uses != null && uses.terms == terms && order.quantity != FLAWED_QUANTITY) {
            uses.countAfterResend = count + 1;
            uses.clientTagOfResend = order.attemptTag;
            return;
        }
        onOtherUse(order);
        if (uses != null) {
            uses.terms = terms;
        }
    }

    private void noteClientTag(Action action) {
        if (clientTags == null) {
            clientTags = new RecentOrderTags(seed);
        }
        if (action.kind == ActionKind.NEW) {
            clientTags.note(action);
        }
    }

    private int clientTagOfOrder(Action scope, ClientId id, int otherwise) {
        return clientTags == null ? otherwise : clientTags.tagOf(scope, id, otherwise);
    }

    private Naming naming(Action scope, ClientId reference, @Nullable ClientId firstId, @Nullable Link via) {
        // With a link, the report may be of another session's use of the ID.
        Naming naming = Naming.of(firstId != null && via == null ? firstId : reference);
        naming.isFirstId = firstId != null && via == null;
        if (via != null) {
            Root root = via.root;
            naming.root.set(root.name.id);
            naming.rootIsFirstId = root.isFirstId;
            naming.rootIsReused = root.isReused();
            naming.session = session;
            naming.generation = generation.getAsLong();
            if (naming.generation == Generation.NONE) {
                naming.logonPosition = root.logon.ofShardWith(scope.instrument);
            } else {
                naming.namedPosition = root.namedPosition;
            }
            naming.oldestTag = tagOf(oldestCount());
            long namedAt = root.followsAResend() ? Math.min(root.uses.countAfterResend, count) : root.namedAt;
            naming.rootTag = tagOf(Math.max(namedAt, oldestCount()));
            naming.ownTag = tagOf(count);
            if (clientTags != null && scope.instrument > ANY_SCOPE) {
                naming.readPosition = knownPosition.applyAsLong(scope.instrument);
                naming.referenceClientTag = via.clientTag;
                naming.rootClientTag = root.followsAResend() ? root.uses.clientTagOfResend : root.clientTag;
                naming.pendingRootTags =
                        root.hasNoAck() ? otherTagsOf(scope, root.name.id, naming.rootClientTag) : List.of();
            }
        }
        return naming;
    }

    private List<Integer> otherTagsOf(Action scope, ClientId id, int latestTag) {
        var name = new Action();
        name.session = session;
        name.account = scope.account;
        name.instrument = scope.instrument;
        name.clientId.set(id);
        return pendingTags.apply(name).stream()
                .filter(tag -> tag != latestTag)
                .distinct()
                .limit(Naming.MAX_PENDING_ROOT_TAGS)
                .toList();
    }

    private @Nullable Link linkOfReference(Action action) {
        return action.hasRef() ? linkOf(action, action.refId) : null;
    }

    private @Nullable Link linkOf(Action scope, ClientId id) {
        Link link = links.isEmpty() ? null : linkInForce(nameOf(scope, id));
        if (link == null && hasVagueNames) {
            Link vague = links.getOrDefault(vagueNameOf(scope.account, id), links.get(vagueNameOf(ANY_SCOPE, id)));
            Link unheard = linkInForce(unheardNameOf(scope, id));
            link = unheard != null ? unheard : vague;
        }
        return link != null && link.root.isResent && link.root.isReused() ? null : link;
    }

    private @Nullable Link linkInForce(Name name) {
        return suspended.containsKey(name) ? null : links.get(name);
    }

    private Root newRoot(Action amendment, Naming naming, boolean isResent) {
        ClientId id = naming.reference.copy();
        // If an unheard scope is denied, a use in any other will have been a reuse.
        Name name = amendment.instrument < ANY_SCOPE ? vagueNameOf(ANY_SCOPE, id) : nameOf(amendment, id);
        Uses uses = usesOfRoots.computeIfAbsent(name, absent -> new Uses(unacked.termsOf(amendment, id)));
        int clientTag = clientTagOfOrder(amendment, name.id, Action.NO_ATTEMPT);
        long position = amendment.instrument > ANY_SCOPE ? knownPosition.applyAsLong(amendment.instrument) : 0;
        return new Root(
                name, naming.isFirstId, count, position, clientTag, logonPositions.get(), uses, uses.given, isResent);
    }

    private void link(Action amendment, Root root) {
        root.uses.links++;
        onOtherUse(amendment);
        hasVagueNames = root.name.instrument == ANY_SCOPE || (hasVagueNames && !links.isEmpty());
        int clientTag = clientTagOfOrder(amendment, amendment.clientId, amendment.attemptTag);
        Name name = nameOf(amendment, amendment.clientId.copy());
        links.put(name, new Link(root, clientTag));
        if (name.instrument < ANY_SCOPE) {
            latestUnheard.put(vagueNameOf(ANY_SCOPE, name.id), name);
        }
        budget.add(SessionKey.firm(session), 1);
        if (links.size() > MAX_LINKS || (links.size() > ASSURED_LINKS && budget.isOver(SessionKey.firm(session)))) {
            unlink(links.keySet().iterator().next());
        }
    }

    /** By a request whose instrument is wrong or unheard. */
    private void onPossibleUse(Name name, Name given) {
        boolean mayBeApart = given.instrument != ANY_SCOPE && name.instrument != ANY_SCOPE && !name.equals(given);
        if (mayBeApart && links.containsKey(name) && suspended.putIfAbsent(name, given) == null) {
            countUse(name);
        } else {
            onUse(name);
        }
    }

    private void onUse(Name name) {
        unlink(name);
        countUse(name);
    }

    private void countUse(Name name) {
        Uses uses = usesOfRoots.get(name);
        if (uses != null) {
            uses.given++;
            uses.terms = UnackedOrders.NONE;
        }
    }

    private void unlink(Name name) {
        Link link = links.remove(name);
        if (link != null) {
            budget.add(SessionKey.firm(session), -1);
            suspended.remove(name);
            if (name.instrument < ANY_SCOPE) {
                latestUnheard.remove(vagueNameOf(ANY_SCOPE, name.id), name);
            }
            if (--link.root.uses.links == 0) {
                usesOfRoots.remove(link.root.name);
            }
        }
    }

    private Name nameOf(Action scope, ClientId id) {
        return new Name(seed, scope.account, scope.instrument, id);
    }

    private Name unheardNameOf(Action scope, ClientId id) {
        int instrument = scope.instrument > ANY_SCOPE ? unheardScope.applyAsInt(scope.instrument) : scope.instrument;
        return new Name(seed, scope.account, instrument, id);
    }

    private Name vagueNameOf(int account, ClientId id) {
        return new Name(seed, account, ANY_SCOPE, id);
    }

    private long oldestCount() {
        return Math.max(0, count - COMPARED_TAGS);
    }

    private int tagOf(long number) {
        return (int) ((firstTag + number) % Action.MAX_ATTEMPT_TAG) + 1;
    }
}
