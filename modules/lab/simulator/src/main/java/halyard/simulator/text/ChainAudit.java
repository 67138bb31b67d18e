package halyard.simulator.text;

import halyard.fix.wire.Tag;
import halyard.orders.ActionKind;
import halyard.simulator.Milestone;
import halyard.simulator.text.Findings.Promise;
import halyard.simulator.text.Request.Answer;
import halyard.simulator.text.Request.Flaw;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * An amendment reaches the order that its sender meant, or none. Where uses of an ID raced, any of them may have been
 * meant. Where none did, and the manual says that the gateway knows each ID of the chain, "none" is wrong too.
 */
final class ChainAudit {
    /** A running gateway has read a nearby client's request by then. */
    private static final long READ_LIMIT_NS = 2 * TextVenue.MS;

    private final TextVenue venue;
    private final SentRequests sent;
    private final TrueHistory history;

    ChainAudit(TextVenue venue, TrueHistory history) {
        this.venue = venue;
        this.history = history;
        sent = venue.sent;
    }

    void check() {
        for (Sequenced entry : history.entries()) {
            List<Request> sources = sent.sourcesOf(entry);
            if (entry.action().hasRef() && !sources.isEmpty()) {
                requireNoOtherOrder(entry, sources);
                requireItsOrder(entry, sources);
            }
        }
        for (Request question : sent.questions()) {
            if (question.statusReport != null) {
                requireItsStatus(question, question.statusReport);
            }
        }
        for (Request request : sent.all()) {
            venue.findings.require(
                    request.answer != Answer.INVALID
                            || request.flaw != Flaw.NONE
                            || mayLookReused(request)
                            || mayDropAStop(request),
                    Promise.CHAINS_ARE_FOLLOWED,
                    () -> "nothing was wrong with " + request);
        }
    }

    private void requireNoOtherOrder(Sequenced entry, List<Request> sources) {
        if (isOrderBefore(entry.firstId(), entry)) {
            requireMeant(entry.firstId(), sources, entry);
            venue.tally.add(Milestone.CHAIN_WITH_REUSED_ID, passesAReusedId(sources.get(0)) ? 1 : 0);
        }
    }

    private void requireItsOrder(Sequenced entry, List<Request> sources) {
        Request source = sources.get(0);
        String promised = sources.size() == 1 && !passesAReusedId(source) ? promisedOrder(source) : null;
        if (promised != null && isOrderBefore(promised, entry)) {
            venue.findings.require(
                    entry.firstId().equals(promised),
                    Promise.CHAINS_ARE_FOLLOWED,
                    () -> source + " meant " + promised + ", but became " + entry);
            venue.tally.add(Milestone.CHAIN_WITH_FAILED_ID, history.entry(source.namedId) == null ? 1 : 0);
        }
    }

    private void requireItsStatus(Request question, FixMessage report) {
        String told = report.text(Tag.FIRST_CL_ORD_ID);
        long position = report.number(Tag.POSITION);
        if (history.orderAt(told, position) != null) {
            requireMeant(told, List.of(question), report);
        }
        String promised = passesAReusedId(question) ? null : promisedOrder(question);
        venue.findings.require(
                promised == null || history.orderAt(promised, position) == null || told.equals(promised),
                Promise.CHAINS_ARE_FOLLOWED,
                () -> question + " meant " + promised + ", but got " + report);
    }

    /** A rival is a reuse of one of its chain's IDs that was sent after the request had come, and before its answer. */
    private void requireMeant(String firstId, List<Request> sources, Object outcome) {
        for (boolean allowsRivals : List.of(true, false)) {
            Set<String> meant = new TreeSet<>();
            sources.forEach(source -> addMeanings(source, allowsRivals ? source : null, meant, new HashSet<>()));
            venue.findings.require(
                    meant.contains(firstId),
                    allowsRivals ? Promise.NO_OTHER_ORDER : Promise.NO_RIVAL_ORDER,
                    () -> sources + " meant " + meant + ", but ended in " + outcome);
        }
    }

    private boolean isOrderBefore(String id, Sequenced amendment) {
        Sequenced order = history.entry(id);
        return order != null && !order.action().hasRef() && order.position() < amendment.position();
    }

    /** Adds the first ID of each order that the request may have meant, and of any rival of {@code raced}. */
    private void addMeanings(Request request, @Nullable Request raced, Set<String> meant, Set<Request> visited) {
        if (!request.action.hasRef()) {
            meant.add(request.id);
        } else if (visited.add(request)) {
            List<Request> uses = usesNamedBy(request, raced);
            uses.forEach(use -> addMeanings(use, raced, meant, visited));
            Sequenced named = history.entry(request.namedId);
            if (named != null
                    && !named.action().hasRef()
                    && sent.usesOf(request.namedId).stream().noneMatch(use -> isKnownTo(request, use))) {
                meant.add(request.namedId); // For all that its gateway knew, that order was on its way.
            }
            if (named != null
                    && named.action().hasRef()
                    && !isOrderBefore(named.firstId(), named)
                    && uses.stream().anyMatch(use -> use.couldBe(named))) {
                // It reached no order, and stands for the ID in its ack, which a resent order may yet bring.
                meant.add(named.firstId());
            }
        }
    }

