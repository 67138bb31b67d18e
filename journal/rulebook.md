# The rulebook

Halyard couldn't open a market, stop a runaway price or limit an account's risk. Each of these must act between two fills, so it belongs in the matcher,
where a rule that is changed later makes old journals replay otherwise. So the rules were settled first in `lab/reference-book`. The [engine](market-engine.md) now has them all.

They follow a draft drawn from the documents of Xetra, T7, London, Nasdaq, CME, Binance and Deribit. The code's comments cite the numbers below.

## The rules

They add to [matching.md](../docs/matching.md). One input gives a list of *steps*. A step is one order's result and fills, or a bust, and takes its
instrument's next sequence number. A *notice*, such as a change of phase, takes none and names the last one.

### G. General

1. Time is the highest stamp that the shard has had, unless a later one is over a minute behind. The primary journals ticks, random draws and sweeps' cancels.
2. Triggers, expiries, protection's cancels, busts and each buy of an uncross are steps. An order keeps its first order ID.
3. After an incoming order's match, or a whole uncross: the last price moves, tripped quotes are cancelled, and triggered stops run. All that ends before the next input.
4. At each resting order, an incoming one tests its limit, the band, self-trade and the corridors, in that order.
5. After the [controls' refusals](../docs/controls.md#instruments) come `REFUSED_PHASE`, `_EXPIRED`, `_STOP_PRICE`, `_FROZEN`, `_RISK` and `_WOULD_CROSS`.
6. Arithmetic is exact. Corridors, auction volumes, risk use and protection totals can all pass 64 bits.
7. One input's incoming orders make at most a million trades and self-trade cuts. One that would make another is cancelled. A `fok` instead counts only the first million orders.

### A. Call auctions

1. The *phase* is continuous or a call, apart from the trading state. In a call nothing trades, and the book may cross.
2. A call refuses `ioc`, `fok`, post and plain market orders. An `auction` order, limit or market, is taken only in a call. The uncross cancels what is left of those, by order ID.
3. The candidates for the price are every limit and the last price. Keep those with the most volume, and then the least surplus. Of those with a buy surplus keep the
   highest, and with a sell surplus the lowest. Take the nearest to the last price, or the lowest if there is none. Market orders and reserves count.
4. Each side is ranked once: market orders, price, time. Each buy in turn takes from the sells, all at that price.
5. A tick publishes the indicative price, or else the best limits, if anything has changed and a second has passed. Reserves don't count in it.
6. A call lasts its minimum and a drawn extra, and ends at the first tick after that. The operator names its kind and the state that follows. The price stays as that kind's *official price*.
7. Only an open instrument uncrosses, and reopening starts the time again. A price outside the band holds the call until the band is widened.
8. A call of another kind cancels the `auction` orders of the one that it takes over. A closing call lapses with its day: the next tick, call, uncross or state cancels them,
   closes an open instrument unless it is that state, and leaves a crossed book in a reopening call.
9. A call that equals the one that opened or closed the instrument is declined, until it stops or reopens, or ends a day open. An uncross of the venue spares a call that a corridor began.

### V. Volatility interruptions

1. The dynamic corridor lies around the last price. The static one lies around the day's last auction price, or the previous day's last price. The operator may set both.
2. A price is inside if `|price - reference| x 10,000 <= reference x basis points`. With no width or reference, all are.
3. An order whose next trade would be outside either begins a call. Its fills stand, and its remainder rests if it may. A `fok` never begins one.
4. An operator's call that would end outside goes on as an interruption. An interruption that would end outside the wide corridor waits for the operator.

### R. Risk limits

1. A limit is for an account in an instrument. Of the firm's and the operator's, the lower holds.
2. Long use is today's bought less sold, plus open buys, with reserves, parked stops and quotes. Short use is its mirror. A firm's trades count from its first limit on.
3. A new, replace or quote that raises its side's use above the limit is refused whole. Nothing else is tested.
4. Lowering a limit cancels nothing. The end of a day zeroes bought and sold.

### S. Stops

1. A stop is `gtc`, `day` or `gtd`, with a limit or none, and no peak. It is `PARKED` off the book and the feed.
2. One that the last price has already reached is refused.
3. Any trade at or above a buy's stop price triggers it, or at or below a sell's. An operator's reference doesn't.
4. One step's stops go buys from the lowest and sells from the highest, then by age, and of the two heads the older. They join the back of one queue.
5. A triggered stop is an incoming order. Where the band would refuse it, it is `CANCELLED_UNFILLED`. In a call, one with no limit waits as an `auction` order.
6. A replace may change its stop price, is tested by S2, and makes it the youngest. A reduce keeps its age.

### D. Good till date

1. The expiry is at most 360 days ahead. One that is not after the order's stamp is refused. Replaces and the end of a day leave it.
2. Before any order, quote, tick or cancel in a book, its due orders expire: the earliest first, then by order ID. That holds in halts and calls.

### B. Busts

1. An operator busts a whole trade, named by sequence number and fill index. A repeat gives the first answer.
2. Nothing returns to the book. Each order's filled and total quantities fall.
3. Today's bought and sold are corrected. Stops and protection totals stay.
4. The books keep no trades, so the bust's sender corrects the prices that it gave, from the history. A correction applies only while the price is still the wrong one.

### Q. Quotes

1. An account has at most one bid quote and one offer quote in an instrument. They are `day` limit orders.
2. An entry sets both prices and open sizes, and size 0 removes a side. The same price with no more size keeps the order, with its name. Other old sides leave, the bid
   enters, and then the offer: always two steps. If either is refused, both are. A side that a sweep covers is never kept, and nor is any by a quote whose ID is reserved.
   A kept side that another session shrinks also gets a cut.
3. A mass quote is one such input for each instrument. Splitting it is a gateway's work.
4. Protection totals an account's quote fills that are younger than its window. If the volume or the net is over its limit, its quotes are cancelled and the totals cleared.
5. Later quotes are then `REFUSED_FROZEN` for the freeze time, or until a reset if that is 0. Removing a quote is always allowed.

### I. Icebergs

1. An iceberg is a `gtc`, `day` or `gtd` limit order of at most 100 peaks.
2. Only what is shown trades in its turn. A new peak joins the back of the level at once.
3. Incoming, or in an uncross, all of it trades. It goes to the back only if a new peak was begun.
4. A `fok` is decided by a dry run.
5. A reduce, or a replace that keeps priority, takes the reserve first. Any other replace shows a fresh peak.

### T. Self-trades

The incoming order's mode decides: `cancel_incoming`, `cancel_resting`, `cancel_both`, or `decrement`, where both lose the smaller open quantity. A `fok` that can't trade all of its quantity
changes nothing. An uncross has no prevention.

## Choices

### Numbers and steps

| question | chosen | why, and what lost |
| --- | --- | --- |
| How many numbers does an uncross take? | One for each buy that trades, and each leftover. | With one in all, a fill would have to name both orders, and 500,000 orders would make one feed update. This way a fill still follows its taker, as every reader assumes, and an older client can be told of each step as of a replace. |
| And a quote? | Two, next to each other. Sides that leave are *cuts* in the bid's step. | A step for each withdrawal makes four for a usual requote, where two replaces take two. |
| Protection between a quote's sides? | No. The offer enters, and the cancels follow its step. | It keeps the answer in one piece, and changes no trade: if the bid traded, the offer can't. |
| A resting order that self-trade prevention hits? | A cut, in the incoming order's step. | As a later step it would leave the public book crossed in between. As an earlier one it would need the match's result first. |
| Phases and prices? | Notices. An interruption's follows the step that began it. | An older client would see a gap, as with [halts](trading-status.md). |
| Priority? | The step's number, or the book's last priority plus one if that is more. | Two icebergs that refill in one step would tie. A checkpoint must keep the last priority. |
| Which input ends a call? | Only a tick, or the operator. A late order still joins. | Otherwise a client's ack could wait behind an uncross. |
| Who draws an interruption's end? | The primary, afterwards, naming the draw's number. The first stands. | The matcher begins the call, and has no randomness. A new primary may draw again without harm. |
| When do orders expire? | Before their own book's next input. | Expiring the whole shard at each input gives the same steps in each instrument, for more work. So an action's step need not be the first of its list. |
| Delisting, and an account's block? | A setting and a sweep. Delisting is a halt for good. | Sweeps are already paced and survive takeovers, and every client knows `REFUSED_HALTED` and `REFUSED_BLOCKED`. |

### Where the draft was silent, or was changed

| case | chosen | why |
| --- | --- | --- |
| A closing uncross reaches stops. | They stay parked until a later trade reaches them. The draft has every auction trigger. | They would trade after the close, at other prices. |
| An operator's call during another call. | It takes over, unless it is the same request. | A close during an interruption would be lost, and trading would go on. |
| A call with no volume. | The official price is the last price, with volume 0. | Otherwise yesterday's close would stand. The static reference stays. |
| Market orders in a call. | Not on the feed, but in the indicative price. | Readers have no level for them. |
| A post order's replace in a call. | Not tested for crossing. | An order that is already crossed couldn't move part of the way back. |
| A forced uncross. | Passes the corridors, but not the band or a halt. | Nothing trades outside a band. |
| Which risk row holds? | For each of firm and operator, the first of: account and instrument, account, the firm's default for the instrument, its default. | 1.8 million accounts need no rows, and one may have more than the default. |
| Who unblocks an account? | Firm and operator each lift only their own block. | A firm mustn't undo the venue's. |
| A blocked owner's stop triggers before the sweep reaches it. | It is cancelled. | It would be a new order. |
| A replace with a stop price, after the trigger. | `REFUSED_STOP_PRICE`. Without one, a parked stop keeps its own. | Its sender takes the order for parked. An older client can't name a stop price. |
| A replace to over 100 peaks. | `REFUSED_TOO_LARGE`. | Only the matcher knows the peak. |
| An expiry over 360 days ahead. | Malformed, by `OrderTerms.problem`. | It leaves the ID free, and can't newly fail a resubmission. |
| A cancel or replace names a quote's ID. | `REFUSED_NO_OPEN_ORDER`. Sweeps go by order ID. | Two orders have that name. |
| Protection trips. | The account's quotes in the shard's other books are cancelled at the end of the input, and not frozen. | A freeze time and its reset belong to one instrument's setting. A quote that was already on its way there [is refused](bugs/quote-enters-after-trip.md). |
| Protection is set again. | A change clears the totals, and ends no freeze. | A longer window would count only the fills that happened to be kept. |
| A bust of an earlier day's trade. | Risk use stays. | That day's totals are gone. |

## One matcher

The checker asks what an action would do, so the rules only read the book. A second matcher for the new rules would have left that path alone, but stated price and time priority twice,
and the checker will need the new rules too. So `Match` walks the book without changing it, and keeps refilled peaks in a queue of its own. A `fok`'s dry run is then that same walk.

The reference book has its own `Decision` and `Cause`, in the order of the rules. `gtd` and `auction` are a `gtc` with a term, because the time in force is stored and sent.

Plain flow is no slower. On 4 million actions of `spike`, with old and new run alternately on an idle 32-core EPYC, as median (range):

| path | 0.2.0 | with the rules |
| --- | --- | --- |
| the checker's calls, ns an action, 4 runs | 1,422 (1,209 to 1,596) | 1,359 (1,224 to 1,703) |
| `ReferenceBooks.apply`, ns an action, 4 runs | 2,479 (2,438 to 2,896) | 2,364 (2,272 to 2,610) |
| `halyard match`, s, 6 runs | 4.77 (4.51 to 5.18) | 4.73 (4.49 to 4.91) |
| `halyard match --reference`, s, 4 runs | | 16.0 (15.3 to 20.7), with the same output |

The first parser looked for the operator's words before the usual ones, and `match` took 5.2 s against 4.5 s, though on flows of different seeds.

## Flow files

`halyard match` takes [further columns and rows](../docs/flow.md#auctions-and-order-terms). `load` stops at the first of the operator's rows. Skipping it, as a malformed
one is, was rejected: after a skipped `call`, every order meant for the auction would trade at once.

## Evidence

- The 20 examples that Xetra, Binance and Deribit publish pass, as do 11 from a separate model. Two of Xetra's (4b and 5a) are taken by its prose, which they contradict.
- All 546 trades of Shanghai's opening and closing auctions in 600519 on 2023-02-07 come out in order, and 185 of 186 indicative prices. The other is a tie that
  Shanghai breaks midway between two limits. The data is the exchange's, by way of [fpga2u/AXOrderBook](https://github.com/fpga2u/AXOrderBook). Neither set is in the repository.
- `src/test/cases` has 55 cases of our own. `RulebookPropertyTest` rebuilds the books from the steps alone, on random inputs that mix every feature.
- Some 340 one-line changes were tried on the rules. Eighteen showed a missing test, such as for A3's least surplus, and got one. Those that remain change no result, or are in the call that only the engine's comparison uses.


