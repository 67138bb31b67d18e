# The manual's first rule dropped every status report but the first

## Found by

The model tester of clients.

## How it showed

All had ExecID 0, and no PossResend.

## Cause

FIX 4.4 prescribes 0, and the rule makes no exception.

## Fix

Each has a unique ExecID that begins with `S-`, so that the rule holds as it is written.

## Cost

It is a departure from FIX 4.4. A client must tell a status report by ExecType I.

## Test

`OrderStateTest.eachStatusReportHasAnExecIdOfItsOwn`.
