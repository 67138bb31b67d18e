package halyard.check;

/** One message about a sequenced action, as one client saw it. Mutable, so that recording makes no garbage. */
abstract sealed class Sighting permits SeenAck, SeenFill, SeenUpdate {
    final Stamp stamp = new Stamp();
    /** Microseconds into the run. */
    long seenAt;

    /** Codes the message's own fields. The stamp must have been coded first. */
    abstract void codeBody(Coder coder);

    /** Codes all of it, so that it can be read without anything that came before. */
    void code(Coder coder) {
        stamp.code(coder);
        seenAt = coder.number(seenAt);
        codeBody(coder);
    }

    abstract boolean showsTrade();
}
