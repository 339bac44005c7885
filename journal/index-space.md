# The space that the relay's index needs

## Problem

fjall refuses all writes once a flush or a compaction has failed. The relay wrote to its index whenever 16 MiB, one memtable, were free,
and its log could grow until `min_free_bytes`, 256 MiB, were left. A reviewer (a model) read in fjall's source that a compaction writes
tables of 64 MiB. That understates it: a merge writes all of its output before any input is deleted, and each flush starts two.

Measured with random keys (`HOSKA_INDEX_MIB=3500 cargo test -p hoska-relay flush_and_its -- --nocapture`), in MiB:

| Size of the tables | Peak growth after one flush | Now required |
|---|---|---|
| 48 | 73 | 80 |
| 244 | 268 | 273 |
| 683 | 498 | 1,075 |
| 1,855 | 806 | 1,232 |
| 2,685 (the largest peak up to 3,500) | 1,053 | 1,232 |

So no other program was needed. From about 240 MiB of index, some two million events, a relay that filled its own disk could fail in a
compaction. On a tmpfs with 48 MiB free and 48 MiB of tables, one flush poisoned the database.

## Options

| Option | Result |
|---|---|
| A compaction strategy that checks the space | fjall restores the strategy from its name, and panics on an unknown one. |
| No workers, and compact by hand | Only fjall's workers rotate its journal, which would grow forever. |
| Smaller tables | They only shrink the peak, apply only to new indexes, and need four times the descriptors. |
| Keep free as much as the index has | Always enough, but a fifth of the disk. |
| **Keep free what two merges can write** | Chosen. It follows from the size of the tables and the defaults of leveled compaction. |

The log and the index both treat that space as used. The bound of a deep merge assumes evenly spread keys, which hashes give; fjall's own
cap is 50 tables. While a compaction runs, its output counts twice, so an almost full relay can be full for those seconds.

Another program can still take the space during a compaction. That failure shows only in the next write, when the operator may have freed
space, and it then counted as damage and discarded the index. The relay now remembers that it lacked space, and restarts with its index.

## Scans

`Keyspace::range` reads at `SeqNo::MAX`, so a scan saw rows that were written after it began, and could see half of a batch.
`scan_does_not_show_rows_that_are_written_during_it` shows that. Scans now use `Database::snapshot`. No wrong answer of a running relay was traced to it.
