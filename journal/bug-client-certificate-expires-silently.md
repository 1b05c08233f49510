# A client's certificate expired without notice

**Found by** the manual's known issues.

**Symptom.** A worker or command that was not enrolled stopped working after five years.

**Cause.** Only the expiry of nodes was checked.

**Fix.** `client.LoadTLS`, which commands and workers use, logs a warning in the last 30 days, at most once a day and when it opens a connection.

**Test.** `TestCommandWarnsBeforeItsCertificateExpires`.
