# Family: the libraries' resends

After a move, a library doesn't know which of its unanswered actions were sequenced. The bugs here resent one behind a later call, or took the wrong attempt's ack for their own.
They are listed under [the libraries](README.md#the-libraries-restarts-and-order) and [answers that name no request](README.md#answers-that-name-no-request).

## Why patching failed

| the patch | what it left |
| --- | --- |
| A resend looked at the next action on its order. | It [passed a third](java-resend-passes-third-action.md), or [undid an acked replace](java-resend-undoes-acked-replace.md). |
| Nothing was resent once a later request about its order had left. | [A rejected resend followed a later one](java-resend-follows-later-one.md) on another order. |
| Resends left in rounds. | [A cancel](java-resends-cancel-last.md), [a mass cancel](java-resends-mass-cancel-last.md) and [Python's orders for a new symbol](python-new-symbol-resends-out-of-order.md) fell out of their place. |
| Attempts got random [tags](../attempt-tags.md), after [a receipt hid that its ID was used](just-acked-id-is-no-repeat.md). | [Two programs could draw the same](attempt-tags-collide.md), and [a mass cancel had none](own-resend-called-repeat.md). |

Each rule decided from what the library had heard. But the old connection can deliver an action after anything that was heard, even after a fresh lookup. So the doubt never ended, and each rule only moved the guess.

## What replaced it

The library has its new generation journaled, which shuts the old connection out, and reads its reports up to that entry. Each action in doubt then has its ack, or can never be sequenced.
The price is one round trip before a resend, and some resends become rejects. [A barrier ends doubt](../barrier.md) has the design, and [programs' names](../program-names.md) settle whose an ack is.
