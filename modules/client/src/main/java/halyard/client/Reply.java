package halyard.client;

/** Hears how a query ended, exactly once. */
public interface Reply<T> {
    void onAnswer(T answer);

    void onFailure(Failure failure);
}
