# Pending, dropped or excluded devices repeat key requests

Rank 3. Status: open, not attempted.

**Found by** two independent testers (models), in recorded histories with offline admins (seed 813). `cee197a` has it too.

**How it shows.** Such devices request keys every 5 s, also 150 s after the last fault. Each member transfers about 10 kB/s, against C7.

It has no script. `record_history.py` shows it with `--seed 813 --relays 5 --device-faults offline --device-fault-threads 10 --local-actions transfer
--action-interval 0.15 --users 7 --admins 6 --groups 3 --rate 8 --seconds 40`. See the [final history check](../final-history-check.md).
