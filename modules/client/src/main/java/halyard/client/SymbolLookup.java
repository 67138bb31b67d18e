package halyard.client;

import halyard.orders.RejectCause;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Judges the symbols that a client's listing lacks. Its gateway may be behind, so only a fresh listing can deny one.
 * The caller's thread waits for that, so its later calls can't pass this one.
 */
final class SymbolLookup {
    private static final Failure JUST_LISTED = new Failure(
            Failure.Kind.REJECTED, RejectCause.OVERLOAD, "the client has only now heard of the symbol; send it again");

    private final Supplier<Listing> listing;
    private final Supplier<CompletableFuture<Listing>> freshListing;
    private final BooleanSupplier isOnOwnThread;
    private final long limitNs;

    SymbolLookup(
            ClientSettings settings,
            Supplier<Listing> listing,
            Supplier<CompletableFuture<Listing>> freshListing,
            BooleanSupplier isOnOwnThread) {
        this.listing = listing;
        this.freshListing = freshListing;
        this.isOnOwnThread = isOnOwnThread;
        limitNs = limitNs(settings);
    }

    /** An action that has waited keeps the other half. */
    static long limitNs(ClientSettings settings) {
        return settings.patienceNs() / 2;
    }

    boolean knows(List<String> symbols) {
        return firstUnknown(symbols) < 0;
    }

    <T> @Nullable CompletableFuture<T> refusalOf(String symbol) {
        return knows(symbol) ? null : refusalOf(Collections.singletonList(symbol));
    }

    /**
     * Null if the listing has them all by now, and otherwise the call's failure. The client's own thread can't wait, so there
     * the call fails even if they turn up.
     *
     * @throws IllegalArgumentException on any other thread, if one is not listed
     */
    <T> @Nullable CompletableFuture<T> refusalOf(List<String> symbols) {
        if (knows(symbols)) {
            return null;
        }
        if (!isOnOwnThread.getAsBoolean()) {
            return await(symbols)
                    .map(failure -> CompletableFuture.<T>failedFuture(new HalyardException(failure)))
                    .orElse(null);
        }
        var refusal = new CompletableFuture<T>();
        var unused = ask(symbols)
                .thenAccept(
                        failure -> refusal.completeExceptionally(new HalyardException(failure.orElse(JUST_LISTED))));
        return refusal;
    }

    /** Gives no failure if the listing has got them all. */
    CompletableFuture<Optional<Failure>> ask(List<String> symbols) {
        return freshListing.get().handle((fresh, thrown) -> judge(symbols, thrown));
    }

    /**
     * Like {@link #ask}, on any thread but the client's.
     *
     * @throws IllegalArgumentException if one is not listed
     */
    Optional<Failure> await(List<String> symbols) {
        // The client's thread may be waiting for a lock that the caller holds.
        Optional<Failure> failure = freshListing
                .get()
                .orTimeout(limitNs, TimeUnit.NANOSECONDS)
                .handle((fresh, thrown) -> judge(symbols, thrown))
                .join();
        if (failure.isPresent() && failure.get().kind() == Failure.Kind.INVALID) {
            throw new IllegalArgumentException(failure.get().reason());
        }
        return failure;
    }

    private Optional<Failure> judge(List<String> symbols, @Nullable Throwable thrown) {
        int unknown = firstUnknown(symbols);
        if (unknown < 0) {
            return Optional.empty();
        }
        String instrument = "instrument '" + symbols.get(unknown) + "'";
        if (thrown == null) {
            return Optional.of(Failure.invalid("there is no " + instrument));
        }
        Failure failure = thrown instanceof HalyardException failed ? failed.failure() : Failure.NO_GATEWAY;
        return Optional.of(new Failure(
                Failure.Kind.REJECTED,
                failure.cause() == null ? RejectCause.UNREACHABLE : failure.cause(),
                "the client can't tell whether there is an " + instrument + ": " + failure.reason(),
                failure.retryAfterMs()));
    }

    private int firstUnknown(List<String> symbols) {
        for (int i = 0; i < symbols.size(); i++) {
            if (!knows(symbols.get(i))) {
                return i;
            }
        }
        return -1;
    }

    private boolean knows(String symbol) {
        return listing.get().instrumentsBySymbol().containsKey(symbol);
    }
}
