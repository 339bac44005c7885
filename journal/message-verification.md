# Verifying messages

## Problem

Catch-up must reach 100,000 events per second on four cores and 25,000 on one. Decrypting and decoding a 200-byte message
takes about 1 µs, and verifying its signature alone 45 to 70 µs.

## Options

1. `ed25519_zebra::batch`. It merges the terms of one signer, but decompresses each distinct key again in every batch.
2. The same equation on `curve25519-dalek`, with each roster entry's point cached in the view (commit `b2515d6`).

`cargo bench -p hoska-group -- messages`, both builds alternately three times on one core of a shared 32-core AMD EPYC
virtual machine that was compiling other code. Microseconds per message, decryption included: the three medians of five
runs, then the fastest single run.

| Authors | Batch | zebra | Cached points |
|---|---|---|---|
| 690 | 1 | 72.8, 70.2, 57.7; 50.5 | 59.7, 66.5, 49.9; 43.5 |
| 690 | 16 | 26.1, 35.7, 25.8; 24.6 | 28.4, 22.2, 25.8; 19.6 |
| 690 | 256 | 20.1, 24.0, 20.2; 19.7 | 21.9, 16.7, 18.7; 14.7 |
| 690 | 1,024 | 17.4, 19.1, 15.5; 14.8 | 18.5, 14.2, 12.4; 11.0 |
| 690 | 4,096 | 11.2, 12.2, 10.7; 9.8 | 15.7, 16.9, 9.1; 9.1 |
| 10 | 256 | 16.0, 13.6, 16.5; 11.1 | 16.4, 17.7, 18.0; 12.5 |
| 10 | 1,024 | 14.2, 11.9, 14.8; 9.6 | 16.0, 14.5, 9.7; 9.6 |

The noise is as large as the effect: of the 21 pairs of medians, 10 favor cached points, 10 favor zebra and 1 is a tie. The
fastest runs differ by 4 to 5 µs where most authors in a batch are distinct, and not where they repeat. That is what saving
one decompression per distinct author predicts, so we first kept option 2.

## Decision

Option 1. The [independent review](independent-review.md) found no error in option 2, but it was our own implementation of
Ed25519 verification, and this project implements no cryptographic primitive. A gain that the medians do not show does not
justify an exception. The change probably costs up to 5 µs per message in batches of mostly distinct authors; it was not
measured again. The tests that compare batch and single verdicts, on every flipped bit and on small-order and non-canonical
points, now run against zebra's verifier.

Batch size matters more than either option, so a batch may mix keys and groups.

## Other decisions

- The coefficients are a hash of the batch, so verification needs no random numbers and the simulator stays deterministic.
- A failed batch falls back to single verification, at about four times the cost. Only a holder of the content key can make
  a message that reaches the signature check, so bisection was not worth its code.

## Two alternatives, measured

Commit `f1d1944` has both, and `5ece246` removes them. Alternating runs of `hoska-bench` on an idle 32-core machine, at least three each.

| | Verify all, decrypt on read | Verify the newest of a run | Store plaintext too |
|---|---|---|---|
| Catch-up on 4 cores, events/s | 70,800–94,300 | 100,400–107,900 | 53,600–77,600 |
| Catch-up on 1 core | 37,800–52,400 | 78,300–99,000 | |
| Unblock storm | 84,400–130,700 | 114,800–124,000 | |
| Listing 100,000 messages, ms | 622–750 | | 628–705 |
| Store, MiB | 55 | | 85 |

**Verifying only the newest message** of a hash-linked run doubles the rate on one core, and is wrong. An author can sign a message
that links to one with an invalid signature. A device that gets both in one batch shows that one, and a device that gets it alone
rejects it for good. `valid_successor_does_not_change_the_verdict_of_an_invalid_signature` is that case, and fails with the alternative.
Holding the invalid message until a successor vouches for it would converge, but no signature could then ever be rejected.

**Storing plaintext** makes no read measurably faster, because decryption is a small part of the 7 µs that listing a message takes.
The envelope must stay for export and repair, so the store grows by half.
