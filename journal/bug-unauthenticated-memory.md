# Clients without credentials exhausted memory

**Found by.** An independent model tester.

**Symptom.** 4,000 connections, each with 10,500 empty header fields and no end, took a node past 2 GiB. So did incomplete gRPC messages in
the release; the memory budget had already fixed that.

**Cause.** net/http bounds the bytes of the headers, and keeps a map entry for each field. By reading, a unary gRPC call without a message
kept 64 KiB of metadata for a charge of 16 KiB, and was authenticated only after its message.

**Fix.** A wrapper above TLS counts lines until the headers are complete, and refuses a further read after 200. gRPC metadata is charged,
and a unary call is authenticated before its message is received.

**Test.** `TestCountOfHTTPHeaderFieldsIsLimitedBeforeAuthentication`, `TestMetadataOfAWaitingCallIsCharged` and
`TestUnaryCallIsAuthenticatedBeforeItsMessageAndEndsWithItsCredentials`.

**Cost.** An HTTP request with more than 200 header lines can get 400. Each gRPC call copies its metadata once; not measured.
