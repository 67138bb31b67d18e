package halyard.runtime;

import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A view of another loop that differs only in how it {@linkplain #connect connects}. */
public interface ForwardingLoop extends Loop {
    Loop loop();

    /** The first loop of a kind among a view and those under it. */
    static <L extends Loop> L unwrap(Loop view, Class<L> kind) {
        return !kind.isInstance(view) && view instanceof ForwardingLoop forwarding
                ? unwrap(forwarding.loop(), kind)
                : kind.cast(view);
    }

    @Override
    default long nanoTime() {
        return loop().nanoTime();
    }

    @Override
    default long recentNanoTime() {
        return loop().recentNanoTime();
    }

    @Override
    default long wallMicros() {
        return loop().wallMicros();
    }

    @Override
    default RandomGenerator random() {
        return loop().random();
    }

    @Override
    default void listen(Address address, int maxFrameLength, Function<Link, LinkHandler> acceptor) {
        loop().listen(address, maxFrameLength, acceptor);
    }

    @Override
    default void listenForClients(Address address, int maxFrameLength, Function<Link, LinkHandler> acceptor) {
        loop().listenForClients(address, maxFrameLength, acceptor);
    }

    @Override
    default Worker worker(String name) {
        return loop().worker(name);
    }

    @Override
    default Worker promptWorker(String name) {
        return loop().promptWorker(name);
    }

    @Override
    default Worker syncWorker(String name) {
        return loop().syncWorker(name);
    }

    @Override
    default LooseWorker looseWorker(String name, boolean isPrompt, Runnable onEnded) {
        return loop().looseWorker(name, isPrompt, onEnded);
    }

    @Override
    default Loop spawn(String name, Function<Loop, Duty> dutyFactory) {
        return loop().spawn(name, dutyFactory);
    }

    @Override
    default void time(AckStage stage, boolean atPrimary, long tookNs, long bytes) {
        loop().time(stage, atPrimary, tookNs, bytes);
    }

    @Override
    default void log(String line) {
        loop().log(line);
    }

    @Override
    default void logAs(String source, String line) {
        loop().logAs(source, line);
    }

    @Override
    default void survive(String remedy, RuntimeException failure) {
        loop().survive(remedy, failure);
    }

    @Override
    default void wake() {
        loop().wake();
    }
}
