# Open: reduces are shed after all engines restart at the peak

**Found by** the audit, with seed 196670, once [held cancels](held-cancel-called-overload.md) had their right cause.

**How it showed.** `audit/run --background 400000 --only kill-all` failed "Cancels are served first" 53 times. The three that it printed were resubmitted reduces over HTTP and WebSocket. One cancel in 2,140 was shed too.

**Cause.** Not traced. The fix for [resent-replace-not-looked-up](resent-replace-not-looked-up.md) is suspected: a reduce whose order isn't found in 350 ms now gets its cause from the core, which says `OVERLOAD` whenever there is a primary. The search's own cause was often `NO_PRIMARY`.

**Fix.** None yet. The rejects are retryable, so that fix stays.

**Cost.** None, since nothing was changed.

**Test.** That run of the audit. The build has none.
