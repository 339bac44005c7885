# Opening files on a full device used its reserve

A lead of an independent tester (a model) of the device, rank 3. Status: fixed.

Each missing chunk got a durable request with the priority of urgent events, although the chunks themselves were refused. A few dozen large files took the space of urgent messages.
The requests now have the ordinary priority, so the download fails with 507 if they need new pages. Cost: the user opens the file again after freeing space.

Test: `saving::download_does_not_use_the_reserve_of_a_full_device`.
