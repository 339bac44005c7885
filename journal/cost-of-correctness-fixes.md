# What the fixes of 0.2.0 cost together

Each `bugs/*.md` has the cost of its own fix. This compares the release `f0017b5` with `7f7239d`, which has most of them. Release builds ran
alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores: `hoska-bench baseline`, then
`hoska-bench run scenarios/t5-saturated.toml`. Every run's check was clean.

| Measure | `f0017b5` | `7f7239d` | Medians |
|---|---|---|---|
| Send-to-apply p99, ms | 12.8, 12.2, 11.4 | 11.1, 10.9, 11.5 | Ranges overlap |
| Unblock, thousands of events/s | 81, 114, 116 | 105, 111, 93 | 7% lower; ranges overlap |
| Catch-up, thousands of events/s | 87, 101, 106 | 96, 87, 101 | 5% lower; ranges overlap |
| Device CPU per delivery, µs | 594, 594, 559 | 628, 608, 614 | **3% more** |
| Device PSS p50, MiB | 3.0, 3.0, 3.0 | 3.2, 3.3, 3.2 | **7% more** |
| Saturated fan-out, thousands of deliveries per relay CPU-second | 809, 765, 809 | 735, 785, 724 | **9% lower**; ranges overlap |

No difference was attributed to a single fix.

## The later fixes

The same method, with `442e8fd` against `dc83d4f`. Every check was clean. The fixes between `7f7239d` and `442e8fd` were not compared.

| Measure | `442e8fd` | `dc83d4f` | Medians |
|---|---|---|---|
| Send-to-apply p99, ms | 13.1, 11.1, 10.5 | 11.3, 12.8, 10.4 | Ranges overlap |
| Unblock, thousands of events/s | 114, 109, 92 | 88, 72, 113 | 19% lower; ranges overlap |
| Catch-up, thousands of events/s | 99, 95, 100 | 96, 91, 95 | 3% lower; ranges overlap |
| Device CPU per delivery, µs | 623, 616, 624 | 625, 646, 614 | Equal |
| Device PSS p50, MiB | 3.3, 3.3, 3.3 | 3.4, 3.4, 3.4 | **3% more** |
| Saturated fan-out, thousands of deliveries per relay CPU-second | 803, 761, 788 | 711, 698, 706 | **10% lower** |

## All fixes

The same method, with `f0017b5` against `599d5aa`, which has the last fix. Every check was clean.

| Measure | `f0017b5` | `599d5aa` | Medians |
|---|---|---|---|
| Send-to-apply p99, ms | 11.0, 12.0, 11.5 | 11.1, 12.0, 11.3 | Ranges overlap |
| Unblock, thousands of events/s | 118, 131, 116 | 89, 67, 82 | **31% lower** |
| Catch-up, thousands of events/s | 105, 76, 92 | 99, 92, 87 | Ranges overlap |
| Device CPU per delivery, µs | 556, 555, 553 | 602, 676, 640 | **15% more** |
| Device PSS p50, MiB | 2.9, 2.9, 2.9 | 3.4, 3.4, 3.4 | **17% more** |
| Saturated fan-out, thousands of deliveries per relay CPU-second | 831, 693, 795 | 643, 673, 699 | **15% lower**; ranges overlap |

The storage that the invitations take on every relay was not measured at the size of the fleet.