    /** An acked ID has one meaning for ever. Any other means what it did when the request came. */
    private List<Request> usesNamedBy(Request request, @Nullable Request raced) {
        Sequenced named = history.entry(request.namedId);
        if (named != null && sent.wasAckedBefore(request.namedId, request.sentNs)) {
            return sent.sourcesOf(named);
        }
        List<Request> uses = sent.usesOf(request.namedId);
        boolean isKnown = uses.stream().anyMatch(use -> isKnownTo(request, use));
        boolean isBound = raced == null && isKnown && request.isTimed && request.followsAnAnswer;
        boolean asksAboutAFreeId = request.isQuestion && !isKnown;
        return uses.stream()
                .filter(use -> !isBound || use.sentNs < request.sentNs + READ_LIMIT_NS)
                .filter(use -> (use.connection.equals(request.connection) && !asksAboutAFreeId)
                        ? use.number < request.number || (!use.action.hasRef() && use.sentNs < request.answeredNs)
                        : use.sentNs < request.answeredNs
                                || (raced != null && raced.sentNs <= use.sentNs && use.sentNs < raced.answeredNs)
                                || request.answer == Answer.IN_DOUBT)
                .filter(use -> uses.stream().noneMatch(later -> displaces(later, use, request)))
                .toList();
    }

    /** Whether the request's own connection had given a failed use's ID to another request. */
    private static boolean displaces(Request later, Request use, Request request) {
        return use.hasFailed()
                && use.answeredNs < later.sentNs
                && later.number < request.number
                && later.connection.equals(request.connection)
                && later.flaw == Flaw.NONE
                && later.answer != Answer.INVALID
                && !later.isCopy
                && !later.id.equals(later.namedId);
    }

    /** Whether any ID of the request's chain, its own included, was ever given to requests that name different things. */
    private boolean passesAReusedId(Request request) {
        Set<String> passed = new HashSet<>();
        for (String id = request.isQuestion ? request.namedId : request.id;
                !id.isEmpty();
                id = sent.usesOf(id).get(0).namedId) {
            if (!passed.add(id)
                    || sent.usesOf(id).stream()
                                    .map(use -> use.namedId)
                                    .distinct()
                                    .count()
                            > 1) {
                return true;
            }
        }
        return false;
    }

    /** The manual's two cases: a reuse, and a link that another gateway got sequenced only after it was named. */
    private boolean mayLookReused(Request request) {
        if (!request.action.hasRef()) {
            return false;
        }
        if (passesAReusedId(request)) {
            return true;
        }
        for (List<Request> naming = List.of(request);
                naming.get(0).action.hasRef();
                naming = sent.usesOf(naming.get(0).namedId)) {
            if (naming.stream().anyMatch(this::namesALateLink)) {
                return true;
            }
        }
        return false;
    }

    private boolean namesALateLink(Request request) {
        Sequenced link = history.entry(request.namedId);
        return link != null
                && link.position() > request.heardThrough
                && sent.sourcesOf(link).stream().anyMatch(source -> !cameBefore(source, request));
    }

    /** These replaces have OrdType 2, which a parked stop can't take. */
    private boolean mayDropAStop(Request request) {
        Set<String> meant = new TreeSet<>();
        addMeanings(request, null, meant, new HashSet<>());
        return request.action.kind == ActionKind.REPLACE
                && request.connection instanceof FixConnection
                && meant.stream()
                        .filter(id -> !history.wasTriggeredBy(id, request.heardThrough))
                        .filter(id -> !hadEndedBy(id, request.heardThrough))
                        .flatMap(id -> sent.usesOf(id).stream())
                        .anyMatch(use -> use.action.terms().hasStop());
    }

    private boolean hadEndedBy(String firstId, long position) {
        TrueOrder order = history.orderAt(firstId, position);
        return order != null && order.open() == 0;
    }

    /** The order at the end of a chain without reuse, or null if the request's gateway need not know every link. */
    private @Nullable String promisedOrder(Request request) {
        String id = request.namedId;
        Sequenced entry = history.entry(id);
        if (entry != null && sent.wasAckedBefore(id, request.sentNs)) {
            return entry.firstId();
        }
        List<Request> uses = sent.usesOf(id);
        if (!uses.get(0).action.hasRef()) {
            return id;
        }
        if (entry != null && !isOrderBefore(entry.firstId(), entry)) {
            return null;
        }
        return uses.stream()
                .filter(use -> isKnownTo(request, use))
                // One that drops a stop is invalid, even if an outage made its answer a reject.
                .filter(use -> cameBefore(use, request) || !mayDropAStop(use))
                .findFirst()
                .map(this::promisedOrder)
                .orElse(null);
    }

    private static boolean cameBefore(Request earlier, Request request) {
        return earlier.connection.equals(request.connection) && earlier.number < request.number;
    }

    private static boolean isKnownTo(Request request, Request link) {
        if (link.mayBeUnauthenticated && link.answer == Answer.REJECTED) {
            return false;
        }
        if (cameBefore(link, request)) {
            return true;
        }
        return link.connection.port.equals(request.connection.port)
                && link.flaw == Flaw.NONE
                && link.answer == Answer.REJECTED
                && link.answeredNs < request.sentNs;
    }
}
