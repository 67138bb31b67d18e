# After a lossy resume, a FIX cancel could end another order than it named

**Found by** a model that read the code.

**How it showed.** Order `a` was replaced under the ID `r`, the session logged out, and a `resume` gave the replace up. A new order then took `r`. Another session's cancel of `r`, through the same gateway, cancelled `a`.

**Cause.** A gateway forgot its recent names only when a resume ended one of its FIX sessions. With none logged on, it kept them.

**Fix.** Each name is kept with its shard's era, and is good only in that era, as `ChainResolver`'s facts are.

**Cost.** 24 bytes for each of up to 100,000 names.

**Test.** `NotesTest.aNameThatAResumeGaveUpIsForgottenThoughNoSessionSawTheResume`.
