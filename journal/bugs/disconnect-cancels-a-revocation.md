# A client's disconnection cancels a revocation

No row, rank 2. Status: fixed.

**Found by** an independent tester (a model), by reading. A reload of the page within the first seconds after Revoke or Reset left the stolen device live.

**Cause.** Both calls first wait up to 5 s for relays, and the server drops a handler whose connection closes.

**Fix.** They run in a task of their own. Grants stay cancellable, because losing one leaks nothing.

**Test.** `revocation_takes_effect_although_its_client_disconnects`.
