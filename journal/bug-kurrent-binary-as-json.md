# KurrentDB clients received an image as JSON

**Found by** an independent model tester.

**Symptom.** The Node client replaced each invalid byte of an event from `append --data-file` with U+FFFD. The stored bytes were intact.

**Cause.** The content type depended only on `Binary`, which a writer needs to set only for bytes that are valid JSON.

**Fix.** Data that is not UTF-8 is `application/octet-stream`, which also covers stored events. Testing for valid JSON was rejected:
KurrentDB returns malformed or empty JSON with the type that its writer gave, and decoding it as text loses nothing.

**Test.** `TestDataThatIsNotUTF8HasTheBinaryContentType` in `test/compat` failed before.

**Cost.** One UTF-8 check per event. Bytes that a KurrentDB client labels as JSON although they are not UTF-8 come back as binary.
