# The audit forgave refused handovers, and any reject of a bad FIX request

## Found by

A model's review of the checks against the promises.

## How it showed

It asked for a handover up to eleven times (2d78ed7). It took any retryable reject or report as the right answer to an invalid FIX request (6a37aea), so a gateway that never called one invalid could pass.

## Cause

Each was eased after a failed run, by more than that run needed.

## Fix

A handover is asked for once, and a refusal fails the run.

The older rule for FIX was wrong, because the manual has a bad request's ID looked up first. The new one allows only what that lookup can bring: for the firm's own account,
the reports of an earlier good attempt with that ID, or a retryable reject during a fault or within 2 s of a good attempt's reject.

## Cost

None for the venue. On a machine that starves a replica, the audit can now fail at a handover.

## Test

In `audit/tests`: `test_one_refusal_fails_it`, `test_bad_request_is_not_rejected_by_a_venue_that_serves` and `test_another_firms_account_needs_no_lookup`.
