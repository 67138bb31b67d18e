# The loader gave its key to the host's HTTP proxy

**Found by** a model tester.

**How it showed.** With `http_proxy` set, a proxy got the bearer key in the clear, and its error page ended the loader with a message about JSON.

**Cause.** urllib's default opener obeys that variable even for loopback, which is the only place where plain HTTP is allowed.

**Fix.** Plain HTTP uses no proxy. TLS may still tunnel through one. A refusal that isn't JSON is named by its address and status. No other program of ours uses such an opener.

**Test.** `test_no_proxy_gets_the_key_and_another_servers_refusal_is_named`.
