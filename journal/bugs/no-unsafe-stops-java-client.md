# The Java client couldn't connect where Netty may not use Unsafe

**Found by** a model tester.

**How it showed.** With `-Dio.netty.noUnsafe=true`, `connect()` failed with an `UnsupportedOperationException` that named no cause.

**Cause.** Frames and TLS asked Netty's buffers for their addresses, which they then don't tell.

**Fix.** `runtime/PooledMemory` views such a buffer through its `ByteBuffer`, and TLS uses Netty's own handler.

**Cost.** None without the flag. With it, each frame that is read is copied once.

**Test.** `NoUnsafeTest`, for frames. TLS was checked on real processes only.
