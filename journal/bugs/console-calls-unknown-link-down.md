# The console called a sound link down

## Found by

The model tester of the console.

## How it showed

With North's and South's engines killed and nothing else, it said "The link between North and South is down".

## Cause

A link was down whenever neither end heard a replica at the other, and a dead engine is as silent as a cut link.

## Fix

A link is down only if it hides a replica that another site, or its own, hears, for four pictures in a row. Otherwise it is unknown.
The cluster's test expected `down` for the link to a site without power. It now expects `unknown` there, and `down` while that site is isolated.

## Cost

A cut shows as `unknown` for about 1.5 s before it is called down.

## Test

In the console's `stale.test.js`, against scripted gateways: "a link between two dead engines is unknown".
