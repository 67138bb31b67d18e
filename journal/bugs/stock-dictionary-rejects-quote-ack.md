# QuickFIX for C++ with the stock dictionary rejects a mass quote's acknowledgement

**Found by** a model tester.

**How it showed.** The quotes were live, and the application heard nothing.

**Cause.** That engine ends a group at a tag that its dictionary lacks, and each entry has the venue's own.

**Fix.** The manual, whose advice was for QuickFIX/J, now requires the venue's dictionary there. One acknowledgement for each entry should pass, but would break programs that expect one for each request. It was not built.

**Cost.** Such a firm must load the dictionary.

**Test.** None, since no code changed.
