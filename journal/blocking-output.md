# A blocked log, and readiness without evidence

## Problem

Every thread wrote its log lines to standard error itself. With the pipes of two relays full, the next "link is down" blocked their routers.
No message was saved for 30 s, and `/ready` returned 200 on both, because it reads what the router last computed (found by a model).
Devices had the same code. Two faults combine here, and each is fixed by itself.

## The log

One thread writes, behind a queue of 4,096 lines. Further lines are dropped and counted. A daemon's last error and its panic messages take
the same path, because a daemon that blocks while it exits is never restarted. Other commands still write directly: their output is the result.

| Option | Why not |
|---|---|
| `O_NONBLOCK` on standard error | The flag is shared with the shell and other writers of the pipe, and does nothing for a file on a hung disk. |
| `tracing-appender` | Not tried. The last error and the panic hook would need the same glue around it, and the queue is 40 lines. |
| Only fail `/ready` | A stopped log collector stops on all relays at once. |

A kill now loses the lines that are still queued, normally those of the last microseconds.

## Readiness

A hung disk blocks a thread in the same way. My first test hung an fsync, and the earlier release passed it: the router already notices a
writer that is behind. Nothing watched the readers, the shards or the router itself. Each thread now records the start of its step, which costs one clock read per loop iteration,
and the status is not ready while a step is older than ten seconds. Heartbeat messages through the mailboxes would have needed a new input
in every component, and cannot reach one particular reader.

## Other monitoring software

| Probe | Before | Now |
|---|---|---|
| `/health` during a rebuild of the index | Connection refused, so a liveness probe would restart the rebuild forever | 200, and `/ready` is 503 |
| OPTIONS, the default of HAProxy's `httpchk` | 405 | As GET |
| HEAD, HTTP/1.0, a query string, a client that closes its half | Worked | The same |
| A TCP check of the relay's port | Logged only at `debug` | The same |
| A closed pipe or a full disk for the log | The line is lost | The line is counted |
| SIGHUP from a log rotation | Ends the process | The same. There is no file to reopen, and the manual says to send none. |
