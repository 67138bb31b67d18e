package halyard.book;

import halyard.book.markets.Protections;
import halyard.book.resting.RestingOrders;
import halyard.orders.Rules;

/** What the rules of one shard's books share. */
record Parts(
        RestingOrders resting,
        Rules rules,
        Steps steps,
        Protections protections,
        Refusals refusals,
        Fills fills,
        Match match,
        Matcher matcher,
        Phases phases) {
    static Parts of(RestingOrders resting) {
        Rules rules = resting.rules();
        var steps = new Steps(resting);
        var protections = new Protections(resting.markets());
        var refusals = new Refusals(resting, rules, protections);
        var fills = new Fills(resting, steps, protections);
        var match = new Match(resting, steps, fills);
        var matcher = new Matcher(resting, rules, refusals, steps, match);
        var phases = new Phases(resting, rules, steps);
        return new Parts(resting, rules, steps, protections, refusals, fills, match, matcher, phases);
    }
}
