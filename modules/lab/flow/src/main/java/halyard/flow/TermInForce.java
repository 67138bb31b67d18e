package halyard.flow;

/** The words of the tif column that stand for a gtc order with a term. */
enum TermInForce {
    AUCTION,
    GTD
}
