package halyard.replication;

/** The rule of the whole design: an entry is final once two sites have it on disk in the current epoch. */
final class Finality {
    private Finality() {}

    static void advanceAsPrimary(Standing self, Peer first, Peer second) {
        long a = self.countedSync();
        long b = first.follows(self.epoch) ? first.said.synced() : 0;
        long c = second.follows(self.epoch) ? second.said.synced() : 0;
        long onTwoDisks = Math.max(Math.min(a, b), Math.min(Math.max(a, b), c));
        // An inherited entry on two disks can still lose to a later epoch, until the start record is there too.
        if (onTwoDisks >= self.startRecordEnd) {
            self.journal.learnFinal(onTwoDisks);
        }
    }

    /** A backup needs no further round trip: it is one of the two disks, and the primary announces the other. */
    static void advanceAsBackup(Standing self, Peer primary, long sameAsPrimaryUpTo) {
        self.journal.learnFinal(Math.min(sameAsPrimaryUpTo, primary.said.knownFinal()));
        long onTwoDisks = Math.min(self.countedSync(), primary.said.synced());
        if (onTwoDisks >= primary.said.startRecordEnd()) {
            self.journal.learnFinal(onTwoDisks);
        }
    }
}
