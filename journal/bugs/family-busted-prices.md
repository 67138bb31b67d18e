# Family: prices after a bust

A bust undoes a trade, but the trade's price had already gone into the last price, the official prices, tickers and candles. [The list](README.md#busts-and-cuts) has these bugs among the other busts'.

## Why patching failed

| the patch | what it left |
| --- | --- |
| A bust corrected the books' prices, after [a busted price became the close](busted-price-becomes-official-close.md). | [Tickers kept the official price](ticker-keeps-busted-official-price.md), and [an upgrade brought the price back](finish-revives-busted-price.md). |
| The ticker skipped busted trades among its latest 100. | [A busted sweep left it no price](busted-sweep-empties-ticker.md), and the day's high and close stayed wrong. |

Each patch mended one field from what was still in memory. A high, a low or a close is a summary, and a trade can't be taken out of one.

## What replaced it

A candle knows the positions of its trades. When a bust touches one of its prices, the node reads those trades again, and shows nobody the candle until then. The day is made from its candles.
An official price has its date, and a missed close withdraws the old one. [True prices](../true-prices.md) has the options.
