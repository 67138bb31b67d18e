package halyard.fakeruntime;

/** Something that has news for a loop's next turn. */
abstract class Inlet {
    boolean isPosted;

    abstract void deliver();
}
