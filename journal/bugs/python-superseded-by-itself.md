# The Python client stopped for good on its own late logon

## Found by

The model tester of the clients.

## How it showed

A logon that was held up for 4 s ended the client's newer connection.

## Cause

Every `superseded` was final.

## Fix

A logon that is given up stays open for up to 20 s, until its answer shows when the gateway read it. SUPERSEDED stops the client unless such a logon can explain it.
Counting abandoned logons instead would excuse a real rival long after any slow start. Taking a broken connection for an answer failed in the simulator, which delivered its logon later.

## Cost

For 100 s after a logon that got no answer in 20 s, or whose connection broke, a rival is taken for that logon. The client then logs on again, and may stop the rival.

## Test

`test_its_own_late_logon_does_not_stop_it_but_a_rival_does`.
