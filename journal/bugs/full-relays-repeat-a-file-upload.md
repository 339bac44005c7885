# Full relays make a sender upload its files repeatedly

Rank 2. Status: open.

**Found by** an independent tester (a model) of `599d5aab`.

**Steps.** Four of six relays become full during the upload of three files over a link of 2 Mbit/s.

**Expected.** About one upload of each file. **Got.** The sender uploads up to 8.6 times their size. Files of 512 KiB are saved after up to 71 s instead of 9 s.
One of 2 MiB was still `sealed` without an error after 110 s.

**Cause.** Not confirmed. `repeat_missing_uploads` in `engine/store/saving.rs` follows the latest signers, which probably change between batches while stand-ins sign.

**Runs.** 7 of 10 fail. With files of 2 MiB, 1 of 4 fails, 5 controls pass, and 2 of 4 fail on `cee197a`, so this is no regression. `f0017b5` was not run.

Intermittent failure: `sync/full_relays_repeat_a_file_upload`.
