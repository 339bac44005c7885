# Events on distant stand-ins were not found while the homes were full

Row K70, rank 2. Status: fixed.

Recorded as a limit by the developer (a model) of the first fix for full homes. Devices compare with the homes and the first two stand-ins. An event that later stand-ins had saved while those were away stayed there, because stand-ins offered only to homes.

A relay that is no home now also offers a partition to the stand-ins of its route while no reachable home has space. Full homes do not, since that would copy their whole history to relays that devices do not need it from.

It costs up to two more copies of those events. Test: `event_on_distant_stand_ins_reaches_those_in_use_while_the_homes_are_full`.
