# A device on a full disk sometimes exited at its start

Rank 2. Status: fixed.

**Found by** a set-up failure of `history/full_recovered_device_finds_no_group` in CI: `cannot access api.json: No space left on device`.

**Cause.** Opening the store frees 64 KiB for the application. `hoska device` then started the device, and wrote `api.json` afterwards. A connected device's first commits could take that space in between.

**Fix.** The file is written under a temporary name before the start, and renamed after it.

**Test.** That script, which shows the race only sometimes. With 14 copies on three busy cores, its set-up failed in 5 of 42 runs before and in 0 of 42 after.
With 12 copies on all cores, it failed in 2 of 36 before, and in 0 of 24 after.
