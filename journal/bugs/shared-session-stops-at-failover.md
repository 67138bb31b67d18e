# Losing a site stopped a sharing client in the surviving site

**Found by** the model tester of the libraries.

**How it showed.** Two clients shared a session. North's moved to the gateway of South's, which stopped with "the session has logged on again".

**Cause.** A gateway has one connection of a session, and both libraries took SUPERSEDED as final.

**Fix.** A sharing client goes to another gateway. It leaves the taken one alone for 5 s, and Java doesn't return home to it for a minute.

Not built: a flag in the logon, so that the one that is there first stays. It would save one move, but change two protocols and do nothing at a gateway of 0.3.0.

Sharing clients don't evict each other in turn. On real processes, two or three Python clients on one, two or six gateways logged on at most three times each. One that had no gateway left got retryable rejects.

**Cost.** The client that started earlier moves once. If its home has no free gateway, a Java client spends a logon or two each minute on finding that out.

**Test.** `RivalClientsTest.twoThatShareTheSessionBothGoOnWhenTheyMeetAtAGateway`, and Python's `test_one_that_shares_its_session_leaves_a_gateway_to_the_other`.
