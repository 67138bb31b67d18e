# Load profiles

## The problem

Even, uniform load flatters a venue: no queue builds, every book is shallow, and no cancel races its order. An hour of
Apple on Nasdaq (LOBSTER's sample) shows what real flow does: 46% of actions are cancels, there is one trade in 22
actions, 9% of cancels come within 2 ms of their order and 28% within 70 ms, and most actions arrive in clumps. The
profiles have to look like that at 400,000/s over 2,400 instruments, and cost far less to make than to serve.

## Decisions

These were reasoned out, and only the chosen way was built.

- **Open loop, with no book inside.** A generator that knew its fills would need a matcher, and its rows would depend on
  the venue's order of arrival. Instead every order that can rest is cancelled in the end, which bounds the books
  whatever was matched or rejected. The price is that 4 to 5% of actions name an order that has already filled.
- **Lifetimes count rows, not time.** With a clock, a burst would be nearly all new orders, since few cancels fall due
  in one millisecond, and the seconds after a spike would be all cancels. Counting rows keeps the mix the same throughout.
- **A shorter tail than Nasdaq's.** Its p99 lifetime is 114 s, longer than a whole spike, so a run would never reach a
  steady mix. Ours keeps the short end (9% within 2 ms, 32% within 70 ms) and stops at 10 s a step. Open orders level off
  after about 8 s. Deep books are the job of `fill`.
- **Bursts are placed, not hoped for.** Each second has three milliseconds of exactly ten times the mean, over lognormal
  noise, and is scaled to its exact count. Two runs thus meet the same peak.
- **Mids don't depend on the seed,** so one run can follow another, or a `fill`, in the same books.
- **More than one market.** Tuned on the Nasdaq-like mix alone, the venue broke on a storm of cancels and on one of resubmissions. So a flow is
  now a `Mix` of traders and an `Overlay` that takes some of its rows. The mixes were chosen to be far apart, not fitted to data.
- **A storm cancels real orders.** Cancels of unknown IDs would skip the book. The 2 million orders are made twice from one seed, not kept.
- **Old IDs are drawn at random** from a sample of the whole run. Replaying the run from its start needs no memory, but would read the history in order.

## What was measured

Rates are for one thread on a busy 32-vCPU machine, three runs at a time.

| | first version | now | what changed |
| --- | ---: | ---: | --- |
| actions for each trade, `normal` | 17 | 19 | Takers went from 6.2% to 5.2% of new orders. `spike` has 16. |
| generated rows/s | 2.5 to 3.6 M | 6.8 to 7.2 M | See below. |
| file rows/s | 0.8 to 1.0 M | 1.7 to 1.8 M | Fields are read in place, without a string for each. |

We expected the formatting of IDs to be the generator's main cost. A profile put cache misses in the timing wheel first
(535 samples), ahead of making and parsing UUID text (232). So the wheel's heads went from 2 MB to 512 KB, the next 16
buckets' lists are walked side by side so that their misses overlap, and UUIDs are drawn in their packed form. The three
changes were measured together. One thread is then enough, so a profile is not split among threads.

## The shape of `normal` and `spike`

They make a trade for every 16 to 19 actions, and every second has exactly the rate. The hot instrument changes in mid-peak. The other instruments follow Zipf's law, as do accounts.
Accounts that don't use UUIDs count up. `ProfileTest` checks the shape.
