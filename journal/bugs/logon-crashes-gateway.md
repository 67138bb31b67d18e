# A second logon of a session from 64,001 to 65,000 ended the gateway

## Found by

The model tester of the clients.

## How it showed

An event of the session came while its number was being claimed. The process ended with a NullPointerException, and one firm stopped all six gateways.

## Cause

A reader without a cursor had no place until the claim was granted, and `Streams.reportsSoon` asked for it. Any exception then ended the process.

## Fix

A reader of reports starts as `doubted`, and only `CursorCheck` clears that. [Exceptions](exceptions-stop-gateway.md) no longer end the process
either.

## Cost

None.

## Test

`FailuresTest.anActionOfASessionThatIsStillClaimingItsNumberHarmsNothing`.
