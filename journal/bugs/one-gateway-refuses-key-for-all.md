# One gateway's outdated venue file stopped a client for good

## Found by

A model, by reading.

## How it showed

A scripted gateway that lacked the key closed both libraries, though the others took it.

## Cause

The first BAD_KEY was final.

## Fix

A key that is refused at a logon is final once every gateway has refused it or failed. On a session that was accepted it is final at once.

## Cost

A bad key takes up to 2 s longer to report while a gateway is silent.

## Test

`GatewayChoiceTest.oneGatewayThatLacksTheKeyDoesNotCloseTheClient`, and `test_a_key_is_refused_only_if_no_gateway_takes_it`.
