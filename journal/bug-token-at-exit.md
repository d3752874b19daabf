# Token keys crashed at the exit, and services repeated a wrong PIN

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** Up to 14% of successful commands died of SIGSEGV. The units restarted a service with a wrong PIN every 5 s, and a relative
`pin-source` depended on the working directory.

**Cause.** `exit` ran the module's destructors while workers still signed handshakes. The refused PIN was remembered only in memory, and
only key files were resolved against the configuration file.

**Fix.** Before the exit, of Python too, the process waits for running token calls and refuses later ones. `agent` and `curator` exit with
status 3 after a wrong PIN, which the units do not restart. The URI's paths are relative to the file.

**Tests.** The last two tests of `client_commands/token.rs`. The one for the crash repeats a race 100 times.

**Cost.** A hung token delays the exit.

**A second crash.** An independent, model-run test of this fix saw 2 of 334 commands crash on overloaded cores. The backtrace was that of
OpenSSL's thread-local destructor, in a worker that had signed and ended while `exit` ran OpenSSL's cleanup. All calls into tokens now run
on one thread that never ends, so a process uses one token at a time. No deterministic test shows this race.

**A hang in a forked child.** A later model-run test saw a forked child of Python hang at its exit, because the key's destructor waited for that thread, which a child lacks.
A child now leaves its parent's session alone, and its calls into tokens fail. The test is `test_forked_child_exits_although_its_parent_has_a_token_key`.
