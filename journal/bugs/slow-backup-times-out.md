# A backup that took over five minutes failed

Row N44, rank 2. Status: fixed.

Found by an independent tester (a model) of field use, with a slow FUSE drive. The command's HTTP client gave up after 300 s of
silence, and then stopped its embedded device. Backups, measurements and deletions now have no read timeout: their duration grows
with the store, the device is a local process, and its end closes the connection. A higher limit would only move the failure.

Test: the script `field/backup_fails_after_five_minutes`, which takes six minutes.
