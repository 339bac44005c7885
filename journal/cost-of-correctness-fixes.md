# What the fixes of 0.2.0 cost together

Each `bug-*.md` has the cost of its own fix. This compares the release `f0017b5` with `7f7239d`, which has most of them. Release builds ran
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
