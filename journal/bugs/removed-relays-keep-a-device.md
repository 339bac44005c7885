# Two removed relays that restarted kept a device on the old directory

Row new, rank 1. Status: fixed.

Found by an independent tester (a model) of the operator's tools. Two relays were replaced during an outage and then came back. They linked to each other, reported ready, and saved
a message that no current relay had, sealed for a removed member.

## Cause

Current relays closed the link of an unlisted key without a word, so a removed relay never learned of its removal.

## Fix

A key that shows a signed directory which lists it gets the current one. The removed relay adopts that, closes its links, stops dialing and is home to nothing. Devices that connect get the directory and move.
Sending it to any key would give strangers the addresses.

## What remains

Removed relays that reach no current one cannot know. They are a side of a partition, and the device drops their receipts when it learns the directory.

Test: `removed_relays_that_return_learn_of_their_removal_and_save_nothing`.
