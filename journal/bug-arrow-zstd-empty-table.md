# An Arrow replay was a valid empty table for Node.js clients that accept zstd

An independent model tester found it with `got` and `apache-arrow` in their default settings.

**Cause.** Node.js 22 and 24 end a body after its first zstd frame. That frame was exactly the schema, and Arrow readers take the end of any message for the end of the stream.

**Fix.** A client that offers gzip with the same quality gets gzip, which is one member. With zstd, the last byte of each part moves to the next frame, so a client that stops early has an incomplete message.

**Not chosen:** one zstd frame. Its encoder would run on one core, and keep its window while the client stalls.

**Test.** `TestArrowStreamIsRefusedIfItsClientStopsAfterAnyZstdFrameButTheLast` in `test/interfaces` failed before.

**Cost.** A client that offers both gets the serial gzip encoder until it prefers zstd. The difference was not measured again.
