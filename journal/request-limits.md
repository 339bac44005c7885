# Limits on requests

A limit on each body was not enough. Single runs against an offline device with `RLIMIT_DATA` of 256 MiB and 256 file
descriptors, on a loaded machine, with the peak resident memory:

| Request | `9a82dee` | Now | Change |
|---|---|---|---|
| Roster of 4 MiB of `a\n` | Abort | 400 in 0.06 s, 25 MB | At most 10,000 rows; blank rows are not kept |
| Roster of 250 and 2,500 people | 0.04 s, 0.42 s | 0.06 s, 0.42 s | |
| Batch of 63 MiB of empty messages | Abort | 400 in 0.10 s, 85 MB | The length is checked during parsing |
| Four valid batches of 62 MiB at once | Abort | 200 in 2.7 s, 158 MB | Bodies share 64 MiB |
| Twelve files of 16 MiB at once | Abort | 200 in 2.1 s, 168 MB | The same |
| 2048 × 2048 pixels of finder patterns | No answer in 15 s | 0.07 s, 36 MB | Another decoder |
| `Content-Length` of 1 TiB | No answer in 15 s | 413 in under 0.01 s | The header is checked first |
| A request after 300 idle connections | No answer in 15 s | 0.01 s | Eviction and a timeout |

The shared budget was not in the first version, which still aborted on concurrent requests. Unicode normalization was
another surprise: one name of 4 MiB of U+FDFA took 218 MB, so names and roster rows have limits. The slowest input found
is a damaged contact before 4 MiB of characters that normalization expands: 5.7 s and 108 MB, on a blocking thread.

## Connections

hyper's header timeout also closes idle keep-alive connections, which would break scripts that hold one. A timeout alone
also blocks the API until it expires. So only connections that have not shown the token time out, and the oldest of them
makes room for a new one.

## QR decoder

`rqrr` copies the image for each triple of finder patterns, and cannot be limited or cancelled from outside. `quircs` stops
at 32 patterns, but has one threshold for the whole image. Decoded, of 100 synthetic camera frames with rotation,
perspective, blur and noise:

| Loss of brightness across the code | `rqrr` | `quircs` | After a local threshold | Both in turn (chosen) |
|---|---|---|---|---|
| None | 55 | 92 | 82 | 98 |
| 40% | 51 | 79 | 79 | 93 |
| 75% | 50 | 6 | 83 | 85 |

The local threshold alone was committed first. A browser test then showed that it hollows out the finder patterns of a
small code that fills a screenshot, a case that these frames lacked.
