# With 1,600 groups the page never loads

Row N97, rank 2. Status: fixed.

Found by an independent tester (a model) of the web client. The page said that the device was not running.

**Cause.** It started the requests of all groups at once, and the browser failed them.

**Fix.** It reads three groups at a time.

**Cost.** The script, which also creates the 1,600 groups, takes 14 s with a debug build.

**Tests.** "many new groups are read with few pending requests"; `tests/reproductions/web/many_groups_report_device_not_running`.
