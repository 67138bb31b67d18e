# Commands exited with 0 when their output could not be written

## Found by

A model tester, once.

## How it showed

`status --json` and `instrument show` into a full disk wrote nothing, and exited with 0.

## Cause

`System.out` keeps its failures to itself.

## Fix

`Halyard.main` asks it after every command, and exits with 1. The message says that the command itself was carried out.

## Cost

A command whose reader closes the pipe early, as `head` may, now exits with 1.

## Test

`CommandProcessTest.aCommandWhoseOutputIsLostFails`.
