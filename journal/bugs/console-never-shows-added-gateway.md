# A reloaded console didn't show a gateway that was added

**Found by** the model tester of feeds.

**How it showed.** The page left the new gateway's traffic out until the serving gateway restarted.

**Cause.** `Console` kept the venue file of its start.

**Fix.** The addresses, the layout and the page's allowed origins come from the latest file at each request.

**Cost.** None.

**Test.** `ChangedVenueFileTest.theConsoleNamesTheGatewaysOfTheLatestFile`, which was not seen to fail without the fix.
