# A demotion succeeds without effect on a device that lacks the promotion

Rank 2. Status: fixed.

**Found by** an independent tester (a model) of the clients. The call waited for the catch-up and succeeded, and the user stayed an admin.

**Cause.** The user had the requested role in the stale view, and nothing looked again.

**Fix.** `Device::set_role` repeats such a demotion after the catch-up. Without a catch-up it fails.

**Cost.** Repeating a demotion on an offline device that has used a relay is now an error.

**Tests.** `demotion_by_a_device_that_lacks_the_promotion_takes_effect_or_fails` and `tests/reproductions/clients/demotion_during_catch_up_does_nothing`.
