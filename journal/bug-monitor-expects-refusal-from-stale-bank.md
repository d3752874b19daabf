# The simulator expected `refused` from a bank that could not know it

**Found by** seed 2187 of the simulator, after a new message had shifted its random delays.

**Symptom.** A bank that reached only a minority reported `unknown`, and the monitor required `refused`.

**Cause.** The check was wrong. Before rules version 3 a validator may forward a request that it has not refused, so `unknown` is the only true outcome. The monitor already allowed that,
but looked at the round's rules. This bank knew only a genesis of version 1, and had no way to learn of the change.

**Fix.** The monitor looks at the rules of the bank's configuration. A bank that knows version 3 must still report `refused`, and so must any bank whose requests were all refused. The product is unchanged.
