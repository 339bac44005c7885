# Shipping a web client and bindings from one Cargo build

## No build step

`cargo install` must be enough, so a bundler would have meant committing its output or requiring Node.js. The client is
plain ES modules that `include_dir` embeds. JSDoc and `tsc --strict` give types, and a 50-line keyed list stands in for a
framework. Because nothing parses markup, the policy can require Trusted Types with no policy at all.

## The token

A cookie would be sent to every other port of 127.0.0.1, and a query string ends up in logs. The link has the token in
its fragment, and requests carry it in a header. That rules out `EventSource` and `<img src>` on API routes: the client
parses the event stream itself, and shows attachments through `blob:` URLs.

A `blob:` URL has the page's origin. An SVG or HTML attachment opened in a new tab would run with access to the API,
whatever headers the route had sent. So only four raster types keep their media type.

`hoska device` prints the link only to a terminal, because supervisors and `hoska demo` redirect its output to a log.
`hoska web` prints it on request.

## QR codes

| Option | Verdict |
|---|---|
| The browser's `BarcodeDetector` | Not in every browser, and it does not encode. Not tried. |
| A vendored JavaScript library | Third-party source in the tree that no lock file tracks. Not tried. |
| Two routes over the `qrcode` and `rqrr` crates | Chosen. A camera frame crosses loopback as one byte per pixel. |

The browser test scans a screenshot, and a rotated code in a simulated camera stream. No real camera has been tried.

## Bindings

Deriving UniFFI's traits on the model would avoid a second list of fields, but Cargo's feature unification would then
compile UniFFI into the `hoska` binary in workspace builds. `hoska-ffi` declares the types as remote instead, and the
compiler checks the two lists against each other. That check fired within minutes, when `Connectivity` gained two fields.

Methods are async, since `Device`'s futures need no particular executor. The importer is the exception: it spawns its
commits, so that method runs under UniFFI's tokio adapter. Backups later came to need a runtime too, and no test called
that binding, so it was without the adapter until a reading of the code found it.

An enum with data for an attachment's state could not be narrowed by mypy in the generated Python, and became a record.
Error variants have the same problem, but stay, because they are the idiom in Kotlin and Swift.

The Kotlin bindings were compiled once with kotlinc 2.3 and JNA 5.13, and sent a message between two devices through
three relays. That is not in CI, to spare it a JVM toolchain.

## What the browser test found outside the client

A revoked device was never told. It kept showing its groups and "Saved" for messages that everybody else collapsed. The
revoking device now sends the user's log to its inbox.
