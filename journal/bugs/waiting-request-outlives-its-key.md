# Requests that waited in a gateway outlived their key or their account

**Found by** two model testers, in five forms.

**How it showed.** After `key revoke` had succeeded, the key placed orders over HTTP on a session from 64,001 to 65,000, changed risk controls, or mass-cancelled. After `venue apply` had withdrawn an account, the firm placed and cancelled orders on it. Each took a gateway that heard late, as in a cut.

**Cause.** The primary refuses what a gateway sends before it has heard of the loss. The gateway must stop what it holds as it hears. HTTP's sessions belong to the firm and outlive a key, so they disowned the *turns* given out so far.
But a request had no turn while it waited for its number's claim, a risk change never had one, and a session that was closed for its accounts skipped that step. Nothing looked at accounts a second time.

**Fix.** A request leaves for a primary only if `SessionAccess` allows it then, whether or not its session is open. That access ends with any key that has used the session, and covers only the accounts that the firm still has.
HTTP opens a new session for the firm's other keys, and the old one stays for its answers. The trusted turns and the counts of lost keys are gone.

Two other ways were weighed, and not built:

- **End the shared session.** The other keys' orders on their way would end as `unknown` at each rotation.
- **A session for each key.** Orders that a program pipelines as it changes keys could swap places.

**Cost.** An HTTP request compares its key's digest with those that its session has seen. As before, the other keys' waiting requests get a retryable reject.

**Test.** The simulator's `LostAccessTest`.
