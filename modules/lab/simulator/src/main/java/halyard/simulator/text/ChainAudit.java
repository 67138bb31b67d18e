package halyard.simulator.text;

import halyard.fix.wire.Tag;
import halyard.orders.ActionKind;
import halyard.orders.Outcome;
import halyard.simulator.Milestone;
import halyard.simulator.text.Findings.Promise;
import halyard.simulator.text.Request.Answer;
import halyard.simulator.text.Request.Flaw;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An amendment reaches the order that its sender named, or none. It does reach it, but for the cases that the manual lists. A request's
 * <em>chain</em> is itself, then its connection's latest request with the ID that it names, and so on while those are amendments.
 */
final class ChainAudit {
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
                checkReached(sources, entry.firstId(), entry.position() - 1, entry);
                venue.findings.require(
                        entry.outcome() != Outcome.RESERVED
                                || sources.stream().anyMatch(source -> mayReserve(source, entry.firstId())),
                        Promise.NO_OTHER_ORDER,
                        () -> sources + " reserved the ID of another order: " + entry);
            }
        }
        for (Request question : sent.questions()) {
            FixMessage report = question.statusReport;
            if (report != null) {
                checkReached(List.of(question), report.text(Tag.FIRST_CL_ORD_ID), report.number(Tag.POSITION), report);
            }
        }
        for (Request request : sent.all()) {
            venue.findings.require(
                    request.answer != Answer.INVALID
                            || request.flaw != Flaw.NONE
                            || (request.isCalledAmbiguous && mayBeAmbiguous(request))
                            || mayBeCheckedAgainstADuplicate(request)
                            || mayDropAStop(request),
                    Promise.CHAINS_ARE_FOLLOWED,
                    () -> "nothing was wrong with " + request);
        }
    }

    /** One of the sources was taken to mean a first ID, with the journal at a position. */
    private void checkReached(List<Request> sources, String firstId, long position, Object outcome) {
        if (firstId.equals(orderOf(firstId, position))) {
            venue.findings.require(
                    sources.stream().anyMatch(source -> mayMean(source, firstId, position)),
                    Promise.NO_OTHER_ORDER,
                    () -> sources.stream().map(this::chainOf).toList() + " ended in " + outcome);
            List<Request> chain = chainOf(sources.get(0));
            venue.tally.add(Milestone.CHAIN_WITH_FAILED_ID, history.entry(chain.get(0).namedId) == null ? 1 : 0);
            venue.tally.add(Milestone.CHAIN_WITH_REUSED_ID, chain.stream().anyMatch(this::namesAReusedId) ? 1 : 0);
        }
        String promised = sources.size() == 1 ? promisedOrder(sources.get(0), position) : null;
        venue.findings.require(
                promised == null || promised.equals(firstId),
                Promise.CHAINS_ARE_FOLLOWED,
                () -> chainOf(sources.get(0)) + " meant " + promised + ", but ended in " + outcome);
    }

    /** With no link, a request means what the journal has under the very ID that it names. Nothing can know better. */
    private boolean mayMean(Request request, String firstId, long position) {
        if (firstId.equals(orderOf(request.namedId, position)) && !surelyHasLink(request)) {
            return true;
        }
        return chainOf(request).stream()
                .anyMatch(naming -> firstId.equals(orderOf(naming.namedId, position))
                        && (namesAnEarlierOwnId(naming) || (!naming.equals(request) && mayHaveHeardOfNamed(naming))));
    }

    /** An ID that its connection has given again may be another order's, which would be cancelled as it arrives. */
    private boolean mayReserve(Request cancel, String id) {
        return cancel.namedId.equals(id)
                || chainOf(cancel).stream()
                        .anyMatch(naming -> naming.namedId.equals(id)
                                && usesBefore(cancel, id).allMatch(use -> wasSentBefore(use, naming)));
    }

    private @Nullable String promisedOrder(Request request, long position) {
        List<Request> chain = chainOf(request);
        if (chain.size() == 1) {
            return orderOf(request.namedId, position);
        }
        return isInDoubt(chain) || chain.stream().anyMatch(naming -> namesADeadEnd(naming, firstOf(chain)))
                ? null
                : orderOf(firstOf(chain).namedId, position);
    }

    /** Only a request that names an ID for which its connection has had no ack of a met order, and only in a listed case. */
    private boolean mayBeAmbiguous(Request request) {
        List<Request> chain = chainOf(request);
        return chain.size() > 1 && !wasKnownToMeanAnOrder(request) && isInDoubt(chain);
    }

    private boolean wasKnownToMeanAnOrder(Request request) {
        return orderOf(request.namedId, Long.MAX_VALUE) != null
                && usesBefore(request, request.namedId).allMatch(use -> wasAckedBefore(use, request));
    }

    /** The cases of docs/http.md, under "An ID that has no ack". */
    private boolean isInDoubt(List<Request> chain) {
        return chain.stream().anyMatch(naming -> !naming.isOrdered || namesTwoRequests(naming))
                || beginsWithAnUnheardId(firstOf(chain));
    }

    /** A resend is the same request. But an amendment that another connection got sequenced may have become the chain's root. */
    private boolean namesTwoRequests(Request request) {
        List<Request> uses = sent.usesOf(request.namedId);
        return (uses.size() > 1 && !uses.stream().allMatch(uses.get(0)::isSameAs))
                || (uses.size() > 1
                        && history.entry(request.namedId) != null
                        && !uses.stream().allMatch(use -> use.connection.equals(request.connection)));
    }

    /** Its connection had not sent that ID, and its session's holder may have sent it too late for the gateway to have heard. */
    private boolean beginsWithAnUnheardId(Request first) {
        List<Request> uses = sent.usesOf(first.namedId);
        if (usesBefore(first, first.namedId).anyMatch(use -> use.isOrdered || wasAckedBefore(use, first))) {
            return false;
        }
        Sequenced root = history.entry(first.namedId);
        return uses.size() > 1
                || (root != null
                        && !(uses.get(0).isOrdered
                                && root.action().kind != ActionKind.CANCEL
                                && namesAnEarlierOwnId(first)));
    }

    /** A cancel that came first has ended its order. A replace that did is known only to the connection that sent both. */
    private boolean namesADeadEnd(Request naming, Request first) {
        Sequenced link = history.entry(naming.namedId);
        return !naming.equals(first)
                && link != null
                && orderOf(link.id(), Long.MAX_VALUE) == null
                && (link.action().kind == ActionKind.CANCEL
                        || usesBefore(first, first.namedId).noneMatch(use -> use.isOrdered && use.flaw == Flaw.NONE));
    }

    private static Request firstOf(List<Request> chain) {
        return chain.get(chain.size() - 1);
    }

    private static boolean wasAckedBefore(Request use, Request later) {
        return use.answeredNs < later.sentNs && !use.hasFailed() && use.answer != Answer.IN_DOUBT;
    }

    /** It, or an order of which it is a resend on the connection of the later request. */
    private boolean wasSentBefore(Request use, Request later) {
        return use.number < later.number
                || (!use.action.hasRef()
                        && use.connection.equals(later.connection)
                        && usesBefore(later, use.id).anyMatch(use::isSameAs));
    }

    /** The first ID of the order that an ID means at a position, if any. */
    private @Nullable String orderOf(String id, long position) {
        Sequenced entry = history.entry(id);
        Sequenced order = entry == null || entry.position() > position ? null : history.entry(entry.firstId());
        return order != null
                        && !order.action().hasRef()
                        && order.position() <= Objects.requireNonNull(entry).position()
                ? order.id()
                : null;
    }

    private List<Request> chainOf(Request request) {
        var chain = new ArrayList<Request>();
        for (Request link = request; link != null && link.action.hasRef(); link = linkOf(link)) {
            chain.add(link);
        }
        return chain;
    }

    /** A request that names itself begins no chain. */
    private @Nullable Request linkOf(Request request) {
        return request.connection instanceof HttpPipeline
                ? null
                : usesBefore(request, request.namedId)
                        .reduce((earlier, later) -> later)
                        .filter(use -> use.action.hasRef() && (!use.id.equals(use.namedId) || linkOf(use) != null))
                        .orElse(null);
    }

    private Stream<Request> usesBefore(Request request, String id) {
        return sent.usesOf(id).stream()
                .filter(use -> use.connection.equals(request.connection) && use.number < request.number);
    }

    /** A link lasts until its connection is sent an ack with that ID. */
    private boolean surelyHasLink(Request request) {
        List<Request> chain = chainOf(request);
        Sequenced named = Objects.requireNonNull(history.entry(request.namedId));
        return chain.size() > 1
                && chain.get(1).isOrdered
                && chain.stream().noneMatch(link -> link.isCopy)
                && (named.session() != request.connection.session
                        ? usesBefore(request, named.id()).allMatch(use -> use.answer == Answer.REJECTED)
                        : sent.sourcesOf(named).stream().allMatch(source -> follows(source, request)));
    }

    private boolean namesAnEarlierOwnId(Request request) {
        Sequenced named = Objects.requireNonNull(history.entry(request.namedId));
        return named.session() == request.connection.session
                && sent.sourcesOf(named).stream().anyMatch(source -> wasSentBefore(source, request));
    }

    /** An ID counts if the journal had it when the request was read, unless the session had moved on. FIX also goes by its reports. */
    private boolean mayHaveHeardOfNamed(Request request) {
        Sequenced named = Objects.requireNonNull(history.entry(request.namedId));
        return !surelyHasLink(request)
                && (request.connection instanceof FixConnection || named.position() <= request.historyWhenRead)
                && sent.sourcesOf(named).stream()
                        .anyMatch(source -> source.sentNs < request.answeredNs
                                && !follows(source, request)
                                && (request.connection instanceof FixConnection || !succeeds(source, request)));
    }

    private static boolean succeeds(Request later, Request request) {
        return later.isOrdered
                && later.connection.session == request.connection.session
                && later.number > request.number;
    }

    private static boolean follows(Request later, Request request) {
        return later.connection.equals(request.connection) && later.number >= request.number;
    }

    private boolean namesAReusedId(Request request) {
        return sent.usesOf(request.namedId).size() > 1;
    }

    /** A FIX replace is not let through to another order than that of the unanswered new which it names. */
    private boolean mayBeCheckedAgainstADuplicate(Request request) {
        return request.action.kind == ActionKind.REPLACE
                && request.connection instanceof FixConnection
                && namesAReusedId(request)
                && usesBefore(request, request.namedId)
                        .anyMatch(use -> !use.action.hasRef() && use.answeredNs > request.sentNs);
    }

    /** These replaces have OrdType 2, which a parked stop can't take. */
    private boolean mayDropAStop(Request request) {
        return request.action.kind == ActionKind.REPLACE
                && request.connection instanceof FixConnection
                && chainOf(request).stream()
                        .flatMap(naming -> Stream.of(naming.namedId, orderOf(naming.namedId, Long.MAX_VALUE)))
                        .filter(id -> id != null && !history.wasTriggeredBy(id, request.heardThrough))
                        .filter(id -> !hadEndedBy(id, request.heardThrough))
                        .flatMap(id -> sent.usesOf(id).stream())
                        .anyMatch(use -> use.action.terms().hasStop());
    }

    private boolean hadEndedBy(String firstId, long position) {
        TrueOrder order = history.orderAt(firstId, position);
        return order != null && order.open() == 0;
    }
}
