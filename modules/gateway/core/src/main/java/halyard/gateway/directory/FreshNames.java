package halyard.gateway.directory;

import halyard.gateway.base.Chores;
import halyard.gateway.base.Context;
import halyard.gateway.base.FairPlaces;
import halyard.gateway.base.Position;
import halyard.gateway.base.Waitlist;
import halyard.orders.Action;
import halyard.orders.RejectCause;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * "There is no such name" answers a query, and so does a list of all names. Each waits here until the core has heard all that
 * the shards had defined when it was asked. Only the answer waits, so no other request is held up.
 */
public final class FreshNames {
    /** Tells a position that covers all that a shard has made final by now, unless the wait ends first. */
    public interface Positions {
        void await(int shard, BooleanSupplier hasEnded, LongConsumer listener);
    }

    private static final UnknownName IMPOSSIBLE = (firm, answerByNs, deny, retry) -> deny.run();

    private final Context context;
    private final DirectoryCopies directory;
    private final Positions positions;
    private final FairPlaces places;
    private final Waitlist<Wait> waits = new Waitlist<>(Wait::endIfOver);

    public FreshNames(Context context, DirectoryCopies directory, Positions positions) {
        this.context = context;
        this.directory = directory;
        this.positions = positions;
        places = new FairPlaces(context.settings().queries());
    }

    /** Any shard may list a symbol. */
    public UnknownName ofSymbol(String symbol) {
        return nameOn(directory.shards, () -> directory.instruments.bySymbol(symbol) != null);
    }

    /** For a client that is told each listing, and judges symbols itself: any that it hasn't been told by the denial. */
    public UnknownName ofUntoldSymbols() {
        return nameOn(directory.shards, () -> false);
    }

    /** It is denied if any of them is. */
    public UnknownName ofInstruments(int... instruments) {
        var shards = new ArrayList<ShardRules>();
        for (int instrument : instruments) {
            if (instrument < 1 || instrument > Action.MAX_INSTRUMENT) {
                return IMPOSSIBLE;
            }
            ShardRules shard = directory.shards.withInstrument(instrument);
            if (!directory.instruments.has(instrument) && !shards.contains(shard)) {
                shards.add(shard);
            }
        }
        return nameOn(shards, () -> Arrays.stream(instruments).allMatch(directory.instruments::has));
    }

    /** Only shard 0 grants accounts, and never one that has been another firm's. */
    public UnknownName ofAccount(int firm, long account) {
        int owner = account < 1 || account > Integer.MAX_VALUE
                ? -1
                : directory.longest().firmOf((int) account);
        return owner != 0 && owner != firm
                ? IMPOSSIBLE
                : nameOn(
                        List.of(directory.shards.get(0)),
                        () -> directory.longest().accountsOf(firm).contains((int) account));
    }

    /** For a list of all instruments. The listener hears which shards' it may lack, perhaps during this call. */
    public void awaitListings(int firm, long answerByNs, Consumer<List<Integer>> listener) {
        await(
                directory.shards,
                firm,
                answerByNs,
                unheard -> listener.accept(
                        unheard.stream().map(shard -> shard.index).toList()));
    }

    public boolean areAwaited() {
        return !waits.isEmpty();
    }

    /** Returns how long it can wait. */
    public long work() {
        waits.look();
        return waits.isEmpty() ? Long.MAX_VALUE : Chores.TICK_NS;
    }

    private UnknownName nameOn(List<ShardRules> shards, BooleanSupplier hasTurnedUp) {
        return (firm, answerByNs, deny, retry) -> {
            Consumer<List<ShardRules>> answer = unheard -> {
                if (unheard.isEmpty() && !hasTurnedUp.getAsBoolean()) {
                    deny.run();
                } else {
                    retry.accept(causeOf(unheard));
                }
            };
            if (shards.stream().allMatch(directory::knowsListingsOf)) {
                await(shards, firm, answerByNs, answer);
            } else {
                answer.accept(shards); // The others' word would settle nothing.
            }
        };
    }

    private RejectCause causeOf(List<ShardRules> unheard) {
        return unheard.stream()
                .filter(shard -> !directory.knowsListingsOf(shard))
                .map(shard -> shard.replicas.absenceCause())
                .findFirst()
                .orElse(RejectCause.OVERLOAD);
    }

    private void await(List<ShardRules> shards, int firm, long answerByNs, Consumer<List<ShardRules>> listener) {
        if (places.hasRoomFor(firm)) {
            places.take(firm);
            waits.add(new Wait(shards, firm, context.busyNsAt(answerByNs), listener));
            context.loop().wake();
        } else {
            listener.accept(shards);
        }
    }

    private final class Wait {
        private final List<Part> parts = new ArrayList<>();
        private final int firm;
        private final long answerByNs;
        private final Consumer<List<ShardRules>> listener;
        private boolean hasEnded;

        Wait(List<ShardRules> shards, int firm, long answerByNs, Consumer<List<ShardRules>> listener) {
            this.firm = firm;
            this.answerByNs = answerByNs;
            this.listener = listener;
            for (ShardRules shard : shards) {
                var part = new Part(shard);
                parts.add(part);
                positions.await(shard.index, () -> hasEnded, position -> part.position = position);
            }
        }

        boolean endIfOver() {
            hasEnded = context.clock().busyNs() > answerByNs
                    || parts.stream().noneMatch(part -> part.isInTouch() && !part.isHeard());
            if (hasEnded) {
                places.release(firm);
                listener.accept(parts.stream()
                        .filter(part -> !part.isHeard())
                        .map(part -> part.shard)
                        .toList());
            }
            return hasEnded;
        }
    }

    private final class Part {
        final ShardRules shard;
        long position = Position.NONE;

        Part(ShardRules shard) {
            this.shard = shard;
        }

        /** A shard that has started afresh has other rules, and other positions. */
        boolean isInTouch() {
            return shard.equals(directory.shards.get(shard.index)) && directory.knowsListingsOf(shard);
        }

        boolean isHeard() {
            return position != Position.NONE && isInTouch() && shard.haveAllUpTo(position);
        }
    }
}
