-- Earlier migrations recorded a group of release 0.1.0 only in the device's own recovery inbox.
UPDATE groups SET needs_recovery_entry = last_epoch IS NULL;
