# `is_storage_full` stayed set after space was freed

Row N47, rank 3. Status: fixed.

Found by an independent tester (a model) of the device. Only a later batch of arrivals cleared the flag, and nothing repeats a
refused import. The reserve now records the available space at the refusal, and the flag holds until that has grown by 1 MiB.

Test: the script `device/storage_full_flag_stays_set`, which needs a small file system.
