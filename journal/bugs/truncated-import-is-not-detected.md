# A truncated export of 0.1.0, or one passed to `import_events`, is not detected

Row K43, rank 3. Status: fixed.

It was known. An export of 0.1.0 that is cut at a line end has the same bytes as a whole, earlier export of that device, so no importer can tell them apart; it reports
`is_verified: false`. Likewise, `import_events` of the bindings takes any part of an export, and cannot tell a part from a truncated whole. `start_import` checks a file.

`import_events` now fails for an export of another network, as `Import.finish` does. Test: `test_lines_of_another_network_are_reported` of the bindings.

Success needs evidence, so `hoska import` and `Import.finish` now import the events of such a file and then fail, unless the caller allows an unverified one. The bindings had not even warned.
The cost is that a whole export of 0.1.0 needs that option too. Tests: `import_without_checksums_keeps_its_events_and_succeeds_only_on_request` and
`tests/reproductions/operator/truncated_export_of_the_first_release_is_imported`.
