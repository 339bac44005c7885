# A restored device called a file saved that nobody could download

Rows N26 and N27, rank 1. Status: fixed.

Found by three independent testers (models), of the device, of the operator's tools and of recorded histories.

## How it showed

A message overtakes its chunks. If the phone was lost in between, the restored device found the message by its operation ID,
uploaded only that event, erased the draft and reported `saved`. If it sealed the draft again instead, the new copy had new
chunks, and members showed the first copy, whose chunks did not exist.

## Cause

Each sealing drew random nonces, so two sealings of a file had no event in common. Adoption and deduplication both assumed that
copies are interchangeable.

## Options

| Option | Why not |
|---|---|
| Adopt only if every chunk is stored | Chunks are downloaded on demand, so a restored device never has them. It would always seal again. |
| Seal again under the current key | Whoever has joined since reads the file. |
| Fail the draft after a membership change | The members keep a message whose file never arrives, although the device has it. |
| Show the copy that has chunks | Devices would disagree, depending on what each has downloaded. |

## Fix

The nonces of a file's chunks come from a generator that is seeded with the device's secret, the key ID, the operation ID and the
whole file. The restored device seals the chunks under the key of the first message, compares their IDs with its manifest, and
uploads exactly the events that the original would have. No second message exists, and no later member can read anything. Equal
nonces occur only for equal plaintexts under one key, and two sends of one file differ by their operation IDs. A repeated send with
an idempotency key takes the same path.

A second message still arises if the device seals before it has the first, as in an export, and under another key. For that case
a download tries the manifests of up to eight hidden copies too.

## Cost

One more hash of each sent file. An adopted file is uploaded again in full. A file that an earlier release has sealed cannot be
reproduced. At first it was then sealed again, and a later member read it: a regression that an independent
tester (a model) found with `operator/upgraded_restore_sends_a_file_again_to_a_joiner`. Next it
[failed and kept its file](restore-sends-a-cancelled-draft.md), with the advice to repeat it, as another one showed with `operator/upgraded_restore_fails_a_delivered_file`.
Now the device downloads the chunks, compares them with the draft, and adopts them if they are equal. Until then the draft is failed with that explanation.
Test: `formats::copies::restored_file_is_completed_by_the_chunks_of_an_earlier_release`.

## Tests

`restores::restored_device_uploads_the_chunks_that_the_message_of_its_original_names` and
`restores::file_is_read_from_a_hidden_copy_if_the_shown_one_has_no_chunks` in the engine tests.
